"""Memory and checkpoint size over seven days of log time: `python -m benchmarks.beliefs.week`.

A two-hundredth of the usual fleet, with as many incidents for each service. Each line is the mean of a
day's hourly samples. Memory is the size of all that can be reached from the gate, or from a replica.
"""

from collections import Counter

import psutil
import zstandard

from benchmarks.beliefs.census import census
from benchmarks.beliefs.stage import Stage
from galewatch.cluster.config import ReasonerSettings
from galewatch_lab.fleet.workload import Workload

DAYS, DAY_S = 7, 86_400
STEP_S = 1.4
"""As long as it can be, since the gate takes a worker for silent after 1.5 s."""


def main() -> None:
    workload = Workload(scale=0.005, duration_s=DAYS * DAY_S)
    stage = Stage(workload, ReasonerSettings(error=0.05), STEP_S, keeps_log=False)
    outcomes: Counter[str] = Counter()
    stage.on_decision = lambda decision: outcomes.update([decision.outcome])
    for day in range(DAYS):
        sizes: Counter[str] = Counter()
        for hour in range(24):
            stage.run_until(day * DAY_S + (hour + 1) * 3600)
            replica = stage.replicas[0]
            sizes["gate"] += census(stage.gate).total()
            sizes["replica"] += census(replica.stances).total()
            sizes["gate_checkpoint"] += len(zstandard.compress(stage.gate.checkpoint(), 1))
            sizes["process"] += psutil.Process().memory_info().rss
        kilobytes = " ".join(f"{name}_kb={size / 24e3:.1f}" for name, size in sizes.items())
        print(f"day={day + 1} position={stage.gate.clock.position} {kilobytes} {dict(outcomes)}", flush=True)
        outcomes.clear()


if __name__ == "__main__":
    main()
