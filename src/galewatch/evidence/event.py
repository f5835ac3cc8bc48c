"""One event, and JSON Lines of them."""

import codecs
import math
from datetime import datetime

import msgspec

from galewatch.errors import InvalidInput


class Event(msgspec.Struct, gc=False, forbid_unknown_fields=True, omit_defaults=True):
    ts: float
    signal: str
    service: str | None = None
    host: str | None = None
    tenant: str | None = None
    value: int | float | None = None
    text: str | None = None
    labels: dict[str, str] | None = None


class _TypedByHand(Event, gc=False):
    ts: float | str  # type: ignore[assignment]


_usual = msgspec.json.Decoder(Event)
_by_hand = msgspec.json.Decoder(_TypedByHand)


def parse_lines(body: bytes) -> list[Event]:
    try:
        return _usual.decode_lines(body)
    except (msgspec.DecodeError, UnicodeDecodeError):
        # Line by line is slower, but reads RFC 3339 times and can say which line is wrong.
        lines = body.removeprefix(codecs.BOM_UTF8).split(b"\n")
        return [_parse_line(number, line) for number, line in enumerate(lines, 1) if line.strip()]


def _parse_line(number: int, line: bytes) -> Event:
    try:
        event = _by_hand.decode(line)
        if isinstance(event.ts, str):
            event.ts = parse_time(event.ts)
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
