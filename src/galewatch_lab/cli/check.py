"""`galewatch check`."""

import gc
import os
import sys
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import msgspec
import rich
import typer

from galewatch_lab.check.judge import judge
from galewatch_lab.check.record import Record, load_faults, uncollected
from galewatch_lab.check.report import render
from galewatch_lab.check.verdict import Verdict

CORES = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
WORKERS = min(16, CORES)

AsJson = Annotated[bool, typer.Option("--json", help="Print the whole verdict as JSON.")]


def check(
    record: Annotated[
        Path, typer.Argument(help="A folder written by `galewatch bench` or `galewatch chaos`.")
    ],
    faults: Annotated[
        Path | None, typer.Option(help="Faults that something else injected during the run, as JSON Lines.")
    ] = None,
    workers: Annotated[int, typer.Option(min=1, help="Processes that read and replay the log.")] = WORKERS,
    as_json: AsJson = False,
) -> None:
    """Judge a recorded run against every promise. Exits with 1 if one was broken."""
    loaded = Record.load(record)
    if faults:
        loaded = replace(loaded, seen=[*loaded.seen, *load_faults(faults)])
    conclude(last_verdict(loaded, workers), as_json)


@uncollected()
def last_verdict(record: Record, workers: int = WORKERS) -> Verdict:
    """For a process that is about to end. Collecting what judging leaves would take a tenth as long again."""
    verdict = judge(record, workers)
    gc.freeze()
    return verdict


def conclude(verdict: Verdict, as_json: bool) -> None:
    if as_json:
        typer.echo(msgspec.json.encode(verdict))
    else:
        rich.print(render(verdict))
    if not verdict.kept:
        raise typer.Exit(1)
