"""The steps that grow with the fleet: their thread's CPU time, and the memory of the process that takes them.

    python -m benchmarks.scale.large_fleet FOLDER records --scale 100    # the founder's work
    python -m benchmarks.scale.large_fleet FOLDER found                  # a dealer's, with nobody listening
    python -m benchmarks.scale.large_fleet FOLDER age                    # churn until an epoch is due
    python -m benchmarks.scale.large_fleet FOLDER dealer|feeder|worker|gateway

Each job leaves in FOLDER what the next ones need.
"""

import argparse
import gc
import pickle
import random
import resource
import time
from collections.abc import Callable
from itertools import takewhile
from pathlib import Path

import msgspec
import psutil
from msgspec.msgpack import Decoder, encode
from msgspec.structs import replace

from benchmarks.scale.patch_rate import CONSUMERS, Nobody
from galewatch.cluster.config import ZONES, Machine
from galewatch.evidence.frames.opened import OpenedRun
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
from galewatch.policy.catalog import SUBJECTS
from galewatch.policy.inventory import Instance, Patch, Removed
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.patching.mover import Mover
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import Edit, World
from galewatch.replica.server.feeding.portions import read_opening
from galewatch.replica.server.feeding.shares import WorkerShares
from galewatch_lab.bench.usage import gauge
from galewatch_lab.fleet.inventory import Fleet


class Obedient(Nobody):
    def receive(self, sender):
        reply = super().receive(sender)
        return reply if sender.role == "shard" else replace(reply, is_obeyed=True)


def step(name: str, work: Callable, *arguments: object):
    began_s, began = time.thread_time(), time.monotonic()
    result = work(*arguments)
    spent_s, waited_s = time.thread_time() - began_s, time.monotonic() - began
    resident = psutil.Process().memory_info().rss
    print(f"{name:40} {spent_s:6.2f} s of CPU, {waited_s:6.2f} s in all {resident >> 20:8,} MB", flush=True)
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


def fold(dealer: Dealer, recent: RecentNames, payload: bytes) -> None:
    both = enumerate([(Kind.RECORD, payload), (Kind.TICK, b"")], dealer.clock.index + 1)
    recent.publish(
        dealer.apply(
            [Entry(index, 1, index, 1, 1e9, 0.0, kind, [], [], body) for index, (kind, body) in both]
        )
    )


def found(folder: Path, _: float) -> None:
    dealer, payloads = open_dealer(World.empty()), pickle.loads((folder / "records").read_bytes())
    recent, spent_s = RecentNames(dealer, 0), []

    def fold_all() -> None:
        for payload in payloads:
            began = time.thread_time()
            fold(dealer, recent, payload)
            spent_s.append(time.thread_time() - began)

    step(f"fold {len(payloads)} records of {sum(map(len, payloads)) >> 20} MB", fold_all)
    print(f"The longest took {max(spent_s):.2f} s.")
    (folder / "world").write_bytes(dealer.world.pack())


def age(folder: Path, _: float) -> None:
    """Churns until the spare slots are nearly used up. One service leaves for each 20 instances that move."""
    world = World.unpack((folder / "world").read_bytes())
    topology, draw, hosts = world.topology, random.Random(1), list(world.targets["host"])
    topology.is_brief, mover = True, Mover(topology)
    for number, service in enumerate(topology.values()):
        if topology.slots.instances.blank_count < 2 * len(service.hosts) + 500:
            break
        others = tuple(draw.sample(hosts, len(service.hosts)))
        moved = service.instances and tuple(map(Instance, map(f"{number}-{{}}".format, others), others))
        mover.move(encode(Patch(services=[replace(service, hosts=others, instances=moved)])), 0)
        if number % 6 == 0:
            world.apply(Patch(services=[replace(service, id=f"new-{number}", hosts=(), instances=None)]))
            world.apply(Patch(remove=Removed(services=[f"new-{number}"])))
    (folder / "aged").write_bytes(world.pack())


def patch_that_needs_room(world: World) -> Patch:
    service = world.topology[world.catalog.services[0]]
    return Patch(services=[replace(service, hosts=tuple(world.catalog.hosts[:5000]), instances=None)])


def grow(world: World) -> None:
    step(
        "the catalog grows by a quarter", world.grow, {of: world.catalog.subjects(of) // 4 for of in SUBJECTS}
    )


def dealer(folder: Path, _: float) -> None:
    world = step("load the world", World.unpack, (folder / "aged").read_bytes())
    recent = RecentNames(dealer := open_dealer(world), 0)
    step("a seal's work on another thread", step("a seal's pause", world.pack_later))
    told = step("a gateway asks for all names", recent.after, api.NewsCursor(), 0)
    (folder / "names").write_bytes(step("pack them, on another thread", told.whole))
    step("a new policy", world.with_policy, world.policy)
    change = records.Change(records.pack_patch(patch_that_needs_room(world)))
    step("an epoch, with its messages", fold, dealer, recent, records.pack_record(change))
    (folder / "epoch").write_bytes(
        encode(recent.after(told.names.cursor, dealer.clock.index).names.numberings)
    )
    grow(world)


def feeder(folder: Path, _: float) -> None:
    world = step("load the world", World.unpack, (folder / "aged").read_bytes())
    seats = {f"w{n}": api.WorkerSeat("session", world.groups[n::CONSUMERS]) for n in range(CONSUMERS)}
    shares = step("build the graph", WorkerShares, world, api.FeedUpdate(0, 0, 1e9, [], {}, [], seats=seats))
    for worker in "w0", "w1":
        pieces = step("open a worker's share", lambda name: shares.opening(shares.add(name)), worker)
        (folder / "opening").write_bytes(pickle.dumps(step("encode it, on another thread", list, pieces)))
    update = api.FeedUpdate(1, 1, 1e9, [], {}, [], [Edit(1, 1e9, None, encode(patch_that_needs_room(world)))])
    step("an epoch, with its messages", shares.deal, update, OpenedRun.read([]), 0)
    grow(world)


def worker(folder: Path, _: float) -> None:
    pieces = pickle.loads((folder / "opening").read_bytes())
    step("open only a slice", Slice.open, takewhile(bool, pieces))
    step("open a slice and the graph", read_opening, pieces)


def gateway(folder: Path, _: float) -> None:
    index = step("load the names", names._open, (folder / "names").read_bytes(), None)[0]
    numberings = step(
        "decode an epoch", Decoder(list[api.Renumbering]).decode, (folder / "epoch").read_bytes()
    )
    step("follow it, on another thread", names._follow_on_a_copy, index, numberings)


if __name__ == "__main__":
    jobs = {"records": make_records} | {
        job.__name__: job for job in (found, age, dealer, feeder, worker, gateway)
    }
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
