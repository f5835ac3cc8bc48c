"""Which clusters each subject's series have come from.

A name such as `shop/db-0` or `node-1` is unique only within its cluster. So a gateway gives each row a
*mark*, which is a hash of its cluster's name, and the fold keeps each series' marks until its subject leaves.
A subject with the marks of two clusters is *contested*. The `match` setting settles that: gateways then leave
out other clusters' series, and add `OWN` to the marks of the rest.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import xxhash

from galewatch.evidence.conditions.conditions import State
from galewatch.evidence.conditions.labels import variants_of
from galewatch.evidence.frames.provenance import marks_in
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.readings import Readings
from galewatch.policy.catalog import STRAY, lengthened
from galewatch.policy.world import Need

CLUSTER_LABELS = "cluster", "k8s.cluster.name", "k8s_cluster_name"
OWN = 1 << 15
"""The `match` setting names the row's cluster. Alone, it marks a query's element with no such label."""
MIXED = OWN - 1
"""The mark of a query's element that rests on the series of several clusters."""
HIDDEN_CLUSTER = "galewatch_cluster"
"""The label that names the cluster behind a query's element, if the query itself drops that name."""
THE_MATCHED, SEVERAL = "(matched)", "(several)"
"""That label's values for series that the `match` setting chose, and for those of several clusters."""
BECAUSE = "its series come from two clusters, and one of them may be another's: see the page `two_clusters`"

Marks = tuple[int, ...]
"""The marks of one series, in order."""

DOUBTS_MAX = 20


class Doubt(NamedTuple):
    """A target with a series that is in doubt. Those that are firing sort first."""

    is_quiet: bool
    target: str


def first_doubts(doubts: Iterable[Doubt]) -> list[Doubt]:
    return sorted(set(doubts))[:DOUBTS_MAX]


def cluster_of(labels: Mapping[str, str]) -> str:
    """Returns the name of a series' cluster, or "" if it names none."""
    return next(filter(None, map(labels.get, CLUSTER_LABELS)), "")


def cluster_behind(labels: Mapping[str, str]) -> str:
    """Like `cluster_of`, but it also knows the cluster that a query has hidden."""
    return cluster_of(labels) or labels.get(HIDDEN_CLUSTER, "")


def mark_of(cluster: str) -> int:
    if cluster in (THE_MATCHED, SEVERAL):
        return OWN if cluster == THE_MATCHED else MIXED
    return xxhash.xxh32_intdigest(cluster.encode(errors="replace")) % (MIXED - 1) + 1


@lru_cache(maxsize=4096)
def _with_mark(marks: Marks, mark: int) -> Marks:
    """The cache lets the many series that have the same marks share one tuple."""
    return tuple(sorted({*marks, mark}))


