"""Which of a series' labels its scraper added, going by the `up` series that a gateway has heard.

A target's `up` has exactly the labels that its scraper adds. But `job` and `instance` do not identify one
`up`: two clusters may each scrape an `exporter:8080`, and a reload gives one target new labels. So each `up`
is kept by all its labels, with when it was heard, and tells only of the series that have those labels too.
"""

import math
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

import msgspec

from galewatch.evidence.frames.targets import job_and_address
from galewatch.policy.label_names import spelt
from galewatch.policy.schema import Labels

UPS_MAX = 500_000
LABEL_LISTS_MAX = 64
"""For one `job` and `instance`. Past this many lists of labels' names, none of its `up` series tells."""
VERSIONS_MAX = 16
"""Of the `up` series that differ only in labels that a series may replace, the newest are kept."""
LAPSES_AFTER_S = 600.0
"""A scraper that restarts sends no stale markers. So an `up` that has been silent for this long gives way."""

Names = tuple[str, ...]


class _Up(msgspec.Struct, gc=False):
    names: Names
    values: int
    """A hash of its labels' values."""
    since: float
    last: float
    has_ended: bool = False
    """Its last sample was a stale marker."""

    def outranks(self, other: "_Up", ts: float) -> bool:
        """A series that has the labels of both is of the one with more, unless the other has succeeded it."""
        return set(self.names) > set(other.names) and self.last >= min(ts, other.since)


class TargetVerdict(NamedTuple):
    is_added: bool | None
    """None if no `up` tells, or two disagree."""
    lasts: bool
    """It holds for the series' other samples too, until `hear` says otherwise."""


class ScrapeTargets:
    def __init__(self, names: Labels) -> None:
        subjects = spelt([*names.tenant, *names.host, *names.node])
        of_workload = *names.namespace, *names.pod, *names.service, "container", "endpoint"
        self._replaceable = frozenset([*names.replica, *of_workload]).difference(subjects)
        """An exporter's own take their place under `honor_labels`, and relabelling often drops them."""
        self._lists: dict[int, tuple[Names, ...]] = {}
        """For each target: the names of its `up` series' other labels, which tell its scrapers apart."""
        self._ups: dict[int, tuple[_Up, ...]] = {}
        """By a hash of the target and of those labels."""
        self._first_seen: dict[int, float] = {}
        """By a hash of an `up` and of a label that it lacks: the time of the first sample with that label."""
        self._relied_on = set[int]()
        """The targets whose `up`, or the lack of it, has been consulted."""

    def hear(self, labels: Mapping[str, str], ts: float, has_ended: bool) -> bool:
        """Takes a sample of `up`. Returns whether all verdicts so far must be asked for again."""
        if not (target := target_of(labels)):
            return False
        names, telling = _lists_of(tuple(labels), self._replaceable)
        key, values = hash((target, telling, _hash_of(labels, telling))), _hash_of(labels, names)
        for up in self._ups.get(key, ()):
            if (up.names, up.values) == (names, values):
                if ts < up.last:
                    return False
                if not has_ended and (up.has_ended or ts > up.last + LAPSES_AFTER_S):
                    up.since = ts
                has_changed, up.last, up.has_ended = up.has_ended != has_ended, ts, has_ended
                return has_changed and self._was_relied_on(target)
        if is_full := len(self._ups) >= UPS_MAX:
            self._ups, self._lists = {}, {}
        if telling not in (lists := self._lists.get(target, ())) and len(lists) <= LABEL_LISTS_MAX:
            self._lists[target] = *lists, telling
        self._ups[key] = *self._ups.get(key, ())[1 - VERSIONS_MAX :], _Up(names, values, ts, ts, has_ended)
        return self._was_relied_on(target) or is_full

    def _was_relied_on(self, target: int) -> bool:
        if was := target in self._relied_on or len(self._relied_on) >= UPS_MAX:
            self._relied_on.clear()
        return was

    def judge(self, key: str, labels: Mapping[str, str], ts: float | None) -> TargetVerdict:
        """Of one label of a series, at a sample's time. None is the time of its target's latest scrape."""
        if not (target := target_of(labels)):
            return TargetVerdict(None, True)
        if len(self._relied_on) < UPS_MAX:
            self._relied_on.add(target)
        fitting = self._fitting(target, labels)
        at = max((up.last for up in fitting), default=math.inf) if ts is None else ts
        ups = [up for up in fitting if at <= up.last or not up.has_ended]
        ups = [up for up in ups if at <= up.last + LAPSES_AFTER_S] or ups
        ups = [up for up in ups if up.values == _hash_of(labels, up.names)] or ups
        answers = {key in up.names for up in ups if not any(other.outranks(up, at) for other in ups)}
        lasts = len({key in up.names for up in fitting}) < 2 and bool(answers or not fitting)
        if answers == {False} and ts is not None:
            if not any(self._goes_on_without(up, key, labels[key], ts) for up in ups):
                return TargetVerdict(None, False)
        elif True in answers:
            for up in fitting:
                self._first_seen.pop(hash((up.values, key, labels[key])), None)
        return TargetVerdict(answers.pop() if len(answers) == 1 else None, lasts)

    def _goes_on_without(self, up: _Up, key: str, value: str, ts: float) -> bool:
        """A label that appears after earlier scrapes may be from a reload whose `up` is still on its way.
        So it is the series' own only once the old `up` has been heard again."""
        if len(self._first_seen) >= UPS_MAX:
            self._first_seen.clear()
        first = self._first_seen.setdefault(hash((up.values, key, value)), ts)
        return up.last >= first or up.last == up.since

    def _fitting(self, target: int, labels: Mapping[str, str]) -> list[_Up]:
        """Those that may be the series' own."""
        if len(lists := self._lists.get(target, ())) > LABEL_LISTS_MAX:
            return []
        return [up for its in lists for up in self._ups.get(hash((target, its, _hash_of(labels, its))), ())]


def target_of(labels: Mapping[str, str]) -> int:
    """A hash of its job and address, or 0 if it lacks either."""
    return hash(names) if (names := job_and_address(labels)) else 0


def _hash_of(labels: Mapping[str, str], names: Names) -> int:
    return hash(tuple(map(labels.get, names)))


@lru_cache(1024)
def _lists_of(names: Names, replaceable: frozenset[str]) -> tuple[Names, Names]:
    """All, and those that are not replaceable. A job's targets have the same, and share one copy."""
    return tuple(sorted(names)), tuple(sorted(set(names) - replaceable))
