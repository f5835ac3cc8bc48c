"""`galewatch chaos`."""

import time
from pathlib import Path
from typing import Annotated

import typer
import uvloop
from yarl import URL

from galewatch.chaos.faults import INJECTORS
from galewatch.chaos.run import Plan, run_local, run_remote
from galewatch.check.judge import judge
from galewatch.check.record import Fault, Record
from galewatch.cli.check import WORKERS, AsJson, conclude
from galewatch.errors import InvalidInput, Unavailable


def chaos(
    record: Annotated[Path, typer.Argument(help="A new folder, for the record and the machines' data.")],
    seed: Annotated[int, typer.Option(min=0, help="Fixes the fleet, its incidents and the faults.")] = 1,
    scale: Annotated[float, typer.Option(help="1 is 40,000 services and 60,000 events a second.")] = 1.0,
    duration: Annotated[float, typer.Option(min=15, help="Seconds of load.")] = 300.0,
    overload: Annotated[float, typer.Option(min=1, help="How many times the load a storm brings.")] = 3.0,
    settles: Annotated[bool, typer.Option("--settles/--cannot-settle", help="The kind of target.")] = True,
    fault: Annotated[
        list[str] | None, typer.Option(help=f"Only this kind; may be repeated: {', '.join(INJECTORS)}.")
    ] = None,
    cluster: Annotated[
        Path | None,
        typer.Option(help="The client.json of a new cluster to record, while you inject the faults."),
    ] = None,
    actuator: Annotated[
        str | None,
        typer.Option(help="With --cluster: its actuator's URL, where the mock target will listen."),
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Run five machines under load while they fail, and judge the record."""
    plan = Plan(record, seed, scale, duration, overload, settles)
    if cluster or actuator:
        url = URL(actuator or "")
        if not (cluster and url.scheme == "http" and url.host and url.port) or fault:
            raise InvalidInput("--cluster and --actuator http://HOST:PORT go together, and without --fault")
        uvloop.run(run_remote(plan, cluster, url.host, url.port))
        typer.echo(f"Recorded. Judge it with: galewatch check {record} --faults FILE")
        return
    if unknown := [kind for kind in fault or [] if kind not in INJECTORS]:
        raise InvalidInput(f"no fault is called {unknown[0]!r}: there are {', '.join(INJECTORS)}")
    stopped = uvloop.run(run_local(plan, fault or list(INJECTORS), _announce))
    if stopped:
        typer.echo(f"The cluster did not recover, so no more faults were injected: {stopped}", err=True)
    conclude(judge(Record.load(record), WORKERS), as_json)
    if stopped:
        raise Unavailable("the cluster did not recover from a fault")


def _announce(fault: Fault) -> None:
    began = time.strftime("%H:%M:%S", time.localtime(fault.start))
    where = " ".join([*fault.machines, fault.detail and f"({fault.detail})"]).rstrip()
    typer.echo(f"{began} {fault.end - fault.start:5.1f} s  {fault.kind:<18} {where}", err=True)
