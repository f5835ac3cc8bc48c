"""The `match` setting, which says which series are a site's own where several clusters share a store."""

from collections.abc import Mapping
from functools import lru_cache
from types import MappingProxyType

import msgspec

from galewatch.errors import InvalidInput
from galewatch.evidence.clusters import CLUSTER_LABELS, MIXED, OWN, cluster_behind, mark_of
from galewatch.matchers import as_typed, canonical, compiled

SETTING = "match"
MATCHERS_MAX = 8

Match = tuple[str, ...]
"""Matchers that must all hold. With none, every series is the site's own."""
Matches = Mapping[str, Match]
"""By site."""
NO_MATCHES: Matches = MappingProxyType({})

BARE_LABEL, _DOTTED, _UNDERSCORED = CLUSTER_LABELS
_STAND_INS = {BARE_LABEL: (_DOTTED, _UNDERSCORED), _DOTTED: (_UNDERSCORED,), _UNDERSCORED: (_DOTTED,)}
"""The labels that are read if a series lacks the one that a match names. `cluster` stands in for no other,
since many exporters give that name to a cluster of their own, such as a database's."""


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


def value_of(label: str, labels: Mapping[str, str]) -> str:
    """Returns what a series says for a label that a match names, or "" if it says nothing."""
    return labels.get(label) or next(filter(None, map(labels.get, _STAND_INS.get(label, ()))), "")


def is_foreign(match: Match, labels: Mapping[str, str]) -> bool:
    """Whether a series says that it is another site's. One that lacks a matcher's label does not."""
    for matcher in compiled(match).each:
        if (value := value_of(matcher.label, labels)) and not matcher.match({matcher.label: value}):
            return True
    return False


def holds(match: Match, labels: Mapping[str, str]) -> bool:
    """Whether every matcher holds, as in a query, where a missing label is empty."""
    return all(one.match({one.label: value_of(one.label, labels)}) for one in compiled(match).each)


def fits(match: Match, labels: Mapping[str, str]) -> bool:
    """Whether a series names the site that has this match. One with none of the match's labels does not."""
    return holds(match, labels) and any(value_of(matcher.label, labels) for matcher in compiled(match).each)


def mark_under(match: Match, labels: Mapping[str, str], is_queried: bool = False) -> int:
    """Returns the mark of a series that is not foreign to the match, or 0 if it names no cluster.

    A pushed series may lack the match's label, and have a `cluster` that the match would refuse. That may be
    its exporter's own or another site's, so it is marked as being in doubt.
    """
    if not (cluster := cluster_behind(labels)):
        return 0
    naming = [matcher for matcher in compiled(match).each if matcher.label in CLUSTER_LABELS]
    is_vouched_for = is_queried or all(
        matcher.match({matcher.label: value_of(matcher.label, labels)})
        or matcher.match({matcher.label: cluster})
        for matcher in naming
    )
    return mark_of(cluster) | OWN * bool(naming) if is_vouched_for else MIXED
