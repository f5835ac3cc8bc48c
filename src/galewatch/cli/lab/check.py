"""`galewatch check`."""

import os
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import msgspec
import rich
import typer

from galewatch.lab.check.judge import judge
from galewatch.lab.check.record import Record, load_faults
from galewatch.lab.check.report import render
from galewatch.lab.check.verdict import Verdict

WORKERS = min(8, os.cpu_count() or 1)

AsJson = Annotated[bool, typer.Option("--json", help="Print the whole verdict as JSON.")]


def check(
    record: Annotated[
        Path, typer.Argument(help="A folder written by `galewatch bench` or `galewatch chaos`.")
    ],
    faults: Annotated[
        Path | None, typer.Option(help="Faults that something else injected during the run, as JSON Lines.")
    ] = None,
    workers: Annotated[int, typer.Option(min=1, help="Processes that read the log.")] = WORKERS,
    as_json: AsJson = False,
) -> None:
    """Judge a recorded run against every promise. Exits with 1 if one was broken."""
    loaded = Record.load(record)
    if faults:
        loaded = replace(loaded, seen=[*loaded.seen, *load_faults(faults)])
    conclude(judge(loaded, workers), as_json)


def conclude(verdict: Verdict, as_json: bool) -> None:
    if as_json:
        typer.echo(msgspec.json.encode(verdict))
    else:
        rich.print(render(verdict))
    if not verdict.kept:
        raise typer.Exit(1)
