"""Printing for people and for programs. Ids and reasons are other people's text, and stay text."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec
import typer
from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

from galewatch.times import clock

OUTCOME_STYLES = {"act": "cyan", "blocked": "yellow", "escalated": "red"}
"""To act is only a decision, so green is kept for an action that is done."""
_FATES = {
    "pending": ("not started", "yellow"),
    "claimed": ("running", "cyan"),
    "done": ("done", "green"),
    "failed": ("failed", "red"),
    "unknown": ("outcome unknown", "red"),
    "cancelled": ("cancelled, never ran", "yellow"),
    "shadow": ("shadow, not executed", "blue"),
}
_JUDGEMENTS = {
    "helped": (", helped", "green"),
    "did_not_help": (", did_not_help", "red"),
    "unknown": (", unknown whether it helped", "yellow"),
}
_PIPED_WIDTH = 10_000


def printable(text: str) -> str:
    """Escapes the control characters that would drive a terminal."""
    return text if text.isprintable() else "".join(c if c.isprintable() else ascii(c)[1:-1] for c in text)


def plain(value: object, style: str = "") -> Text:
    """Returns printable text that is free of markup."""
    return Text(printable(str(value)), style)


def say(*parts: object, style: str = "") -> None:
    Console().print(Text.assemble(*map(_text, parts), style=style), soft_wrap=True)


def say_lines(lines: Sequence[tuple[str, str]]) -> None:
    """Prints many lines at once, each in its own style."""
    if lines:
        say(Text("\n").join(plain(*line) for line in lines))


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


def held_subject(hold: dict[str, Any]) -> str:
    if not (hold.get("incident") or hold.get("select")):
        return f"{hold['of']} {hold['target']}"
    within = " or ".join(map(", ".join, hold.get("scope") or ()))
    among = f" among {within}" if within else ""
    if hold.get("incident"):
        return f"members of incident {hold['incident']}{among}"
    return f"{hold['of']}s with {', '.join(hold['select'])}{among}"


def fate(action: Mapping[str, Any]) -> Text:
    """What has become of an action."""
    if action.get("approve_by") is not None:
        return plain(f"awaits approval until {clock(action['approve_by'])}", "yellow")
    words, style = _FATES[action["state"]]
    ending = action["state"] == "claimed" and action.get("abort") and f"to be aborted: {action['abort']}"
    notes = "; ".join(filter(None, (ending, action.get("note"))))
    said = plain(f"{words} ({notes})" if notes else words, style)
    return said + plain(*_JUDGEMENTS[action["outcome"]]) if action.get("outcome") else said


def _text(value: object) -> Text:
    return value if isinstance(value, Text) else plain(value)
