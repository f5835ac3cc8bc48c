"""What a stream of patches costs the dealer's thread, or the feeder's, with nobody at the other end.

    python -m benchmarks.scale.patch_rate dealer|feeder [--scale 10] [--pods | --as-benched] [--profile]

Rounds have 400 patches, as at 10,000 a second. Most move one instance of a service that is given whole, and
3% add or remove a host or a service. With `--pods` a move is an update that replaces one pod and its address.
With `--as-benched` the patches are like those of `galewatch bench`: no service lists its instances, and a
tenth of the patches add or remove a service, a host or a tenant.
Times are the thread's CPU time. They include encoding every message, and leave out sockets and events.
"""

import argparse
import gc
import random
import resource
from collections import Counter, deque
from collections.abc import Callable, Iterator
from itertools import count
from statistics import mean, median

import msgspec
from msgspec.structs import replace

from benchmarks.replay.stopwatch import Profile, Stopwatch
from galewatch.evidence.fleet import FleetView
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import api, messages, records
from galewatch.gate.dealer.arbiter_link import ArbiterLink
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.dealer.names import RecentNames
from galewatch.gate.dealer.transport import ShardTransport
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.memory import DealerState
from galewatch.gate.transport import Layout
from galewatch.log.entries import Entry, Kind
from galewatch.native.arenas import use_huge_pages
from galewatch.policy.inventory import Host, Instance, Inventory, Patch, Removed, Tenant, Update
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import Edit, World
from galewatch.replica.server.feeding.shares import WorkerShares
from galewatch_lab.bench.usage import gauge
from galewatch_lab.fleet.inventory import Fleet

PATCHES_PER_ROUND, ROUND_S, PRODUCERS, CONSUMERS, WARMING_ROUNDS = 400, 0.04, 2500, 32, 5
encode = msgspec.msgpack.Encoder().encode


def churn(inventory: Inventory, as_pods: bool, as_benched: bool) -> Iterator[Patch]:
    draw, services, removals = random.Random(1), inventory.services, deque[Removed]()
    for number in count():
        if draw.random() < (0.1 if as_benched else 0.03):
            name = f"new-{number}"
            if len(removals) > 50:
                yield Patch(remove=removals.popleft())
            elif as_benched and draw.random() < 0.1:
                removals.append(Removed(tenants=[name]))
                yield Patch(tenants=[Tenant(name)])
            elif draw.random() < (1 / 3 if as_benched else 0.6):
                removals.append(Removed(hosts=[name]))
                yield Patch([Host(name, "r-001")])
            else:
                removals.append(Removed(services=[name]))
                yield Patch(services=[replace(draw.choice(services), id=name)])
            continue
        while True:
            old, host = services[at := draw.randrange(len(services))], draw.choice(inventory.hosts).id
            if host not in old.hosts and (old.instances or not as_pods):
                break
        pod = Instance(f"{old.id}-{number}", host, old.version, aliases=(f"ip-{number}",) * as_pods)
        services[at] = replace(
            old, hosts=(*old.hosts[1:], host), instances=old.instances and (*old.instances[1:], pod)
        )
        yield (
            Patch(updates=[Update(old.id, (pod,), (old.instances[0].id,))])
            if as_pods
            else Patch(services=[services[at]])
        )


class Nobody:
    """A transport that encodes each message and drops it."""

    def send(self, to, message):
        encode(message)

    def receive(self, sender):
        if sender.role == "shard":
            return messages.ShardReply(surveys=[FleetView()])
        flags = (getattr(Controls(), name) for name in messages.ControlFlags.__struct_fields__)
        return messages.ArbiterReply(messages.ControlFlags(*flags))


