"""Printing for people and for programs. Ids and reasons are other people's text, and stay text."""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime

import msgspec
import typer
from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

OUTCOME_STYLES = {"act": "green", "blocked": "yellow", "escalated": "red"}
_PIPED_WIDTH = 10_000


def plain(value: object, style: str = "") -> Text:
    """Free of markup, and of the control characters that would drive a terminal."""
    return Text("".join(c if c.isprintable() else ascii(c)[1:-1] for c in str(value)), style)


def say(*parts: object, style: str = "") -> None:
    Console().print(Text.assemble(*map(_text, parts), style=style), soft_wrap=True)


def say_json(value: object) -> None:
    typer.echo(msgspec.json.encode(value).decode())


def say_table(title: str, headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Prints nothing if there are no rows."""
    table = Table(box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False)
    for heading in headings:
        table.add_column(heading, overflow="fold")
    for row in rows:
        table.add_row(*map(_text, row))
    if table.row_count:
        say()
        say(title, style="bold")
        Console(width=None if Console().is_terminal else _PIPED_WIDTH).print(table)


def clock(time: float) -> str:
    return f"{datetime.fromtimestamp(time, UTC):%Y-%m-%d %H:%M:%S}Z"


def _text(value: object) -> Text:
    return value if isinstance(value, Text) else plain(value)
