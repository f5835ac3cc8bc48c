"""`galewatch chaos`."""

import time
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from galewatch.cluster.config import ZONES
from galewatch.errors import InvalidInput
from galewatch_lab.chaos import nemesis
from galewatch_lab.chaos.changes import CHANGES
from galewatch_lab.chaos.disasters import DISASTERS
from galewatch_lab.chaos.faults import INJECTORS
from galewatch_lab.chaos.names import NAMES
from galewatch_lab.chaos.repairs import REPAIRS
from galewatch_lab.chaos.run import NoRecovery, Plan, run_local, run_remote
from galewatch_lab.check.judge import judge
from galewatch_lab.check.record import Fault, Record
from galewatch_lab.cli.bench import Churn, Nodes, Rollouts, Scale, Spikes, parse_address, run_until_signalled
from galewatch_lab.cli.check import WORKERS, AsJson, conclude
from galewatch_lab.fleet.workload import CHANGES_PER_S, ROLLOUTS, SPIKES

KINDS = [*nemesis.KINDS, *DISASTERS]


def chaos(
    record: Annotated[Path, Argument(help="A new folder, for the record and the machines' data.")],
    seed: Annotated[int, Option(min=0, help="Chooses the fleet, its incidents and the faults.")] = 1,
    scale: Scale = 1.0,
    nodes: Nodes = ZONES,
    duration: Annotated[float, Option(min=15, help="Seconds of load.")] = 300.0,
    overload: Annotated[float, Option(min=1, help="How many times the usual load a storm brings.")] = 3.0,
    settle: Annotated[bool, Option(help="Whether the mock target can settle an attempt.")] = True,
    fault: Annotated[list[str] | None, Option(help=f"Only these kinds, of: {', '.join(KINDS)}.")] = None,
    changes: Annotated[bool, Option(help="Also add, remove, replace, heal and restart machines.")] = False,
    repairs: Annotated[
        bool,
        Option(help="Also replace and fill disks, start twins, move the actuator, and restore. Needs root."),
    ] = False,
    orders: Annotated[
        bool, Option(help="Also stop, hold, change modes, answer pages, and edit the policy and inventory.")
    ] = False,
    runbook: Annotated[
        bool, Option(help="Also restart failing units by a ladder with label parameters.")
    ] = False,
    churn: Churn = None,
    spikes: Spikes = SPIKES,
    rollouts: Rollouts = None,
    client: Annotated[
        Path | None, Option(help="The client.json of a new cluster to record, while you inject the faults.")
    ] = None,
    target: Annotated[
        str | None, Option(metavar="HOST:PORT", help="With --client: serve that cluster's actuator here.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Run a cluster under load while its machines fail, and judge the record."""
    if churn is None:  # Orders replace the whole inventory, which only a still fleet allows.
        churn = 0 if orders else CHANGES_PER_S * scale
    if rollouts is None:
        rollouts = ROLLOUTS if churn else 0
    plan = Plan(record, seed, scale, duration, overload, settle, orders, churn, spikes, rollouts, runbook)
    if fault and (changes or repairs):
        raise InvalidInput("give --changes or --repairs for all their kinds, or name some with --fault")
    if client or target:
        if not (client and target) or fault or changes or repairs or as_json:
            raise InvalidInput("--client and --target go together, and take no faults and no --json")
        if nodes != ZONES or runbook:
            option = "--runbook" if runbook else "--nodes"
            raise InvalidInput(f"{option} shapes a new cluster: leave out --client")
        run_until_signalled(run_remote(plan, client, *parse_address(target)))
        typer.echo(f"Recorded. Judge it with: galewatch check {record} --faults FILE")
        return
    if unknown := [kind for kind in fault or [] if kind not in KINDS]:
        raise InvalidInput(f"no fault is called {unknown[0]!r}: there are {', '.join(KINDS)}")
    names = [] if orders and not churn else list(NAMES)  # A new inventory would drop the hosts that it adds.
    kinds = fault or [*INJECTORS, *names, *list(CHANGES) * changes, *[*REPAIRS, *DISASTERS] * repairs]
    try:
        run_until_signalled(run_local(plan, kinds, _announce, nodes, partial(typer.echo, err=True)))
    except NoRecovery as error:
        typer.echo(f"The cluster failed, so part of the run was left out: {error}", err=True)
        conclude(judge(Record.load(record), WORKERS), as_json)
        raise typer.Exit(1) from None
    conclude(judge(Record.load(record), WORKERS), as_json)


def _announce(fault: Fault) -> None:
    began = time.strftime("%H:%M:%S", time.localtime(fault.start))
    where = " ".join([*fault.machines, fault.detail and f"({fault.detail})"]).rstrip()
    typer.echo(f"{began} {fault.end - fault.start:5.1f} s  {fault.kind:<18} {where}", err=True)
