"""Where the time of an acknowledgement goes, and how many messages and syncs the log spends a second.

    python experiments/request_life/stages.py --duration 15 --seed 1

The arguments go to `galewatch bench ordinary`. Stamping costs some time and CPU itself.
"""

import collections
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

STAGES = (
    *("due", "rendered", "handled", "parsed", "packed", "at leader", "sequenced"),
    *("at follower", "synced", "committed", "answered", "returned"),
)
NEEDS_TWO = ("at follower", "synced")
"""A commit waits for the second follower."""

with tempfile.TemporaryDirectory() as folder:
    path = os.pathsep.join([str(Path(__file__).resolve().parent), os.environ.get("PYTHONPATH", "")])
    run = subprocess.run(
        [sys.executable, "-m", "galewatch", "bench", "ordinary", *sys.argv[1:]],
        env=os.environ | {"PYTHONPATH": path, "TRACE_TO": folder},
        capture_output=True,
        text=True,
    )
    lines = [json.loads(line) for file in Path(folder).iterdir() for line in file.read_text().splitlines()]

seen = collections.defaultdict(lambda: collections.defaultdict(list))
for _, stamps, _ in lines:
    for stage, key, at in stamps:
        seen[key][stage].append(at)
lives = np.array(
    [
        [sorted(life[stage])[stage in NEEDS_TWO] for stage in STAGES]
        for life in seen.values()
        if all(len(life[stage]) > (stage in NEEDS_TWO) for stage in STAGES)
    ]
)
steps, totals = np.diff(lives) * 1000, (lives[:, -1] - lives[:, 0]) * 1000
slowest = totals >= np.percentile(totals, 98)
print("ms until: p50 p99 mean-in-slowest-2%")
for stage, step in [*zip(STAGES[1:], steps.T, strict=True), ("all", totals)]:
    print(f"{stage:12}{np.median(step):6.2f}{np.percentile(step, 99):6.2f}{step[slowest].mean():6.2f}")
start, end = lives[:, 0].min(), lives[:, 0].max()
spells = collections.defaultdict(list)
for life, step in zip(lives, steps, strict=True):
    if step.sum() > 10:
        spells[int((life[0] - start) * 5) / 5].append(step)
print(f"over 10 ms: {sum(map(len, spells.values()))} of {len(lives)}; second, count, worst, mostly until:")
for at, slow in sorted(sorted(spells.items(), key=lambda spell: -len(spell[1]))[:16]):
    print(
        at, len(slow), round(np.sum(slow, axis=1).max()), STAGES[1 + np.sum(slow, axis=0).argmax()], end="; "
    )
print(
    "\nsaves:",
    {
        name: sorted({round(float(at - start), 1) for at in seen[name]["saved"]})
        for name in ("gate", "replicas")
    },
)
counts = sum(
    (collections.Counter(counted) for at, _, counted in lines if start < at < end), collections.Counter()
)
print("a second:", {name: round(count / (end - start)) for name, count in counts.most_common()})
pauses = [
    (stop - began) * 1000
    for life in seen.values()
    for began, stop in zip(life["gc start"], life["gc stop"], strict=False)
    if start < began < end
]
print(f"collections: {len(pauses)}, longest {max(pauses, default=0):.1f} ms")
print(
    *(" ".join(line.split()) for line in run.stdout.splitlines() if "CPU-second" in line or "  time" in line),
    sep="\n",
)
