"""Plots time to decision through a failover. Needs matplotlib.

galewatch bench leader-killed --keep run
python benchmarks/plot_failover.py run/record failover.png
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

from galewatch_lab.check.judge import judge
from galewatch_lab.check.record import Fault, Record

WINDOW_S = 5


def main(folder: Path, picture: Path) -> None:
    record, run = Record.load(folder), json.loads((folder / "bench.json").read_text())
    required = judge(record, 4).required
    due = np.array([need.since - run["start"] for need in required])
    took = np.minimum([need.time_to_decision for need in required], 15)
    figure, axes = plt.subplots(figsize=(9, 3.8), layout="constrained")
    for burst in run["plan"]["workload"]["bursts"]:
        axes.axvspan(burst["start_s"], burst["start_s"] + burst["length_s"], color="#f3e6c8", label="storm")
    for fault in record.all(Fault):
        axes.axvline(fault.start - run["start"], color="#b3261e", label="the leader's machine dies")
    axes.scatter(due, took, s=5, color="#2b6cb0", alpha=0.45, linewidths=0, label="one required action")
    starts = [
        start for start in np.arange(0, due.max(), WINDOW_S) if (due // WINDOW_S == start // WINDOW_S).any()
    ]
    medians = [np.median(took[due // WINDOW_S == start // WINDOW_S]) for start in starts]
    axes.plot(np.add(starts, WINDOW_S / 2), medians, color="#1a202c", label=f"median over {WINDOW_S} s")
    axes.set(xlabel="when the action became right (s)", ylabel="time to decision (s)", ylim=(0, None))
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    figure.savefig(picture, dpi=110)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
