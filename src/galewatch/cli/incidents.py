"""`galewatch incidents`, and the words for an incident."""

import asyncio
from typing import Annotated

from typer import Argument, Option

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect
from galewatch.cli.output import say, say_json, say_lines, say_table
from galewatch.client.client import Json
from galewatch.times import clock

CLOSED_SHOWN = 5
MEMBERS_SHOWN = 25


def incidents(
    incident: Annotated[int | None, Argument(metavar="[ID]", min=1, help="Only this one, in detail.")] = None,
    every: Annotated[bool, Option("--all", help="List every closed incident that is remembered.")] = False,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """List the racks in which many hosts are failing at once, and what has been done about them."""

    async def read() -> tuple[list[Json], Json | None]:
        async with connect(cluster, token) as client:
            if incident is None:
                return await client.incidents(), None
            if json:
                return [await client.incident(incident)], None
            query = {"id": incident, "limit": MEMBERS_SHOWN}
            found = await client.incident(incident, with_members=False)
            return [found], await client.call("GET", "/v1/lists/incident", query=query)

    listed, members = asyncio.run(read())
    if json:
        for found in listed:
            say_json(found)
    elif members:
        _say_in_detail(listed[0], members)
    else:
        open_count = sum(found["state"] == "open" for found in listed)
        if not open_count:
            say("No incident is open.")
        say_incidents(shown := listed if every else listed[: open_count + CLOSED_SHOWN])
        if more := len(listed) - len(shown):
            say(f"With --all, {more:,} more closed incidents are listed.")


def say_incidents(listed: list[Json]) -> None:
    width = max((len(str(found["id"])) for found in listed), default=0)
    say_lines([(f"{found['id']:>{width}}  {_in_words(found)}", _STYLES[found["state"]]) for found in listed])


_STYLES = {"open": "bold", "closed": "dim"}


def _in_words(incident: Json) -> str:
    parts = [f"{incident['failing']:,} of {incident['of']:,} hosts failing"]
    parts += [f"{count:,} under {kind}" for kind, count in incident["acted_by_kind"].items()]
    parts += [
        f"{count:,} awaiting approval of {kind}" for kind, count in incident["awaiting_by_kind"].items()
    ]
    parts += [f"{count:,} halted after {kind}" for kind, count in incident["halted_by_kind"].items()]
    parts += [f"{count:,} blocked by {rule}" for rule, count in incident["blocked"].items()]
    parts += [f"{incident['services']:,} services"] if incident["services"] else []
    in_part = [f"held only {part}" for part in incident.get("held_in_part", ())]
    parts += ["on hold"] if incident["held"] else in_part
    closed = f"closed {clock(incident['closed'])}, " if incident["closed"] else ""
    return f"rack={incident['scope']['rack']}  {closed}{', '.join(parts)}"


def _say_in_detail(incident: Json, members: Json) -> None:
    say_incidents([incident])
    say(f"It opened at {clock(incident['opened'])}.")
    rows = ([row["target"], row["of"], row["state"], row["note"]] for row in members["rows"])
    is_cut = members["total"] > len(members["rows"])
    title = f"Members: {members['total']:,}" + ". With --json, all are named" * is_cut
    say_table(title, ["id", "type", "state", "actions"], rows)
    named = f"--incident {incident['id']}"
    commands = [f"approve {named} --kind {kind} --at-most 10" for kind in incident["awaiting_by_kind"]]
    commands += [f"retry {named} --kind {kind} --at-most 10" for kind in incident["halted_by_kind"]]
    say()
    say("What you can do:", style="bold")
    for command in *commands, f"{'release' if incident['held'] else 'hold'} {named}":
        say(f"  galewatch {command}")
