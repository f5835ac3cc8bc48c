"""One event, and JSON Lines of them."""

import codecs
import contextlib
import math
from collections.abc import Iterator
from datetime import datetime
from itertools import chain
from typing import Annotated

import msgspec

from galewatch_compat.release_0_5_0.errors import InvalidInput
from galewatch_compat.release_0_5_0.native.events import count_lines

EXACT_BELOW = 2.0**53
"""A double holds every whole number that is smaller."""
FINER_THAN_SECONDS = 1e11, 1e19
"""Such a time is in milliseconds or a smaller unit. As seconds, it would make an old sample look new."""
PIECE_BYTES = 64 << 10
"""So many bytes of lines decode to about 250 kB of objects, which a core's own cache holds."""


class Event(msgspec.Struct, gc=False, forbid_unknown_fields=True, omit_defaults=True):
    ts: Annotated[float, msgspec.Meta(gt=-EXACT_BELOW, lt=FINER_THAN_SECONDS[0])]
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
    return list(chain.from_iterable(parse_pieces(body)))


def parse_pieces(body: bytes) -> Iterator[list[Event]]:
    """The body's events, some hundreds of lines at a time."""
    start = len(codecs.BOM_UTF8) if body.startswith(codecs.BOM_UTF8) else 0
    while start < len(body):
        stop = body.find(b"\n", start + PIECE_BYTES) + 1 or len(body)
        yield _parse_piece(body, start, stop)
        start = stop


def _parse_piece(body: bytes, start: int, stop: int) -> list[Event]:
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        events = _usual.decode_lines(memoryview(body)[start:stop])
        # `decode_lines` takes any spacing. In valid JSON, a break between `}` and `{` is between two objects.
        if count_lines(body, start, stop) == len(events):
            return events
    # Line by line is slower, but reads RFC 3339 times and blank lines, and can say which line is wrong.
    events = []
    for number, line in enumerate(body[start:stop].split(b"\n"), 1):
        try:
            if line.strip():
                events.append(_parse_line(line))
        except (msgspec.DecodeError, UnicodeDecodeError, InvalidInput) as error:
            before = body.count(b"\n", 0, start)
            raise InvalidInput(f"line {before + number}: {error}") from None
    return events


def _parse_line(line: bytes) -> Event:
    event = _by_hand.decode(line)
    if isinstance(event.ts, str):
        event.ts = parse_time(event.ts)
    if FINER_THAN_SECONDS[0] <= event.ts < FINER_THAN_SECONDS[1]:
        raise InvalidInput(f"ts is Unix seconds, and {event.ts} looks like milliseconds or a smaller unit")
    if isinstance(event.ts, int) and abs(event.ts) >= EXACT_BELOW:
        raise InvalidInput("ts is Unix seconds, and this one is too large to be kept exactly")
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
