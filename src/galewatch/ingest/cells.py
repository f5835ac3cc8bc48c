"""Numbers and times as spreadsheets spell them. Where a spelling has two readings, the user must choose."""

import contextlib
import math
import re
from dataclasses import dataclass
from datetime import datetime, timedelta, tzinfo

from dateutil import parser, tz

from galewatch.errors import InvalidInput
from galewatch.evidence.event import FINER_THAN_SECONDS

NO_VALUE = frozenset({"", "-", "na", "n/a", "#n/a", "nan", "null", "none"})

_GROUP_SPACES = re.compile(r"(?<=\d)[ \u00a0\u202f'\u2019](?=\d{3}\b)")
_NUMBER = {
    decimal: re.compile(rf"[-+]?([1-9]\d{{0,2}}(\{group}\d{{3}})+|\d*)(\{decimal}\d*)?([eE][-+]?\d+)?")
    for decimal, group in (".,", ",.")
}
_HAS_DECIMAL_COMMA = re.compile(r"[^,]*,[^,.]*").fullmatch
_MAY_BE_THOUSANDS = re.compile(r"[-+\u2212]?[1-9]\d{0,2}\.\d{3}").fullmatch
_DIGITS_ONLY = re.compile(r"[-+]?[\d,.' \u00a0\u202f]+([eE][-+]?\d+)?")
_DOTTED_DATE = re.compile(r"\d{1,4}\.\d{1,2}\.\d{2}(\d{2})?\b(?!\.)")
_ISO = re.compile(r"[\dW-]{7,10}([Tt _]\d.*)?")
_FRACTION_OF_NO_SECOND = re.compile(r"[Tt _]\d\d?(:?\d\d)?[.,]\d+(?![.\d])\s*([A-Za-z]{0,4}|[-+][\d:]+)$")
"""13.45 is a quarter to two for people, and a fraction of an hour in ISO 8601. Parsers make seconds of it."""
_ENDS_IN_DASHED_TIME = re.compile(r"[^:]*[Tt _-]\d\d?(-\d\d?){1,2}([.,]\d+)?\s*[A-Za-z]*").fullmatch
"""12-15 is a quarter past twelve in a file's name. Parsers make an hour and an offset of it."""
_WESTMOST = timedelta(hours=-12)
_NAME_BEFORE_OFFSET = re.compile(
    r"\(?(?<![A-Z])([A-Z]{1,5})\s*([-+]\d\d?(?::?\d\d)?)(?![-/.\d])\)?(?:\s*\(.*\))?", re.IGNORECASE
)
"""As in 12:00 GMT+1. dateutil would read that as POSIX does, west of Greenwich."""
_YEAR_FIRST = re.compile(r"^\d{4}|\b\d{4}[-/.]\d\d?[-/.]\d")
_YEAR_MAY_BE_FIRST = re.compile(r"\b\d\d([-/. ])\d\d?\1\d\d?\b(?![:h])")
_SIX_DIGITS = re.compile(r"^((?:\d+:\S+ (?:[AaPp][Mm] )?)?)(\d\d)(\d\d)(\d\d)(?!\d)")
"""A date with no separators, perhaps after the time of day."""
_WORDS = parser.parserinfo()
_UNIX_SECONDS = (1e8, FINER_THAN_SECONDS[0])  # From 1973. Below are spreadsheet serial dates.
_UNLIKE_DATES = datetime(2000, 1, 1), datetime(2004, 3, 3, 1)


@dataclass(frozen=True)
class Spelling:
    """What the user has said about a file. `None` means that the file must leave no doubt."""

    decimal: str | None = None
    day_first: bool | None = None
    zone: tzinfo | None = None


class Values:
    """Reads one file's numbers. A decimal comma anywhere in it puts every 1.234 in doubt."""

    def __init__(self, decimal: str | None, *, point_is_usual: bool) -> None:
        self._decimal, self._point_is_usual = decimal, point_is_usual
        self._has_comma, self._doubtful = False, ""

    def read(self, text: str) -> float | None:
        number = read_number(text, self._decimal, point_is_usual=self._point_is_usual)
        self._has_comma |= _HAS_DECIMAL_COMMA(text) is not None
        self._doubtful = self._doubtful or text * bool(_MAY_BE_THOUSANDS(text))
        if self._has_comma and self._doubtful:
            read_number(self._doubtful, self._decimal, point_is_usual=False)
        return number


def read_number(text: str, decimal: str | None, *, point_is_usual: bool) -> float | None:
    """`point_is_usual` holds in a file split by commas, where 1.234 can hardly mean 1234."""
    if text.lower() in NO_VALUE:
        return None
    bare = _GROUP_SPACES.sub("", text).replace("\u2212", "-")
    readings = {mark: _as_number(bare, mark) for mark in decimal or ".,"}
    numbers = {number for number in readings.values() if number is not None}
    if len(numbers) == 1:
        return numbers.pop()
    if not numbers:
        raise InvalidInput(f"{text!r} is not a plain, finite number")
    if point_is_usual and "," not in bare:
        return readings["."]
    raise InvalidInput(
        f"{text!r} could be {readings['.']:g} or {readings[',']:g}: pass --decimal . or --decimal ,"
    )


