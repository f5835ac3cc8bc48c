"""One event, and JSON Lines of them."""

import codecs
import contextlib
import math
from datetime import datetime
from typing import Annotated

import msgspec
import numpy as np

from galewatch.errors import InvalidInput

EXACT_BELOW = 2.0**53
"""A double holds every whole number that is smaller."""


class Event(msgspec.Struct, gc=False, forbid_unknown_fields=True, omit_defaults=True):
    ts: Annotated[float, msgspec.Meta(gt=-EXACT_BELOW, lt=EXACT_BELOW)]
    signal: str
    service: str | None = None
    host: str | None = None
    tenant: str | None = None
    value: int | float | None = None
    text: str | None = None
    labels: dict[str, str] | None = None


class _TypedByHand(Event, gc=False):
    ts: int | float | str  # type: ignore[assignment]


_usual = msgspec.json.Decoder(Event)
_by_hand = msgspec.json.Decoder(_TypedByHand)


def parse_lines(body: bytes) -> list[Event]:
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        events = _usual.decode_lines(body)
        if _is_one_a_line(body, len(events)):
            return events
    # Line by line is slower, but reads RFC 3339 times and blank lines, and can say which line is wrong.
    lines = body.removeprefix(codecs.BOM_UTF8).split(b"\n")
    return [_parse_line(number, line) for number, line in enumerate(lines, 1) if line.strip()]


def _is_one_a_line(body: bytes, objects: int) -> bool:
    """`decode_lines` takes any spacing. In valid JSON, a break between `}` and `{` is between two objects."""
    octets = np.frombuffer(body, np.uint8)
    breaks = (octets[:-1] == ord("\n")).nonzero()[0]
    if len(breaks) != objects - 1:
        return False
    ends = breaks - 1
    ends -= octets[ends] == ord("\r")
    around: bytes = octets.take(ends, mode="clip").tobytes() + octets[breaks + 1].tobytes()
    return around == b"}" * len(breaks) + b"{" * len(breaks)


def _parse_line(number: int, line: bytes) -> Event:
    try:
        event = _by_hand.decode(line)
        if isinstance(event.ts, str):
            event.ts = parse_time(event.ts)
        elif isinstance(event.ts, int) and abs(event.ts) >= EXACT_BELOW:
            raise InvalidInput("ts is Unix seconds, and this one is too large to be kept exactly")
    except (msgspec.DecodeError, UnicodeDecodeError, InvalidInput) as error:
        raise InvalidInput(f"line {number}: {error}") from None
    return event


def parse_time(text: str) -> float:
    """Unix seconds, or RFC 3339."""
    try:
        moment = msgspec.convert(text, datetime) if ":" in text else float(text)
    except ValueError:
        raise InvalidInput(f"the time {text!r} is neither Unix seconds nor RFC 3339") from None
    if isinstance(moment, datetime):
        if moment.tzinfo is None:
            raise InvalidInput(f"the time {text!r} has no offset: end it with Z, or one such as +01:00")
        return moment.timestamp()
    if not math.isfinite(moment):
        raise InvalidInput(f"the time {text!r} is not finite")
    return moment
