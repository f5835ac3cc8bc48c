"""Which fields of a gate and a worker grow under churn: `python -m benchmarks.beliefs.growth`.

A small fleet runs for hours of virtual time. Sizes are in MB, and are multiplied up to a fleet of scale 1.
That overstates a field whose bound is a fixed count, once the larger fleet would have reached it.
"""

import gc

import typer

from benchmarks.beliefs.census import census
from benchmarks.beliefs.stage import Stage
from galewatch.cluster.config import ReasonerSettings
from galewatch_lab.fleet.workload import CHANGES_PER_S, ROLLOUTS, Workload

STEP_S = 1.0
MINUTES = 1, 5, 15, 30, 45, 60, 90, 120, 180, 240, 480, 960, 1440, 1920, 2880
SHOWN_MB_MIN = 0.5


def main(scale: float = 0.03, minutes: int = 180, seed: int = 1) -> None:
    workload = Workload(seed, scale, 60.0 * minutes, changes_per_s=CHANGES_PER_S * scale, rollouts=ROLLOUTS)
    stage = Stage(workload, ReasonerSettings(error=0.05), STEP_S, keeps_log=False)
    gc.freeze()
    roots = {"gate": stage.gate, "worker": stage.replicas[0].stances}
    counted: dict[str, list[dict[str, int]]] = {name: [] for name in roots}
    for minute in (marks := [each for each in MINUTES if each <= minutes]):
        stage.run_until(60 * minute, grafting=False)
        for name, root in roots.items():
            counted[name].append(sizes := census(root))
            sizes["all"] = sizes.total()
    for name, counts in counted.items():
        print(*(f"{minute:6}" for minute in marks), f"minutes, in the {name}")
        rows = {field: [sizes[field] / scale / 1e6 for sizes in counts] for field in counts[-1]}
        for field, row in sorted(rows.items(), key=lambda pair: pair[1][0] - pair[1][-1]):
            if row[-1] - row[0] >= SHOWN_MB_MIN:
                print(*(f"{size:6.1f}" for size in row), field)


if __name__ == "__main__":
    typer.run(main)
