"""The steps that grow with the fleet: their CPU time, and the memory of the process that takes them.

    python -m benchmarks.scale.large_fleet FOLDER records --scale 100    # the founder's work
    python -m benchmarks.scale.large_fleet FOLDER found                  # a dealer's, with nobody listening
    python -m benchmarks.scale.large_fleet FOLDER dealer|feeder|gateway  # each from a seal's world

Each job leaves in FOLDER what the next ones need.
"""

import argparse
import gc
import pickle
import resource
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from benchmarks.scale.patch_rate import CONSUMERS, Nobody
from galewatch.cluster.config import ZONES, Machine
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import api, records
from galewatch.gate.dealer.arbiter_link import ArbiterLink
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.dealer.names import RecentNames
from galewatch.gate.dealer.transport import ShardTransport
from galewatch.gate.state.memory import DealerState
from galewatch.gate.transport import Layout
from galewatch.gateway.backend import founding, names
from galewatch.log.entries import Entry, Kind
from galewatch.native.arenas import use_huge_pages
from galewatch.policy.inventory import Patch
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from galewatch.replica.server.feeding.shares import WorkerShares
from galewatch_lab.bench.usage import gauge
from galewatch_lab.fleet.inventory import Fleet


class Obedient(Nobody):
    def receive(self, sender):
        reply = super().receive(sender)
        return reply if sender.role == "shard" else replace(reply, is_obeyed=True)


def step(name: str, work: Callable, *arguments: object):
    began = time.process_time()
    result = work(*arguments)
    spent_s, resident = time.process_time() - began, psutil.Process().memory_info().rss
    print(f"{name:45} {spent_s:8.2f} s {resident >> 20:8,} MB", flush=True)
    return result


def open_dealer(world: World) -> Dealer:
    shards = step("open the shards", ShardTransport, world, layout := Layout(CONSUMERS, 1), Obedient())
    return Dealer(
        world,
        DealerState(),
        shards,
        step("open the arbiter", ArbiterLink, world, layout, Obedient(), shards.flush),
    )


def make_records(folder: Path, scale: float) -> None:
    text = msgspec.json.encode(Fleet(scale, 1, 0.25).inventory())
    machines = [Machine(f"n{zone}", "localhost", 1, zone, True) for zone in range(ZONES)]
    last = records.Configure(0, "c", parse_policy(default_policy_text()), founders=machines)
    made = step(f"read {len(text) >> 20} MB of JSON", founding.records_of, text, last)
    (folder / "records").write_bytes(pickle.dumps(list(map(records.pack_record, made))))


def found(folder: Path, _: float) -> None:
    dealer, payloads, spent_s = (
        open_dealer(World.empty()),
        pickle.loads((folder / "records").read_bytes()),
        [],
    )
    recent = RecentNames(dealer, 0)

    def fold_all() -> None:
        for payload in payloads:
            first, began = dealer.clock.index + 1, time.process_time()
            both = enumerate([(Kind.RECORD, payload), (Kind.TICK, b"")], first)
            entries = [
                Entry(index, 1, index, 1, 1e9, 0.0, kind, [], [], body) for index, (kind, body) in both
            ]
            recent.publish(dealer.apply(entries, Samples.read(entries)))
            spent_s.append(time.process_time() - began)

    step(f"fold {len(payloads)} records of {sum(map(len, payloads)) >> 20} MB", fold_all)
    print(f"The longest took {max(spent_s):.2f} s.")
    (folder / "world").write_bytes(dealer.world.pack())
    (folder / "names").write_bytes(recent.after(api.NewsCursor(), dealer.clock.index).whole())


def dealer(folder: Path, _: float) -> None:
    world = step("load the world", World.unpack, (folder / "world").read_bytes())
    open_dealer(world)
    step("a seal's work on another thread", step("a seal's pause", world.pack_later))
    step("a new policy", world.with_policy, world.policy)
    churn_until_an_epoch(world)
    step("a seal's work on another thread", step("a seal's pause", world.pack_later))


def churn_until_an_epoch(world: World) -> None:
    moved = 0
    for service in world.topology.values():
        hosts = tuple(
            world.catalog.hosts[(moved := moved + 1) % len(world.targets["host"])] for _ in range(40)
        )
        patch = Patch(services=[replace(service, hosts=tuple(dict.fromkeys(hosts)), instances=None)])
        has_room = world.topology.slots.has_room_for(patch)
        if not has_room and step("a patch that needs room", world.apply, patch).closed:
            break
        world.apply(patch)
        world.apply(Patch(services=[service]))


def feeder(folder: Path, _: float) -> None:
    world = step("load the world", World.unpack, (folder / "world").read_bytes())
    seats = {f"w{n}": api.WorkerSeat("session", world.groups[n::CONSUMERS]) for n in range(CONSUMERS)}
    shares = step("build the graph", WorkerShares, world, api.FeedUpdate(0, 0, 1e9, [], {}, [], seats=seats))
    for worker in "w0", "w1":
        pieces = step("open a worker's share", lambda name: shares.opening(shares.add(name)), worker)
        step("encode it, on another thread", list, pieces)
    churn_until_an_epoch(world)


def gateway(folder: Path, _: float) -> None:
    kept = step("load the names", names._open, (folder / "names").read_bytes(), None)
    step("copy them for an epoch", kept[0].copy)


if __name__ == "__main__":
    jobs = {"records": make_records, "found": found, "dealer": dealer, "feeder": feeder, "gateway": gateway}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("job", choices=jobs)
    parser.add_argument("--scale", type=float, default=10)
    options = parser.parse_args()
    options.folder.mkdir(exist_ok=True)
    use_huge_pages()  # As the product does.
    gc.disable()
    jobs[options.job](options.folder, options.scale)
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(f"The peak was {peak >> 10:,} MB, and the gauge is {1e3 * gauge():.0f} ms.")
