"""The `match` setting, which says which series are a site's own where several clusters share a store."""

from collections.abc import Mapping
from functools import lru_cache
from types import MappingProxyType

import msgspec

from galewatch.errors import InvalidInput
from galewatch.evidence.clusters import CLUSTER_LABELS, OWN, cluster_of, mark_of
from galewatch.matchers import as_typed, canonical, compiled

SETTING = "match"
MATCHERS_MAX = 8

Match = tuple[str, ...]
"""Matchers that must all hold. With none, every series is the site's own."""
Matches = Mapping[str, Match]
"""By site."""
NO_MATCHES: Matches = MappingProxyType({})


def checked(text: str) -> str:
    """Takes one matcher or a JSON list of them, as a person typed it, and returns the text to log."""
    try:
        texts = msgspec.json.decode(text, type=list[str]) if text.lstrip().startswith("[") else [text]
    except msgspec.DecodeError as error:
        raise InvalidInput(
            f"the match must be a matcher such as cluster=prod, or a JSON list: {error}"
        ) from None
    if not 0 < len(texts) <= MATCHERS_MAX:
        raise InvalidInput(f"the match must have 1 to {MATCHERS_MAX} matchers. To have none, unset it")
    matchers = as_typed(texts, SETTING)
    if any(matcher.label == "__name__" for matcher in matchers.each):
        raise InvalidInput("the match chooses a cluster's series, so it cannot name a metric")
    return msgspec.json.encode(canonical(matchers)).decode()


@lru_cache(maxsize=16)
def parsed(setting: str | None) -> Match:
    return msgspec.json.decode(setting, type=Match) if setting else ()


def names_cluster(match: Match) -> bool:
    return any(matcher.label in CLUSTER_LABELS for matcher in compiled(match).each)


def is_foreign(match: Match, labels: Mapping[str, str]) -> bool:
    """Whether a pushed series says that it is another site's. One that lacks a matcher's label does not.

    A matcher on a cluster's label holds for all spellings of that label.
    """
    for matcher in compiled(match).each:
        value = cluster_of(labels) if matcher.label in CLUSTER_LABELS else labels.get(matcher.label)
        if value and not matcher.match({matcher.label: value}):
            return True
    return False


def fits(match: Match, labels: Mapping[str, str]) -> bool:
    """Whether a series names the site that has this match. One with none of the match's labels does not."""
    has_label = False
    for matcher in compiled(match).each:
        value = cluster_of(labels) if matcher.label in CLUSTER_LABELS else labels.get(matcher.label, "")
        if not matcher.match({matcher.label: value}):
            return False
        has_label |= bool(value)
    return has_label


def mark_under(match: Match, cluster: str) -> int:
    """Returns the mark of a series that fits the match, or 0 if it names no cluster."""
    return mark_of(cluster) | OWN * names_cluster(match) if cluster else 0
