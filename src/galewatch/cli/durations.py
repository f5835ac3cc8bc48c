"""Lengths of time on the command line."""

import re
from typing import Any

import typer

_UNITS_S = {"": 1, "s": 1, "m": 60, "h": 3600, "d": 86400}


def seconds_in(text: str | float) -> float:
    form = re.fullmatch(r"([0-9]{1,15}(?:\.[0-9]+)?|\.[0-9]+)([smhd]?)", str(text).strip())
    if form is None:
        raise typer.BadParameter(f"{text!r} is not a number of seconds, or one that ends in s, m, h or d")
    return float(form[1]) * _UNITS_S[form[2]]


def duration_option(help: str) -> Any:
    return typer.Option(parser=seconds_in, metavar="DURATION", help=f"{help} Such as 90, 15m, 2h or 30d.")
