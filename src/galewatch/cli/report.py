"""`report`, which shows what the agent did and what it would have done."""

import asyncio
from typing import Annotated

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect
from galewatch.cli.durations import time_option
from galewatch.cli.output import say, say_json, say_table
from galewatch.client.client import Json

COUNTS = {
    "ran": "ran",
    "helped": "helped",
    "vetoed": "vetoed",
    "shadowed": "shadowed",
    "cleared_by_itself": "cleared",
    "blocked": "blocked",
}
"""Each with its heading."""


def report(
    since: Annotated[float | None, time_option("Only what was decided from then on.")] = None,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Compare the agent's real actions with its shadows, for each kind. By default, over all history."""

    async def ask() -> Json:
        async with connect(cluster, token) as client:
            return await client.report(since)

    found = asyncio.run(ask())
    if json:
        say_json(found)
        return
    rows = (
        [kind, *(f"{its[name]:,}" for name in COUNTS), *map(_span, its["recovery_s"].values())]
        for kind, its in found["kinds"].items()
    )
    say_table("The agent's actions", ["kind", *COUNTS.values(), "with", "without"], rows)
    say("cleared: shadows whose symptom went with no real action on the target.", style="dim")
    say("with, without: the median time to recover, with the action and with none.", style="dim")


def _span(seconds: float | None) -> str:
    if seconds is None:
        return "-"
    units = ((size, unit) for size, unit in ((86400, "d"), (3600, "h"), (60, "m")) if seconds >= 2 * size)
    size, unit = next(units, (1, "s"))
    return f"{seconds / size:.3g}{unit}"
