"""Durations and times, as people write them."""

import contextlib
import re
from datetime import UTC, datetime

_UNITS_S = {"": 1, "s": 1, "m": 60, "h": 3600, "d": 86400}
_DURATION = re.compile(r"((?:[0-9]+(?:\.[0-9]+)?|\.[0-9]+)(?:[eE][+-]?[0-9]+)?)([smhd]?)")
_TOO_LARGE = 1e15
_RFC_3339 = re.compile(
    r"(\d{4}-\d\d-\d\d[T ]\d\d:\d\d):((?:[0-5]\d|60)(?:\.\d+)?)(Z|[+-]\d\d:[0-5]\d)", re.ASCII
)


def duration_s(text: str) -> float | None:
    """None unless it is a number of seconds, or one that ends in s, m, h or d."""
    form = _DURATION.fullmatch(text.strip())
    return float(form[1]) * _UNITS_S[form[2]] if form and float(form[1]) < _TOO_LARGE else None


def unix_time(text: str) -> float | None:
    """None unless it is an RFC 3339 time. Seconds are added apart, since `datetime` has no leap second."""
    if form := _RFC_3339.fullmatch(text.strip().upper()):
        with contextlib.suppress(ValueError):
            return datetime.fromisoformat(form[1] + form[3]).timestamp() + float(form[2])
    return None


def clock(time: float) -> str:
    """A Unix time to the second, as in `2026-03-01 14:05:09Z`."""
    return f"{datetime.fromtimestamp(time, UTC):%Y-%m-%d %H:%M:%S}Z"
