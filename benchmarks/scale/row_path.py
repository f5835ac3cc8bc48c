"""What each process pays for every event of its zone, on the way from the log to a shard's fold.

    python -m benchmarks.scale.row_path [--scale 10] [--lag 0.3 10] [--shards 12] [--ahead 0.06]

Rounds are as at a hundred times, whatever the fleet's size: 240,000 events in frames of 5,000, and then 400
patches that each move an instance. Gateways number the events as the fleet was `--lag` seconds before, so
those of newer instances are strays. Senders go on for a third of a second after an instance has left.
With `--ahead`, that share of the events is of instances whose patches have yet to come.
Times are CPU time. They leave out sockets, and the patches themselves.
"""

import argparse
import time
from collections import Counter, deque
from itertools import count

import msgspec
import numpy as np

from benchmarks.scale.patch_rate import PATCHES_PER_ROUND, ROUND_S, churn
from galewatch.evidence.frames.frame import Detail, Frame, Rows, pack_frame
from galewatch.evidence.frames.listed_rows import StatedSeries
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.picking import RowPicker
from galewatch.evidence.frames.planning import RowPlanner
from galewatch.frame_cache.sources import opened
from galewatch.gate.dealer.transport import shares_of
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.native.arenas import keep_freed_blocks, use_huge_pages
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.slices.audience import ByPartition
from galewatch.policy.slices.cutter import Cutter
from galewatch.policy.world import World
from galewatch_lab.bench.usage import gauge
from galewatch_lab.fleet.inventory import Fleet

FRAMES, FRAME_ROWS, TEXT_SHARE = 48, 5000, 0.06
EVENTS_PER_INSTANCE_S, SENDERS_LAG_S = 0.45, 0.3
SIGNALS = "error_rate", "latency_ms"


class Traffic:
    def __init__(self, world: World, lag_s: float, lists_rows: bool, ahead: float) -> None:
        self._lists_rows, self._ahead, self.packing_s = lists_rows, ahead, 0.0
        self._services, self._hosts = (list(world.targets[of]) for of in ("service", "host"))
        self._world, self._random, self._indexes, self._position = (
            world,
            np.random.default_rng(1),
            count(1),
            1,
        )
        self._steady = np.concatenate(
            [world.series[name][world.topology.live("instance")] for name in SIGNALS]
        )
        self.joined = deque[int](maxlen=int(lag_s / ROUND_S * PATCHES_PER_ROUND))
        self.left = deque[int](maxlen=int(SENDERS_LAG_S / ROUND_S * PATCHES_PER_ROUND))

    def round(self) -> list[Entry]:
        self._steady = self._steady[self._world.present[self._steady]]
        joined, left = np.array(self.joined, np.int64), np.array(self.left, np.int64)
        return [self._frame(joined, left) for _ in range(FRAMES)]

    def _some(self, instances: np.ndarray) -> list[int]:
        wanted = self._random.poisson(len(instances) * EVENTS_PER_INSTANCE_S * ROUND_S / FRAMES)
        return self._random.choice(instances, wanted).tolist() if wanted else []

    def _frame(self, joined: np.ndarray, left: np.ndarray) -> Entry:
        random, world = self._random, self._world
        stated = StatedSeries(world.catalog, world.policy.signals) if self._lists_rows else None
        series, rows = random.choice(self._steady, FRAME_ROWS), iter(random.permutation(FRAME_ROWS).tolist())
        details = [Detail(next(rows), f"HTTP 503 from pool {n}") for n in range(int(TEXT_SHARE * FRAME_ROWS))]
        for slot in self._some(joined):
            service, host, _, id_ = world.catalog.subject_names("instance", slot)
            details.append(
                Detail(row := next(rows), key=(SIGNALS[row % 2], service, host, None), instance=id_)
            )
            series[row] = 0
        for number in random.integers(2**40, size=int(self._ahead * FRAME_ROWS)).tolist():
            service, host = (names[number % len(names)] for names in (self._services, self._hosts))
            is_listed = world.targets["service"].get(service) in world.topology.listed
            key = SIGNALS[number % 2], service, host, None
            details.append(Detail(row := next(rows), key=key, instance=f"p{number}" if is_listed else None))
            series[row] = 0
        for slot in self._some(left):
            series[next(rows)] = world.series[SIGNALS[slot % 2]][slot]
        ts, value = (
            1e9 + random.integers(0, 200, FRAME_ROWS) / 1e3,
            random.integers(0, 9999, FRAME_ROWS) / 1e4,
        )
        self.packing_s -= time.thread_time()
        payload = pack_frame([Rows(series, ts, value, details, world.catalog.version - 1, stated=stated)])
        self.packing_s += time.thread_time()
        first, self._position = self._position, self._position + FRAME_ROWS
        batches = [FrameBatch(FRAME_ROWS)]
        return Entry(next(self._indexes), 1, first, FRAME_ROWS, 1e9, 0, Kind.EVENTS, batches, [], payload)