class Clusters:
    def __init__(self, observations: Readings) -> None:
        self._observations = observations
        self.marks: dict[int, Marks] = {}
        """By series. This is all that is stored."""
        self._contested: set[int] | None = None
        self._latest = np.zeros(0, np.uint16)
        """Each series' latest mark, by which most rows are known at once to bring nothing new."""

    def hear(self, samples: Samples, rows: slice) -> dict[int, list[int]]:
        """Keeps these rows' marks. Returns each row that is news of a contested subject, with its series."""
        news: dict[int, list[int]] = {}
        if samples.kinships is None or not (marks := marks_in(samples.kinships[rows])).any():
            return news
        world, numbers = self._observations.world, samples.series[rows]
        self._latest = lengthened(self._latest, world.catalog.size, 0)
        may_be_new = np.flatnonzero((marks != 0) & (marks != self._latest[numbers]) & world.present[numbers])
        numbers, marks = numbers[may_be_new], marks[may_be_new]
        self._latest[numbers] = marks
        for row, series, mark in zip(may_be_new.tolist(), numbers.tolist(), marks.tolist(), strict=True):
            if mark not in (known := self.marks.get(series, ())):
                self.marks[series] = _with_mark(known, mark)
                if self._is_contested(siblings := self._series_of_subject(series)):
                    self.contested.update(siblings)
                    news[rows.start + row] = self._without_facts(siblings)
        return news

    def forget(self, series: Iterable[int]) -> None:
        for number in series if self.marks else ():
            if self._contested:
                self._contested.discard(number)
            if self.marks.pop(number, None) and number < len(self._latest):
                self._latest[number] = 0

    def review(self) -> None:
        """Drops what was worked out from `marks`, after those have been restored or signals have changed."""
        self._contested, self._latest = None, np.zeros(0, np.uint16)

    @property
    def contested(self) -> set[int]:
        """The series of contested subjects. They are found when first asked for, and not at each restore."""
        if self._contested is None:
            self._contested = found = set()
            has_two = _are_of_two_clusters(set[int]().union(*set(self.marks.values())))
            for series in self.marks if has_two else ():
                if series not in found and self._is_contested(siblings := self._series_of_subject(series)):
                    found.update(siblings)
        return self._contested

    def is_in_doubt(self, series: int) -> bool:
        """Whether a series may speak of another cluster's subject.

        A contested subject's does until the site's own cluster has reported on it. After that, a variant that
        another cluster sent earlier may still be firing.
        """
        if series not in self.contested:
            return False
        own = {mark for mark in self._marks_of(self._series_of_subject(series)) if mark & OWN}
        return not own or any(
            mark_of(cluster) | OWN not in own if cluster else not self._is_vouched_for(series)
            for cluster in self._firing_clusters(series)
        )

    def _is_vouched_for(self, series: int) -> bool:
        """Whether a series has named no cluster, or has been heard under a `match` that names one."""
        return max(self.marks.get(series, (OWN,))) >= OWN

    def bear_on(self, need: Need) -> bool:
        """Whether the need reads a series that is in doubt, or rests on another cluster's good health."""
        if not self.contested:
            return False
        world, policy = self._observations.world, self._observations.world.policy
        action = policy.actions[need.kind]
        must_be_clear = {
            policy.conditions[name].signal
            for premise in action.when
            if premise.state == "clear"
            for name in policy.members(premise.condition)
        }
        return any(
            self.is_in_doubt(series) or (signal in must_be_clear and not self._is_vouched_for(series))
            for signal in world.signals_of(need.kind)
            for series in world.series_about(signal, action.target, need.target)
            if series in self.contested
        )

    def targets_in_doubt(self, owns: Callable[[Need], bool]) -> list[Doubt]:
        """Returns the first few, among those whose needs the caller `owns`."""
        observations, doubts = self._observations, set[Doubt]()
        for series in filter(self.is_in_doubt, self.contested):
            is_quiet = not any(True for _ in self._firing_clusters(series))
            doubts.update(
                Doubt(is_quiet, need.target)
                for need in observations.world.needs_reading(series)
                if owns(need)
            )
        return first_doubts(doubts)

    def _firing_clusters(self, series: int) -> Iterator[str]:
        observations = self._observations
        for table in observations.tables.of_series(series).values():
            for variant in variants_of(
                observations.labels.get(series, ()),
                table,
                observations.tables.slots.item(series),
                observations.time,
            ):
                if variant.reading.state is State.FIRING:
                    yield cluster_behind(variant.labels or {})

    def _series_of_subject(self, series: int) -> list[int]:
        world = self._observations.world
        signals, slot = world.policy.signals, world.subject_of(series)
        of = signals[world.signal_of(series) or ""].of
        found = (world.series[name].item(slot) for name, signal in signals.items() if signal.of == of)
        return [number for number in found if number != STRAY]

    def _without_facts(self, series: list[int]) -> list[int]:
        """Every shard keeps a host's facts, and must keep the same, though only one sees its samples."""
        world = self._observations.world
        return [n for n in series if world.policy.signals[world.signal_of(n) or ""].role != "fact"]

    def _marks_of(self, series: list[int]) -> set[int]:
        return {mark for number in series for mark in self.marks.get(number, ())}

    def _is_contested(self, series: list[int]) -> bool:
        return _are_of_two_clusters(self._marks_of(series))


def _are_of_two_clusters(marks: set[int]) -> bool:
    clusters = {mark & ~OWN for mark in marks} - {0}
    return MIXED in clusters or (len(clusters) > 1 and min(marks) < OWN)
