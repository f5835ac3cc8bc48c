"""The list of commands, and how their errors reach the user."""

import sys
from collections.abc import Callable

import typer

from galewatch.cli import (
    bench,
    chaos,
    check,
    configure,
    demo,
    grow,
    machines,
    orders,
    retract,
    send,
    simulate,
    watch,
    why,
)
from galewatch.errors import InvalidInput, Unavailable
from galewatch.node.supervisor import ProcessFailed

app = typer.Typer(
    help="A replicated on-call agent: it turns telemetry into drains, rollbacks and throttles, once.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)

command: Callable[..., None]
for command in machines.init, machines.up, machines.node, demo.demo:
    app.command(rich_help_panel="Run")(command)
for command in send.send, why.why, retract.retract:
    app.command(rich_help_panel="Use")(command)
app.add_typer(grow.app, name="machine", rich_help_panel="Run")
for command in watch.status, watch.decisions:
    app.command(rich_help_panel="See")(command)
for command in orders.stop, orders.resume, orders.hold, orders.release, orders.mode:
    app.command(rich_help_panel="Operate")(command)
for command in orders.approve, orders.cancel, orders.resolve, orders.act:
    app.command(rich_help_panel="Operate")(command)
for name, group in ("policy", configure.policy), ("inventory", configure.inventory), ("token", orders.tokens):
    app.add_typer(group, name=name, rich_help_panel="Configure")
for command in bench.bench, bench.bench_inventory, bench.bench_report, chaos.chaos, check.check:
    app.command(rich_help_panel="Test")(command)
app.command(rich_help_panel="Test")(simulate.simulate)


def main() -> None:
    try:
        app(prog_name="galewatch")
    except (InvalidInput, Unavailable, ProcessFailed, OSError) as error:
        typer.echo(f"galewatch: {error}", err=True)
        sys.exit(2 if isinstance(error, InvalidInput) else 1)
