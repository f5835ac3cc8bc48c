"""Durations and times on the command line."""

import time
from typing import Any

import typer

from galewatch.times import duration_s, unix_time


def seconds_in(text: str | float) -> float:
    if (seconds := duration_s(str(text))) is None:
        raise typer.BadParameter(f"{text!r} is not a number of seconds, or one that ends in s, m, h or d")
    return seconds


def duration_option(help: str) -> Any:
    return typer.Option(parser=seconds_in, metavar="DURATION", help=f"{help} Such as 90, 15m, 2h or 30d.")


def _time_in(text: str) -> float:
    """A Unix time, so that it stays the same from one request to the next."""
    if (seconds := duration_s(text)) is not None:
        return max(0.0, time.time() - seconds)
    if (moment := unix_time(text)) is None:
        raise typer.BadParameter(
            f"{text!r} is neither a duration like 2h nor a time like 2027-01-08T03:00:00Z"
        )
    return max(0.0, moment)


def time_option(help: str) -> Any:
    return typer.Option(parser=_time_in, metavar="TIME", help=f"{help} A duration ago, or an RFC 3339 time.")
