"""`galewatch retract`: take back what a sensor said between two positions."""

import asyncio
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from typer import Option

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect
from galewatch.cli.why import headline
from galewatch.client.client import Json


def retract(
    signal: Annotated[str, typer.Argument(help="The signal that was wrong, such as hw_errors.")],
    first: Annotated[int, Option(min=1, help="The first position to retract.")],
    last: Annotated[int | None, Option(min=1, help="The last one. By default, the head of the log.")] = None,
    service: Annotated[str | None, Option(help="The service that it was about.")] = None,
    host: Annotated[str | None, Option(help="The host that it was about.")] = None,
    tenant: Annotated[str | None, Option(help="The tenant that it was about.")] = None,
    reason: Annotated[str, Option("--reason", "-m", help="Kept in the log.")] = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Retract evidence, for good, and list the decisions that relied on it. No action is undone."""
    subject = {"service": service, "host": host, "tenant": tenant}
    body = {"signal": signal, "first": first, "last": last, "reason": reason, **subject}

    async def ask() -> Json:
        async with connect(cluster, token) as client:
            found: Json = await client.call("POST", "/v1/retractions", body, expect_s=30)
            return found

    found = asyncio.run(ask())
    if json:
        typer.echo(msgspec.json.encode(found))
        return
    typer.echo(
        f"Retracted positions {found['first']} to {found['last']} of {found['series']} series."
        f" The record is at position {found['position']}."
    )
    typer.echo(f"Decisions that relied on it: {len(found['decisions']) or 'none'}")
    for decision in found["decisions"]:
        Console().print(headline(decision))
    if not found["complete"]:
        typer.echo("There may be more: the search stopped at its limit before it reached the retraction.")
