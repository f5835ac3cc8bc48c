"""Says where the time to a decision goes, from the log and the record of a benchmark's run.

    galewatch bench ordinary --keep new
    python -m benchmarks.hops new
    python -m benchmarks.hops old new      # also pairs the same actions, if both had one seed

Calls' times are drawn afresh in each run. To pair actions, make every call alike:
`--reasoner-median 2 --reasoner-p99 2 --reasoner-error 0`.
"""

import sys
from bisect import bisect_left
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.replay import logs
from galewatch.lab.check.judge import judge
from galewatch.lab.check.record import DecisionsRead, Record

Hops = dict[str, dict[tuple[str, str], float]]
"""Seconds, by hop and then by an action's kind and target."""


def trace(run: Path) -> Hops:
    record = Record.load(run / "record")
    entries = max(map(logs.read, run.glob("cluster/data/*/log")), key=len)
    decisions = {one.number: one for read in record.all(DecisionsRead) for one in read.decisions}

    def time_at(position: int) -> float:
        return entries[bisect_left(entries, position, key=lambda entry: entry.last)].time

    hops: Hops = defaultdict(dict)
    for need in judge(record, 4).required:
        if need.cause != "event" or need.decision is None or need.seen is None:
            continue
        decision, key, held = decisions[need.decision], (need.kind, need.target), time_at(need.position)
        last = max(decision.supporters, key=lambda voter: voter.position)
        began, voted = time_at(int(last.call.split(".")[0])), time_at(last.position)
        hops["1. the last sample, into the log"][key] = held - need.since
        if voted > held:
            hops["2. from there to the last call's prefix"][key] = began - held
            hops["3. from that prefix to its vote's entry"][key] = voted - began
            hops["4. from that vote to the decision"][key] = decision.time - voted
        else:
            hops["2-4. or, with the votes standing"][key] = decision.time - held
        hops["5. from the decision to a client"][key] = need.seen - decision.time
        hops["the whole"][key] = need.time_to_decision
    return hops


def show(title: str, hops: Hops) -> None:
    print(f"\n{title:<44} actions   mean    p10    p50    p90    p99, ms")
    for hop, times in sorted(hops.items()):
        if ms := [1000 * one for one in times.values()]:
            figures = np.mean(ms), *np.percentile(ms, [10, 50, 90, 99])
            print(f"{hop:<44} {len(ms):>7}", *(f"{one:>6.0f}" for one in figures))


def main(runs: list[Path]) -> None:
    first, *others = traces = list(map(trace, runs))
    for run, hops in zip(runs, traces, strict=True):
        show(run.name, hops)
    for run, hops in zip(runs[1:], others, strict=True):
        paired = {
            hop: {key: times[key] - first[hop][key] for key in times.keys() & first[hop].keys()}
            for hop, times in hops.items()
        }
        show(f"{run.name} less {runs[0].name}", paired)


if __name__ == "__main__":
    main(list(map(Path, sys.argv[1:])))
