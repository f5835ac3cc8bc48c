"""The notation for a series' values that `promtool test rules` has, such as `1+1x3 _x2 stale`."""

import enum
import re

from galewatch.errors import InvalidInput

VALUES_MAX = 1_000_000
_NUMBER = r"(?:(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:e[+-]?[0-9]+)?|inf|nan)"
_RUN = re.compile(rf"(?P<first>[+-]?{_NUMBER})(?:(?P<step>[+-]{_NUMBER})?x(?P<more>[0-9]+))?", re.IGNORECASE)
_GAP = re.compile(r"_(?:x(?P<count>[0-9]+))?")


class NoValue(enum.Enum):
    MISSING = "_"
    STALE = "stale"


Value = float | str | NoValue


def expand(notation: str, *, are_texts: bool = False) -> list[Value]:
    """Returns one value for each interval. With `are_texts`, any word but a gap is a text, such as `v2`."""
    values: list[Value] = []
    for word in notation.split():
        if gap := _GAP.fullmatch(word):
            values += [NoValue.MISSING] * _within_limit(gap["count"] or "1", values)
        elif are_texts:
            values.append(word)
        elif word == NoValue.STALE.value:
            values.append(NoValue.STALE)
        elif run := _RUN.fullmatch(word):
            values.append(value := float(run["first"]))
            step = float(run["step"] or 0)
            values += [value := value + step for _ in range(_within_limit(run["more"] or "0", values))]
        else:
            raise InvalidInput(f"values: {word!r} is not like `0.5`, `0.5x9`, `1+2x9`, `_`, `_x9` or `stale`")
    if all(value is NoValue.MISSING for value in values):
        raise InvalidInput("values: it has none")
    return values


def _within_limit(digits: str, values: list[Value]) -> int:
    if len(digits) > 20 or len(values) + int(digits) > VALUES_MAX:
        raise InvalidInput(f"values: a series may have {VALUES_MAX:,} at most")
    return int(digits)