def _as_number(text: str, decimal: str) -> float | None:
    if not _NUMBER[decimal].fullmatch(text):
        return None
    try:
        number = float(text.replace("," if decimal == "." else ".", "").replace(",", "."))
    except ValueError:
        return None
    return number if math.isfinite(number) else None


def read_time(text: str, spelling: Spelling) -> float:
    if not text:
        raise InvalidInput("the time is missing")
    if _DIGITS_ONLY.fullmatch(text) and not _DOTTED_DATE.match(text):
        return _unix_seconds(text, spelling)
    if _FRACTION_OF_NO_SECOND.search(text):
        raise InvalidInput(f"the time of day in {text!r} has two readings: write it with colons, as 13:45:30")
    moment = _iso_time(text) or _written_time(text, spelling.day_first)
    offset = moment.utcoffset() or timedelta()
    if offset < _WESTMOST or (offset < timedelta() and _ENDS_IN_DASHED_TIME(text)):
        raise InvalidInput(f"the end of {text!r} may be no offset: write one time with colons, as 13:45:30")
    if moment.tzinfo is None:
        if spelling.zone is None:
            raise InvalidInput(
                f"the time {text!r} has no offset: pass --timezone, such as UTC or Europe/Oslo"
            )
        moment = moment.replace(tzinfo=spelling.zone)
        if moment.utcoffset() != moment.replace(fold=1).utcoffset():
            raise InvalidInput(f"the time {text!r} falls in a change of the clocks: give it an offset")
    if (seconds := moment.timestamp()) >= _UNIX_SECONDS[1]:
        raise InvalidInput(f"the time {text!r} is too far in the future")
    return seconds


def _iso_time(text: str) -> datetime | None:
    """Python takes any character between the date and the time, so an offset could pass for a time."""
    with contextlib.suppress(ValueError):
        return datetime.fromisoformat(text) if _ISO.fullmatch(text) else None
    return None


def _unix_seconds(text: str, spelling: Spelling) -> float:
    if re.fullmatch(r"\d[.,]\d{0,8}[eE]\+?\d+", text):
        raise InvalidInput(
            f"the time {text!r} has been rounded: save the column as a number with all its digits"
        )
    seconds = read_number(text, spelling.decimal, point_is_usual=True)
    if seconds is None or not _UNIX_SECONDS[0] <= seconds < _UNIX_SECONDS[1]:
        raise InvalidInput(f"the time {text!r} is not in Unix seconds: use those, or a date and time")
    return seconds


def _written_time(text: str, day_first: bool | None) -> datetime:
    """Parse with each order of day and month, and with unlike defaults, which shows up any missing part."""
    plain = _NAME_BEFORE_OFFSET.sub(_offset_alone, text.replace("\u2212", "-"))
    plain = _SIX_DIGITS.sub(r"\1\2/\3/\4", plain)
    if _YEAR_FIRST.search(plain):
        orders = ["month"]
    elif day_first is None:
        orders = ["month", "day", *["year"] * bool(_YEAR_MAY_BE_FIRST.search(plain))]
    else:
        orders = ["day" if day_first else "month"]
    try:
        by_order = [
            {
                parser.parse(
                    plain, default=default, dayfirst=one == "day", yearfirst=one == "year", tzinfos=_zone
                )
                for default in _UNLIKE_DATES
            }
            for one in orders
        ]
    except (ValueError, OverflowError):
        raise InvalidInput(f"{text!r} is neither Unix seconds nor a date and time") from None
    if day_first is False and (found := _YEAR_MAY_BE_FIRST.search(plain)) and int(found[0][:2]) > 12:
        raise InvalidInput(f"the date in {text!r} does not begin with a month: write its year in full")
    if len(by_order[0]) > 1:
        raise InvalidInput(f"the time {text!r} needs a year, month, day and time of day")
    if any(reading != by_order[0] for reading in by_order):
        advice = "pass --day-first or --month-first" + ", or write the year in full" * ("year" in orders)
        raise InvalidInput(f"the date in {text!r} has two readings: {advice}")
    return by_order[0].pop()


def _offset_alone(found: re.Match[str]) -> str:
    name, offset = found.groups()
    if name.upper() in ("UTC", "GMT", "UT", "Z"):
        return f" {offset} "
    if (
        _WORDS.month(name)
        or _WORDS.ampm(name) is not None
        or _WORDS.jump(name)
        or _WORDS.hms(name) is not None
    ):
        return found[0]
    raise _unclear_zone(name + offset)


def _unclear_zone(name: str) -> InvalidInput:
    return InvalidInput(f"the zone {name!r} could be one of several: give an offset, such as +01:00")


def _zone(name: str | None, offset_s: int | None) -> tzinfo | None:
    if offset_s is None and name:
        raise _unclear_zone(name)
    return None if offset_s is None else tz.tzoffset(None, offset_s)
