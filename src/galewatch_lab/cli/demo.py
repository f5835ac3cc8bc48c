"""`galewatch demo`."""

from pathlib import Path
from typing import Annotated

from rich.console import Console
from typer import Exit, Option

from galewatch_lab.cli.bench import Seed, check_run, run_until_signalled, workspace
from galewatch_lab.cli.check import CORES
from galewatch_lab.demo.show import demo_workload, run_demo
from galewatch_lab.demo.summary import summary


def demo(
    seed: Seed = 1,
    scale: Annotated[
        float | None, Option(help="1 is 40,000 services. Default: by this host's cores.")
    ] = None,
    duration: Annotated[float, Option(min=10, help="Seconds in which incidents start.")] = 40.0,
    keep: Annotated[Path | None, Option(help="Work in this new folder, and keep it.")] = None,
) -> None:
    """Watch five machines handle a simulated fleet while their leader is killed, then check the run."""
    console = Console(highlight=False)
    with workspace(keep, parent=None) as folder:
        run_until_signalled(run_demo(demo_workload(CORES, seed, scale, duration), folder, console))
        verdict, figures = check_run(folder / "record")
        console.print("", summary(verdict, figures))
        if not verdict.kept:
            raise Exit(1)
