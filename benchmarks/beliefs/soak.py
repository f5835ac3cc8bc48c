"""Resident memory of real processes under load and churn: `python -m benchmarks.beliefs.soak FOLDER`.

Prints a JSON line a minute, and then compares the last minute with the one a quarter of the way in.
"""

import asyncio
import json
import time
from collections import Counter
from pathlib import Path
from statistics import mean

import psutil
import typer

from galewatch_lab.bench.load import Load
from galewatch_lab.bench.local import LocalCluster, statuses
from galewatch_lab.check.record import Run, start_record
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.target import MockTarget
from galewatch_lab.fleet.workload import CHANGES_PER_S, ROLLOUTS, Workload

ROLES = {"log", "gate", "replicas", "executor", "gateway"}
SAMPLES_PER_MINUTE = 12


def resident_mb(cluster: LocalCluster) -> Counter[str]:
    """For each role, the mean over the machines."""
    resident: Counter[str] = Counter()
    for name in cluster.names:
        root = psutil.Process(cluster.pid(name))
        for process in root, *root.children():
            role = min(ROLES.intersection(process.cmdline()), default="node")
            resident[role] += process.memory_info().rss / 1e6 / len(cluster.names)
    resident["machine"] = resident.total()
    return resident


async def soak(folder: Path, minutes: int) -> None:
    workload = Workload(duration_s=60.0 * minutes + 60, changes_per_s=CHANGES_PER_S, rollouts=ROLLOUTS)
    record = folder / "record"
    inventory, cluster = Script(workload).fleet.inventory(), LocalCluster(folder / "cluster")
    start_record(record, Run(1, inventory, "settles", cluster.names))
    rows = []
    async with MockTarget(record) as target, cluster:
        await cluster.init(inventory, target.url)
        await cluster.start_all()
        async with Load(workload, cluster.client, record) as load:
            start, target.on_rollback = time.time() + 1, load.roll_back
            sending = asyncio.create_task(load.run(start))
            for minute in range(1, minutes + 1):
                samples = []
                for sample in range(SAMPLES_PER_MINUTE):
                    await asyncio.sleep(start + 60 * (minute - 1 + sample / SAMPLES_PER_MINUTE) - time.time())
                    samples.append(resident_mb(cluster))
                rows.append({role: round(mean(s[role] for s in samples), 1) for role in samples[0]})
                views = (await statuses(cluster.client, cluster.names)).values()
                progress = {
                    key: max((getattr(v, key) for v in views), default=0) for key in ("head", "decisions")
                }
                print(json.dumps({"minute": minute, **progress, **rows[-1]}), flush=True)
            sending.cancel()
    early, late = rows[minutes // 4 - 1], rows[-1]
    for role in early:
        print(f"{role}: {early[role]} MB, then {late[role]} MB ({late[role] / early[role] - 1:+.1%})")


def main(folder: Path, minutes: int = 60) -> None:
    asyncio.run(soak(folder, minutes))


if __name__ == "__main__":
    typer.run(main)
