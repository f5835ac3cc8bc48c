"""What rebuilding costs the others: `python -m benchmarks.beliefs.disturbance FOLDER [--rebuilding]`.

An ordinary benchmark with four machines voting. The fifth is dead or, with `--rebuilding`, is wiped, started,
and killed again as soon as it is ready. Run both side by side, so that they meet the same noise.
"""

import asyncio
import shutil
import time
from pathlib import Path
from unittest.mock import patch

import typer

from benchmarks.beliefs.restarts import seconds_to_ready
from galewatch.cluster.config import ReasonerSettings
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.run import run_local
from galewatch_lab.bench.scenarios import Plan, Scenario, kill_for_good, make_plan
from galewatch_lab.bench.target_process import TargetMode
from galewatch_lab.cli.bench import bench_report


def main(folder: Path, rebuilding: bool = False, seed: int = 1, duration: float = 240) -> None:
    async def disturb(plan: Plan, cluster: LocalCluster, record: Path, start: float) -> None:
        leader, times = await cluster.leader(), []
        name = next(name for name in cluster.names if name != leader)
        kill_for_good(cluster, record, name)
        while rebuilding and time.time() < start + duration:
            shutil.rmtree(cluster.folder / "data" / name)
            times.append(await seconds_to_ready(cluster, [name]))
            cluster.kill(name)
        print(f"{len(times)} rebuilds took {sum(times):.0f} s", flush=True)

    plan = make_plan(
        Scenario.ORDINARY, seed=seed, scale=1, reasoner=ReasonerSettings(error=0.05), duration_s=duration
    )
    with patch("galewatch_lab.bench.run.inject_faults", disturb):
        asyncio.run(run_local(plan, folder, TargetMode(), 1, print))
    bench_report(folder / "record")


if __name__ == "__main__":
    typer.run(main)
