"""What it costs to apply a recorded log's patches, cut them into slices and deal its rows.

    python -m benchmarks.scale.slices LOG [--consumers 8] [--profile STEP]
    python -m benchmarks.scale.slices LOG --race SRC SRC...

`benchmarks.replay` records and enlarges logs. Times are the thread's CPU time. The steps of a slice are those
of the first consumer. After the log, a fifth of all instances are replaced until an epoch closes.
"""

import argparse
import gc
import json
import resource
import sys
from collections import Counter
from collections.abc import Callable
from itertools import count
from pathlib import Path

import xxhash
from msgspec.structs import replace

from benchmarks.replay import logs, race
from benchmarks.replay.stopwatch import Profile, Stopwatch
from galewatch.errors import InvalidInput
from galewatch.evidence.frames.dealing import resolver_for
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.picking import RowPicker
from galewatch.evidence.frames.planning import RowPlanner
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import records
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Instance, Patch
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.slices.audience import ByPartition
from galewatch.policy.slices.cutter import Cutter
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World


class Player:
    def __init__(self, consumers: int, profiled: str | None) -> None:
        self.audience = ByPartition({one: range(one, PARTITIONS, consumers) for one in range(consumers)})
        self.watch, self.profiled = Stopwatch(), profiled
        self.profile, self.spent_s, self.counts = Profile(self.watch), Counter[str](), Counter[str]()
        self.once_s: dict[str, float] = {}

    def timed(self, step: str, work: Callable, *arguments: object):
        self.profile.switch(step == self.profiled)
        self.watch.spent_s = 0
        self.watch.start()
        try:
            return work(*arguments)
        finally:
            self.watch.stop()
            self.profile.switch(False)
            self.spent_s[step] += self.watch.spent_s

    def once(self, step: str, work: Callable, *arguments: object):
        result, self.once_s[step] = self.timed(step, work, *arguments), self.spent_s.pop(step)
        return result

    def found(self, configure: records.Configure) -> None:
        self.world = World.empty().with_policy(configure.policy)
        self.cutter = Cutter(self.world, self.audience)
        self.part = Slice.open(self.cutter.opening(0))
        patch = self.once("first: decode", records.unpack_patch, configure.patch)
        self.once("first: check", self.world.check, configure.policy, patch)
        touched = self.once("first: apply", self.world.apply, patch)
        cuts = self.once("first: cut", self.cutter.cut, patch, touched)
        self.once("first: a slice follows", self.part.follow, cuts[0], 0)
        self.planner = RowPlanner(self.cutter, sends_frames=True)
        self.picker = RowPicker(self.planner.opening(0))

    def round(self, entries: list[Entry]) -> None:
        run, own_cuts = self.timed("open frames", OpenedRun.read, entries), []
        self.timed("plan rows", self.planner.begin, run)
        for entry in entries:
            if entry.holds_record and isinstance(
                record := records.unpack_record(entry.payload), records.Change
            ):
                self.timed("plan rows", self.planner.route_before, entry.first)
                if cut := self.change(record, entry.time):
                    own_cuts.append((entry, cut))
        plan = self.timed("plan rows", self.planner.finish).get(0)
        self.counts.update(rows=sum(frame.entry.count for frame in run.frames), frames=len(run.frames))
        own = (plan and self.timed("a slice's rows", self.picker.pick, plan)) or Samples.read([])
        resolver = self.timed("a slice's rows", resolver_for, own, self.part)
        for entry, cut in own_cuts:
            self.timed("a slice's rows", resolver.resolve_before, entry.first, self.part.world)
            if self.timed("a slice's cuts", self.part.follow, cut, entry.time).grew:
                self.note_longest("a slice grows", "a slice's cuts")
        self.timed("a slice's rows", resolver.resolve_before, 2**62, self.part.world)

    def change(self, record: records.Change, time: float):
        patch = self.timed("decode", records.unpack_patch, record.patch)
        try:
            self.timed("vet", self.world.vet, patch)
            touched = self.timed("apply", self.world.apply, patch, time)
        except InvalidInput:
            return None
        if touched.grew:
            self.note_longest("the catalog grows", "apply")
        self.counts["patches"] += 1
        return self.timed("cut", self.cutter.cut, patch, touched).get(0)

    def note_longest(self, name: str, step: str) -> None:
        """The last call was a rare and long one, which is reported apart from its step."""
        self.once_s[name] = max(self.once_s.get(name, 0), self.watch.spent_s)
        self.spent_s[step] -= self.watch.spent_s

    def churn_until_an_epoch(self) -> None:
        names = list(self.world.topology)[::5]
        for turn in count():
            service = self.world.topology[names[turn % len(names)]]
            instances = tuple(Instance(f"pod-{turn}-{n}", host) for n, host in enumerate(service.hosts))
            touched = self.timed(
                "churn", self.world.apply, Patch(services=[replace(service, instances=instances)])
            )
            name = (
                "an epoch" if touched.closed else "the catalog grows" if touched.grew else "any other patch"
            )
            self.note_longest(name, "churn")
            if touched.closed:
                return


def play(entries: list[Entry], player: Player, take_turn: Callable[[float], None]) -> race.Result:
    storm = logs.phases(entries)["storm"]
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)  # As the product does.
    take_turn(0)
    logged = (records.unpack_record(entry.payload) for entry in entries if entry.holds_record)
    player.found(next(record for record in logged if isinstance(record, records.Configure)))
    for some in logs.rounds([entry for entry in entries if entry.time < storm.stop]):
        take_turn(some[-1].time)
        player.round(some)
        if some[-1].time < storm.start:
            player.spent_s.clear()
            player.counts.clear()
    costs = {f"{step}, ms/s": 1e3 * spent_s / len(storm) for step, spent_s in sorted(player.spent_s.items())}
    digest = xxhash.xxh3_64_hexdigest(player.world.pack())
    player.once("a cutter is built", Cutter, player.world, player.audience)
    player.once("a slice opens", Slice.open, list(player.once("an opening", player.cutter.opening, 0)))
    take_turn(0)
    player.churn_until_an_epoch()
    player.profile.print_tree()
    costs |= {f"{step}, ms": 1e3 * spent_s for step, spent_s in player.once_s.items()}
    costs["the whole replay's peak, MB"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    return race.Result(
        {name: round(cost, 2) for name, cost in costs.items()}, player.counts, {"world": digest}
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("log", type=Path)
    parser.add_argument("--consumers", type=int, default=8)
    parser.add_argument("--profile", metavar="STEP")
    parser.add_argument("--race", nargs="+", type=Path, metavar="SRC")
    parser.add_argument("--in-turns", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.race:
        words = str(options.log), f"--consumers={options.consumers}", "--in-turns"
        race.race([sys.executable, "-m", __spec__.name, *words], options.race, None)
        return
    take_turn = race.Turns() if options.in_turns else lambda _: None
    result = play(logs.read(options.log), Player(options.consumers, options.profile), take_turn)
    print(json.dumps(result._asdict(), indent=None if options.in_turns else 2))


if __name__ == "__main__":
    main()
