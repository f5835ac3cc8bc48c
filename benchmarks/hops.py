"""Says where the time to a decision goes, from the record of a benchmark's run.

    galewatch bench hard-storm --keep new
    python -m benchmarks.hops new
    python -m benchmarks.hops old new      # also pairs the same actions, if both had one seed

A call's length is drawn again from the stand-in's seed, which is 0 for a cluster that `init` made by default.
Calls differ from run to run. To pair actions, make every call alike:
`--reasoner-median 2 --reasoner-p99 2 --reasoner-error 0`.
"""

import math
import random
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from pathlib import Path
from statistics import NormalDist

import msgspec
import numpy as np

from galewatch.policy.world import Need
from galewatch_lab.bench.run import Timing
from galewatch_lab.bench.scenarios import REASONER
from galewatch_lab.check.api import machine_of
from galewatch_lab.check.record import DecisionsRead, load_observations, read_page
from galewatch_lab.check.verdict import Verdict

WHOLE = "the whole"
Hops = dict[str, dict[tuple[str, str], float]]
"""Seconds, by hop and then by an action's kind and target."""


class Entry(msgspec.Struct, gc=False):
    position: int
    time: float
    type: str
    worker: str = ""
    prefix: int | None = None


class Run:
    def __init__(self, folder: Path) -> None:
        record = folder / "record"
        self.timing = Timing.load(record)
        self.verdict = msgspec.json.decode((record / "verdict.json").read_bytes(), type=Verdict)
        seen = load_observations([record / "seen/observer.jsonl"])
        self.reads = [read for read in seen if isinstance(read, DecisionsRead)]
        self.decisions = {decision.number: decision for read in self.reads for decision in read.decisions}
        self.reports: list[Entry] = []
        self._positions, self._times = [0], [-math.inf]
        for page in sorted(record.glob("log/*")):
            for entry in msgspec.json.Decoder(Entry).decode_lines(read_page(page)):
                if entry.time > self._times[-1]:
                    self._positions.append(entry.position)
                    self._times.append(entry.time)
                if entry.type == "report":
                    self.reports.append(entry)

    def time_at(self, position: int) -> float:
        return self._times[bisect_right(self._positions, position) - 1]

    def call_s(self, need: Need, replica: str, call: str) -> float:
        model = self.timing.plan.reasoner or REASONER
        sigma = math.log(model.p99_s / model.median_s) / NormalDist().inv_cdf(0.99)
        draws = random.Random(f"{model.seed} {replica} {need} {call.replace('.', ' ')}")
        return draws.lognormvariate(math.log(model.median_s), sigma)

    @property
    def window(self) -> tuple[float, float]:
        """The first storm and the ten seconds after it, or else the whole run."""
        start, workload = self.timing.start, self.timing.plan.workload
        for burst in workload.bursts:
            return start + burst.start_s, start + burst.end_s + 10
        return start, start + workload.duration_s


def trace(run: Run) -> Hops:
    """The deciding vote is the last supporter's. A call counts only from when its action became right."""
    hops: Hops = defaultdict(dict)
    for need in run.verdict.required:
        is_timed = need.since <= run.timing.start + run.timing.plan.workload.duration_s
        if need.cause != "event" or need.decision is None or need.seen is None or not is_timed:
            continue
        decision, key, held = (
            run.decisions[need.decision],
            (need.kind, need.target),
            run.time_at(need.position),
        )
        last = max(decision.supporters, key=lambda voter: voter.position)
        began = run.time_at(int(last.call.split(".")[0]))
        ended = began + run.call_s(Need(*key), last.replica, last.call)
        moments = np.maximum.accumulate([held, began, ended, run.time_at(last.position), decision.time])
        hops["1. the last sample, into the log"][key] = held - need.since
        names = (
            "2. until the deciding call's prefix",
            "3. what is left of that call",
            "4. its worker's lag, and its vote's way",
            "5. from that vote to the decision",
        )
        for name, seconds in zip(names, np.diff(moments), strict=True):
            hops[name][key] = seconds
        hops["6. gates, marks, and the way to a client"][key] = need.seen - decision.time
        hops[WHOLE][key] = need.seen - need.since
    return hops


def show(title: str, hops: Hops) -> None:
    slowest = sorted(hops[WHOLE], key=hops[WHOLE].get)[-math.ceil(len(hops[WHOLE]) / 100) :]
    print(
        f"\n{f'{title}: {len(hops[WHOLE]):,} actions, ms':<44}   mean    p50    p90    p99   last  slowest 1%"
    )
    for hop, times in sorted(hops.items()):
        seconds = list(times.values())
        figures = (
            np.mean(seconds),
            *np.percentile(seconds, [50, 90, 99, 100]),
            np.mean([*map(times.get, slowest)]),
        )
        print(f"{hop:<44}", *(f"{1000 * figure:>6.0f}" for figure in figures))
    print("The slowest 1% by kind:", dict(Counter(kind for kind, _ in slowest)))


def show_machines(run: Run) -> None:
    """For each tenth of a second of the log: how long until each machine had got through it."""
    start, end = run.window
    read_to, served = defaultdict(list), defaultdict(list)
    for report in run.reports:
        read_to[report.worker].append((run.time_at(report.prefix), report.time))
    for read in (read for read in run.reads if read.decisions):
        served[read.machine] += [(decision.time, read.returned) for decision in read.decisions]
    ticks = np.arange(start, end, 0.1)
    decided = np.array([each.time for each in run.decisions.values() if start <= each.time <= end])
    print(
        f"\n{'ms, at the median and at p99':<30} {'half':>13} {'90%':>13} {'the last':>13}  most often last"
    )
    for phase, progress, times in (
        ("workers have reported", read_to, ticks),
        ("gateways have served", served, decided),
    ):
        delays = np.array([_delays(pairs, times) for pairs in progress.values()])
        shares = np.percentile(delays, [50, 90, 100], axis=0, method="higher")
        spans = (f"{1000 * np.median(row):.0f}; {1000 * np.percentile(row, 99):.0f}" for row in shares)
        last = Counter(machine_of([*progress][row]) for row in delays.argmax(axis=0)).most_common(3)
        names = ", ".join(f"{name} {count / len(times):.0%}" for name, count in last)
        print(f"{f'{len(progress)} {phase}':<30}", *(f"{span:>13}" for span in spans), "", names)


def _delays(pairs: list[tuple[float, float]], times: np.ndarray) -> np.ndarray:
    """Each pair is a log time that was reached, and when. One that never got there counts until its last."""
    reached, when = np.array(sorted(pairs, key=lambda pair: pair[1])).T
    return when[np.maximum.accumulate(reached).searchsorted(times).clip(max=len(when) - 1)] - times


def main(folders: list[Path]) -> None:
    traces = []
    for folder in folders:
        traces.append(trace(run := Run(folder)))
        show(folder.name, traces[-1])
        show_machines(run)
    for folder, hops in zip(folders[1:], traces[1:], strict=True):
        paired = {
            hop: {key: times[key] - traces[0][hop][key] for key in times.keys() & traces[0][hop].keys()}
            for hop, times in hops.items()
        }
        show(f"{folder.name} less {folders[0].name}", paired)


if __name__ == "__main__":
    main(list(map(Path, sys.argv[1:])))
