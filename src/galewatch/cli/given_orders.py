"""`orders`, which lists who ordered what."""

import asyncio
import sys
import time
from typing import Annotated

import msgspec
from typer import Option

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect
from galewatch.cli.durations import time_option
from galewatch.cli.output import printable, say
from galewatch.client.client import Json

LINES_PER_WRITE = 1000


def orders(
    since: Annotated[float | None, time_option("Only those from then on.")] = None,
    by: Annotated[str | None, Option(help="Only those of the token with this name.")] = None,
    target: Annotated[str | None, Option(help="Only those that name this target.")] = None,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """List people's orders, the oldest first, with those that were refused. All filters must hold."""
    given = {"since": since, "by": by, "target": target}
    filters = {name: value for name, value in given.items() if value is not None}
    show = _as_json if json else _in_words

    async def write_all() -> int:
        """Writes many lines at a time, since there may be millions. Returns how many there were."""
        lines, count = list[str](), 0
        async with connect(cluster, token) as client:
            try:
                async for order in client.orders(filters):
                    lines.append(show(order) + "\n")
                    if (count := count + 1) % LINES_PER_WRITE == 0:
                        sys.stdout.write("".join(lines))
                        lines.clear()
            finally:
                sys.stdout.write("".join(lines))
        return count

    if not asyncio.run(write_all()) and not json:
        say(f"There is no {'such order' if filters else 'order yet'}.")


def _as_json(order: Json) -> str:
    return msgspec.json.encode(order).decode()


def _in_words(order: Json) -> str:
    when = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(order["time"]))
    what = " ".join(filter(None, (order["order"], order["target"], order.get("detail"))))
    result = f"refused ({order['error']})" if order["result"] == "refused" else "done"
    return printable(f"{when}  {order['by']}  {what}: {result}  {order['reason']}".rstrip())
