"""How long a checkpoint stops the gate and a worker, after a storm: `python -m benchmarks.beliefs.pause`."""

import gc
import tempfile
import time
from pathlib import Path
from statistics import median

import typer

from benchmarks.beliefs.stage import Stage
from galewatch import checkpoints
from galewatch.cluster.config import ReasonerSettings
from galewatch.gate import gate
from galewatch.lab.fleet.workload import Burst, Workload
from galewatch.replica import memory

TRIES = 7


def report(name: str, holder: gate.Gate | memory.Memory, path: Path) -> None:
    still, later = [], []
    for _ in range(TRIES):
        began = time.process_time()
        parts = holder.capture()
        captured = time.process_time()
        checkpoints.save(path, parts)
        still.append(1000 * (captured - began))
        later.append(1000 * (time.process_time() - captured))
    size_mb = path.stat().st_size / 1e6
    print(
        f"{name}: still for {median(still):.1f} ms, then {median(later):.0f} ms on a thread, {size_mb:.1f} MB"
    )


def main(scale: float = 1) -> None:
    gc.disable()
    workload = Workload(scale=scale, duration_s=60, bursts=(Burst(3, factor=1),))
    stage = Stage(workload, ReasonerSettings(), step_s=0.1, keeps_log=False)
    stage.run_until(25, grafting=False)
    with tempfile.TemporaryDirectory() as folder:
        report("gate", stage.gate, Path(folder) / "gate")
        report("worker", stage.replicas[0].memory, Path(folder) / "worker")


if __name__ == "__main__":
    typer.run(main)
