"""`galewatch demo`."""

from pathlib import Path
from typing import Annotated

from rich.console import Console
from typer import Option

from galewatch.cli.bench import CORES, Seed, bench_report, run_until_signalled, workspace
from galewatch.demo.show import demo_workload, run_demo


def demo(
    seed: Seed = 1,
    scale: Annotated[
        float | None, Option(help="1 is 40,000 services. Default: by this host's cores.")
    ] = None,
    duration: Annotated[float, Option(min=10, help="Seconds in which incidents start.")] = 40.0,
    keep: Annotated[Path | None, Option(help="Work in this new folder, and keep it.")] = None,
) -> None:
    """Watch five machines handle a simulated fleet while their leader is killed, then check the run."""
    with workspace(keep, parent=None) as folder:
        workload = demo_workload(CORES, seed, scale, duration)
        run_until_signalled(run_demo(workload, folder, Console(highlight=False)))
        bench_report(folder / "record")