def main(scale: float, lag: list[float], shards: int, rounds: int, no_lists: bool, ahead: float) -> None:
    use_huge_pages()  # As the product does.
    keep_freed_blocks()
    inventory = msgspec.json.decode(msgspec.json.encode(Fleet(scale, 1, 0.25).inventory()), type=Inventory)
    world, patches = (
        World.of(parse_policy(default_policy_text()), inventory),
        churn(inventory, as_pods=False, as_benched=False),
    )
    cutter = Cutter(world, ByPartition(dict(enumerate(shares_of(shards)))))
    planner = RowPlanner(cutter, sends_frames=False)
    picker = RowPicker(planner.opening(0))

    def patch(traffic: Traffic) -> None:
        for _ in range(PATCHES_PER_ROUND):
            cutter.cut(moved := next(patches), touched := world.apply(moved))
            traffic.joined += touched.joined["instance"]
            traffic.left += touched.left["instance"]

    def timed(step: str, work, *arguments):
        began = time.thread_time()
        result = work(*arguments)
        spent_s[step] += time.thread_time() - began
        return result

    def plan(run: OpenedRun):
        planner.begin(run)
        plans = planner.finish()
        return plans[0], sum(len(msgspec.msgpack.encode(plan)) for plan in plans.values())

    for lag_s in lag:
        traffic, spent_s, stored, sent = Traffic(world, lag_s, not no_lists, ahead), Counter(), 0, 0
        for _ in range(int(lag_s / ROUND_S) + 1):
            patch(traffic)
        picker.pick(plan(OpenedRun.read([]))[0])
        for _ in range(rounds):
            run = timed("reading (dealer, feeder)", OpenedRun.read, entries := traffic.round())
            own, size = timed("planning (dealer, feeder)", plan, run)
            own.frames.append(
                timed("opening (cache)", opened, [Frame(entry).only_columns() for entry in entries])
            )
            timed(f"picking (each of {shards} shards)", picker.pick, own)
            stored, sent = stored + sum(len(entry.payload) for entry in entries), sent + size
            patch(traffic)
        spent_s["packing (a gateway)"] = traffic.packing_s
        events = rounds * FRAMES * FRAME_ROWS
        print(f"At a lag of {lag_s:g} s, frames have {stored / events:.1f} bytes an event,", end=" ")
        print(f"and all plans together {sent / events:.2f}.")
        for step, seconds in spent_s.items():
            print(f"  {step:36} {1e9 * seconds / events:6.1f} ns an event")
    print(f"The catalog has {world.catalog.size:,} series. The gauge is {1e3 * gauge():.0f} ms.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--lag", type=float, nargs="+", default=[0.3, 10])
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--rounds", type=int, default=50)
    parser.add_argument("--ahead", type=float, default=0)
    parser.add_argument("--no-lists", action="store_true", help="as when most rows have pods")
    main(**vars(parser.parse_args()))
