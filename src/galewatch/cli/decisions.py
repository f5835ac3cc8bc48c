"""`decisions` and `outcomes`."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable
from typing import Annotated, NoReturn

import typer
from typer import Option

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect
from galewatch.cli.durations import time_option
from galewatch.cli.output import OUTCOME_STYLES, fate, plain, say, say_json, say_table
from galewatch.client.client import Client, HistoryChanged, Json, Query
from galewatch.times import clock

LATEST = 20
NOTES_MAX = 200
"""An action's note costs a request, so only the last lines of a listing show it."""
COUNTS = "ran", "done", "failed", "helped", "did_not_help", "unknown"
_OUTCOMES = "act, no_action, merged, blocked or escalated. Or the action's: helped, did_not_help or unknown."
_LIMIT = f"The latest so many, or the first after --after. By default {LATEST}, or all that match a filter."


def decisions(
    target: Annotated[str | None, Option(help="Only those about this host, service or tenant.")] = None,
    kind: Annotated[str | None, Option(help="Only those about this kind of action.")] = None,
    outcome: Annotated[str | None, Option(help=_OUTCOMES)] = None,
    since: Annotated[float | None, time_option("Only those from then on.")] = None,
    until: Annotated[float | None, time_option("Only those up to then.")] = None,
    after: Annotated[int | None, Option(min=0, help="Only those after this number.")] = None,
    limit: Annotated[int | None, Option("--limit", "-n", min=1, help=_LIMIT)] = None,
    everything: Annotated[bool, Option("--all", help="All of them, even with no filter.")] = False,
    newest_first: Annotated[bool, Option("--newest-first", help="List them backwards.")] = False,
    follow: Annotated[bool, Option("--follow", "-f", help="Go on printing new ones.")] = False,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """List decisions in commit order, each with what became of its action. All filters must hold."""
    if everything and limit:
        raise typer.BadParameter("give --all or --limit, and not both")
    if follow and newest_first:
        raise typer.BadParameter("give --follow or --newest-first, and not both")
    given = {"target": target, "kind": kind, "outcome": outcome, "since": since, "until": until}
    filters = {name: value for name, value in given.items() if value is not None}
    most = limit or (None if filters or everything else LATEST)
    query: Query = {**filters, "actions": 1}

    async def listed(client: Client) -> AsyncIterator[Json]:
        if most and after is None and not newest_first:
            for one in reversed([one async for one in client.search(query, most=most, newest_first=True)]):
                yield one
        else:
            async for one in client.search(query, after=after or 0, most=most, newest_first=newest_first):
                yield one

    async def run() -> None:
        async with connect(cluster, token) as client:
            last = await _say_all(client, listed(client), json)
            if follow:
                await _follow(client, last or after or 0, query, say_json if json else say_decision)
            elif not (last or json):
                rest = f" after number {after}" if after else "" if filters else " yet"
                say(f"There is no {'such ' * bool(filters)}decision{rest}.")

    asyncio.run(run())


async def _say_all(client: Client, listed: AsyncIterator[Json], json: bool) -> Json | None:
    """Returns the last."""
    decision, held = None, deque[Json]()
    async for decision in listed:
        (say_json if json else held.append)(decision)
        if len(held) > NOTES_MAX:
            say_decision(held.popleft())
    for one in held:
        say_decision(one, one["action"] and await client.call("GET", f"/v1/actions/{one['action']['id']}"))
    return decision


async def _follow(client: Client, after: int | Json, query: Query, show: Callable[[Json], None]) -> NoReturn:
    while True:
        try:
            async for decision in client.follow(after, query):
                show(decision)
        except HistoryChanged as changed:
            typer.echo(f"galewatch: {changed}", err=True)
            after = changed.after


def say_decision(decision: Json, state: Json | None = None) -> None:
    outcome, action = decision["outcome"], decision["action"]
    params = "".join(f" {name}={value}" for name, value in action["params"].items()) if action else ""
    if not state and decision.get("action_state"):
        state = {"state": decision["action_state"], "outcome": decision["action_outcome"]}
    say(
        plain(f"{decision['number']:>6}  {clock(decision['time'])}  ", "dim"),
        plain(f"{outcome:<9}", OUTCOME_STYLES.get(outcome, "")),
        plain(f"  {decision['kind']} {decision['subject']}{params}", "bold"),
        f"  {decision['by']}: {decision['reason']}",
        plain(f"  [{action['id']}]" if action else "", "dim"),
        plain("  ") + fate(state) if state else "",
    )


def outcomes(cluster: ClusterOption = HERE, token: TokenOption = None, json: JsonOption = False) -> None:
    """Count how often each kind of action ran, and how often it helped, over all history.

    Undos and people's own actions run, but are never judged.
    """

    async def ask() -> Json:
        async with connect(cluster, token) as client:
            found: Json = await client.call("GET", "/v1/outcomes")
            return found

    found = asyncio.run(ask())
    if json:
        say_json(found)
    else:
        rows = ([kind, *(f"{its[name]:,}" for name in COUNTS)] for kind, its in found["kinds"].items())
        say_table("Actions", ["kind", *(name.replace("_", " ") for name in COUNTS)], rows)
