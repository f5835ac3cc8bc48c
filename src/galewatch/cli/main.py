"""The list of commands, and how their errors reach the user.

Only the command that runs is imported. All of them together take a second, which `stop` should not wait for.
"""

import importlib.metadata
import os
import pkgutil
import sys
from collections import Counter
from typing import Annotated

import typer
from typer.core import TyperGroup, TyperOption

from galewatch.errors import InvalidInput, Unavailable

BENCHMARKS = "Benchmarks"
"""The help leaves this panel out, since its commands test Galewatch itself. docs/testing.md has them."""
COMMANDS = {
    "Run": {
        "init": ("init:init", "Write a new cluster's configuration and secrets."),
        "up": ("machines:up", "Run every machine of a cluster on this one."),
        "node": ("machines:node", "Run one machine's processes."),
        "runner": ("runner:runner", "Serve an actuator that runs your commands."),
        "demo": ("lab.demo:demo", "Watch five machines handle a fleet, and lose their leader."),
        "backup": ("recover:backup", "Copy a log member's data as it is at one moment."),
        "recover": ("recover:recover", "Make a working cluster from the disks that are left."),
        "machine": ("machine.grow:app", "Add, remove and replace machines, and bundle or renew their keys."),
    },
    "Use": {
        "login": ("login:login", "Sign in through a browser, and print a token."),
        "send": ("send:send", "Store the events in a JSON Lines or CSV file."),
        "why": ("why:why", "Explain a decision, or where a target stands."),
        "retract": ("retract:retract", "Retract evidence, and list the decisions that used it."),
    },
    "See": {
        "status": ("watch:status", "Show each machine, and whatever waits for a person."),
        "incidents": ("incidents:incidents", "List the racks in which many hosts are failing at once."),
        "doctor": ("watch:doctor", "Check that the cluster can see, act and page."),
        "decisions": ("decisions:decisions", "List or search decisions."),
        "orders": ("given_orders:orders", "List who ordered what."),
        "outcomes": ("decisions:outcomes", "Count how often each kind of action ran and helped."),
    },
    "Operate": {
        "stop": ("orders:stop", "Stop all actions, fleet-wide."),
        "resume": ("orders:resume", "Lift the stops."),
        "hold": ("orders:hold", "Keep every action off a target, a rack, a selection or an incident."),
        "release": ("orders:release", "Lift a hold."),
        "mode": ("orders:mode", "Set how one kind of action is carried out."),
        "approve": ("orders:approve", "Let a pending action run, or those of an incident."),
        "cancel": ("orders:cancel", "Cancel a pending action, or those of an incident."),
        "retry": ("orders:retry", "Have the agent take a step that did not help once more."),
        "resolve": ("orders:resolve", "Say what became of an action whose outcome is unknown."),
        "act": ("orders:act", "Take an action yourself, under the policy's rules."),
    },
    "Configure": {
        "policy": ("configure:policy", "Check, compare, test and apply a policy."),
        "test": ("runbook_tests:run_tests", "Run runbooks' unit tests, with no cluster."),
        "inventory": ("configure:inventory", "Check, compare and apply an inventory."),
        "settings": ("settings:app", "Show and change the settings of a running cluster."),
        "token": ("tokens:app", "Create, list and revoke bearer tokens."),
    },
    BENCHMARKS: {
        "bench": ("lab.bench:bench", "Drive a cluster with a simulated fleet, and time it."),
        "bench-inventory": ("lab.bench:bench_inventory", "Print the simulated fleet's inventory."),
        "bench-usage": ("lab.bench:bench_usage", "Measure one of a benchmark's separate machines."),
        "bench-report": ("lab.bench:bench_report", "Check a benchmark's record and print its figures."),
        "chaos": ("lab.chaos:chaos", "Run a cluster under load while they fail."),
        "check": ("lab.check:check", "Judge a recorded run against every promise."),
        "simulate": ("lab.simulate:simulate", "Run the code on a simulated network, disk and clock."),
    },
}
"""By panel of the help: each command's function or group, and its line in the list."""


def _say_version(asked: bool) -> None:
    if asked:
        typer.echo(importlib.metadata.version("galewatch"))
        raise typer.Exit


def _options(
    _: Annotated[bool, typer.Option("--version", callback=_say_version, help="Show the version.")] = False,
) -> None:
    pass


def _in_full(place: str) -> str:
    """The harness's commands are in its own package, and the rest are in this one."""
    in_lab = place.removeprefix("lab.")
    return f"galewatch.cli.{place}" if in_lab == place else f"galewatch_lab.cli.{in_lab}"


def application(chosen: str | None) -> typer.Typer:
    """Every command but the chosen one is only a line in the help."""
    app = typer.Typer(
        help="A replicated on-call agent: it turns telemetry into drains, rollbacks and throttles, once.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    app.callback()(_options)
    for panel, commands in COMMANDS.items():
        for name, (place, summary) in commands.items():
            command = pkgutil.resolve_name(_in_full(place)) if name == chosen else lambda: None
            if isinstance(command, typer.Typer):
                app.add_typer(command, name=name, short_help=summary, rich_help_panel=panel)
            else:
                app.command(name, short_help=summary, rich_help_panel=panel, hidden=panel == BENCHMARKS)(
                    command
                )
    return app


def _refuse_repeats(app: typer.Typer, words: list[str]) -> None:
    """Refuses an option that takes one value and is given twice, of which the parser would keep the last."""
    command = typer.main.get_command(app)
    while True:
        context = typer.Context(command, resilient_parsing=True)  # Other mistakes are reported later.
        _, words, given = command.make_parser(context).parse_args(words)
        for option, times in Counter(given).items():
            if times > 1 and isinstance(option, TyperOption) and not (option.multiple or option.is_flag):
                raise InvalidInput(f"{option.opts[0]} was given {times} times, and takes only one value")
        if not (words and isinstance(command, TyperGroup) and words[0] in command.commands):
            return
        command, words = command.commands[words[0]], words[1:]


def main() -> None:
    # Otherwise importing NumPy starts a spinning thread for each core, which nothing here uses.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        app = application(next((word for word in sys.argv[1:] if word != "--"), None))
        _refuse_repeats(app, sys.argv[1:])
        app(prog_name="galewatch")
    except (InvalidInput, Unavailable, OSError) as error:
        typer.echo(f"galewatch: {error}", err=True)
        sys.exit(2 if isinstance(error, InvalidInput) else 1)
    except UnicodeError as error:
        typer.echo(f"galewatch: an argument or a file is not valid UTF-8: {error}", err=True)
        sys.exit(2)
