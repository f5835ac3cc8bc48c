"""What folding and deciding cost the gate's main thread, on the sealed segments of a run's log.

    python benchmarks/scale/replay_storm.py FOLDER/cluster/data/n1/log

It prints the busiest ten seconds, and a digest of all decisions, which a change for speed must not alter.
"""

import gc
import sys
import time
from collections import Counter
from itertools import groupby
from pathlib import Path

from galewatch.evidence.frames.samples import Samples
from galewatch.gate.gate import Gate
from galewatch.log import segment

PASS_S = 0.025


def read_log(folder):
    entries = []
    for path in sorted(folder.glob("*.segment")):
        data, span = path.read_bytes(), segment.Span(len(entries) + 1, None, 1 << 40)
        entries += segment.read(lambda at, length, data=data: data[at : at + length], len(data), span)
    return entries


def replay(entries):
    gate, spent, events = Gate(), Counter(), Counter()
    for _, run in groupby(entries, lambda entry: entry.time // PASS_S):
        some = list(run)
        samples, second = Samples.read(some), int(some[0].time)
        began = time.thread_time()
        gate.apply(some, samples)
        spent[second] += time.thread_time() - began
        events[second] += len(samples.series)
    return gate, spent, events


if __name__ == "__main__":
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)
    gate, spent, events = replay(read_log(Path(sys.argv[1])))
    first = max(events, key=lambda first: sum(events[first + later] for later in range(10)))
    seconds = [spent[first + later] for later in range(10)]
    print("CPU-seconds in each:", " ".join(f"{one:.2f}" for one in seconds))
    print(f"storm_cpu_s={sum(seconds):.2f} digest={gate.memory.totals.digest}")
