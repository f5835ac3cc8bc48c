"""The matchers of a policy's `where` and `select`."""

import re
from collections.abc import Iterable, Mapping
from functools import cache

import re2  # type: ignore[import-untyped]

from galewatch.errors import InvalidInput


def matches(matchers: Iterable[str], labels: Mapping[str, str]) -> bool:
    """Whether all of them hold. A missing label is the empty string."""
    for label, operator, wanted in map(_parts, matchers):
        value = labels.get(label, "")
        fits = _compiled(wanted).fullmatch(value) is not None if "~" in operator else value == wanted
        if fits == ("!" in operator):
            return False
    return True


def label_of(matcher: str) -> str:
    return _parts(matcher)[0]


def equality_of(matcher: str) -> tuple[str, str] | None:
    """The label and the one value that it allows, if it is an `=`."""
    label, operator, value = _parts(matcher)
    return (label, value) if operator == "=" else None


_compiled = cache(re2.compile)


@cache
def _parts(matcher: str) -> tuple[str, str, str]:
    if not (found := re.fullmatch(r"""(.+?)(=~|!~|!=|=)(["'`]?)(.*)\3""", matcher, re.DOTALL)):
        raise InvalidInput(f"{matcher!r} is no matcher")
    return found[1], found[2], found[4]