def dealers_rounds(world: World, rounds: list[list[Patch]]) -> Iterator[Callable[[], object]]:
    shards, numbers, indexes = (
        ShardTransport(world, layout := Layout(CONSUMERS, 1), Nobody()),
        Counter(),
        count(1),
    )
    dealer = Dealer(world, DealerState(), shards, ArbiterLink(world, layout, Nobody(), shards.flush))
    names, draw = RecentNames(dealer, 0), random.Random(2)

    def record(patch: Patch) -> tuple[Kind, bytes]:
        numbers[producer := f"churn-{draw.randrange(PRODUCERS)}-abcdef"] += 1
        change = records.Change(records.pack_patch(patch), producer, numbers[producer], author="load")
        return Kind.RECORD, records.pack_record(change)

    for number, patches in enumerate(rounds):
        entries = [
            Entry(index, 1, index, 1, 1e9 + number * ROUND_S, number * ROUND_S, kind, [], [], payload)
            for (kind, payload), index in zip(
                [*map(record, patches), (Kind.TICK, b"")], indexes, strict=False
            )
        ]
        yield lambda entries=entries: names.publish(dealer.apply(entries, Samples.read(entries)))


def feeders_rounds(world: World, rounds: list[list[Patch]]) -> Iterator[Callable[[], object]]:
    seats = {f"w{n}": api.WorkerSeat("session", world.groups[n::CONSUMERS]) for n in range(CONSUMERS)}
    shares = WorkerShares(world, api.FeedUpdate(0, 0, 1e9, [], {}, [], seats=seats))
    workers, decode = list(map(shares.add, seats)), msgspec.msgpack.Decoder(api.FeedUpdate).decode
    for number, patches in enumerate(rounds):
        first, time = number * len(patches), 1e9 + number * ROUND_S
        edits = [
            Edit(position, time, None, encode(patch)) for position, patch in enumerate(patches, first + 1)
        ]
        sent = encode(api.FeedUpdate(edits[-1].position, edits[-1].position, time, [], {}, [], edits))
        yield lambda sent=sent, time=time: shares.deal(decode(sent), OpenedRun.read([]), time)
        for worker in workers:
            worker.skip_to(shares.index)


def main(part: str, scale: float, pods: bool, as_benched: bool, rounds: int, profile: bool) -> None:
    use_huge_pages()  # As the product does.
    fleet = Fleet(scale, 1, 0 if as_benched else 0.25)
    inventory = msgspec.json.decode(msgspec.json.encode(fleet.inventory()), type=Inventory)
    world, patches = (
        World.of(parse_policy(default_policy_text()), inventory),
        churn(inventory, pods, as_benched),
    )
    work = [[next(patches) for _ in range(PATCHES_PER_ROUND)] for _ in range(WARMING_ROUNDS + rounds)]
    del fleet, inventory, patches
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)  # As the product does.
    watch, spent_s = Stopwatch(), []
    profiler = Profile(watch)
    for deal in (dealers_rounds if part == "dealer" else feeders_rounds)(world, work):
        profiler.switch(profile and len(spent_s) >= WARMING_ROUNDS)
        watch.spent_s = 0
        watch.start()
        deal()
        watch.stop()
        profiler.switch(False)
        spent_s.append(watch.spent_s)
    profiler.print_tree()
    each_us = [1e6 * seconds / PATCHES_PER_ROUND for seconds in spent_s[WARMING_ROUNDS:]]
    print(
        f"{part} at {scale:g} times: {mean(each_us):.1f} us a patch,"
        f" and {median(each_us):.1f} in the median round."
        f" The longest round took {1e3 * max(spent_s[WARMING_ROUNDS:]):.0f} ms,"
        f" and the one in which the catalog grows {1e3 * max(spent_s[:WARMING_ROUNDS]):.0f}."
        f" The gauge is {1e3 * gauge():.0f} ms."
        f" The benchmark's peak was {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10:,} MB."
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("part", choices=("dealer", "feeder"))
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--pods", action="store_true")
    parser.add_argument("--as-benched", action="store_true")
    parser.add_argument("--profile", action="store_true")
    main(**vars(parser.parse_args()))
