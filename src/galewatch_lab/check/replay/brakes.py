"""Whether each brake may block, and whether it surely does. Health is counted at the ends of rounds."""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from galewatch_lab.check.evidence.evidence import Evidence
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.policy import Brake, covers, pool_of
from galewatch_lab.check.replay.rules import Conflict

RACK_HOSTS_MIN = 5
"""A rack with fewer is never braked."""

_Counts = tuple[int, int, int]
"""How many series there are, how many of those may be healthy, and how many surely are."""


@dataclass
class _Gauge:
    """A brake as it stands in one pool."""

    rule: Brake
    totals: NDArray[np.int64] = field(default_factory=lambda: np.zeros(3, np.int64))
    is_low: bool = False
    may_be_low: bool = True
    holds_until: float = -math.inf
    """Having come on, it surely blocks until this time."""
    may_hold_to: int = 0
    """The position from which it surely does not."""

    @property
    def is_too_small(self) -> bool:
        return self.rule.per == "rack" and bool(self.totals[0] < RACK_HOSTS_MIN)


class Brakes:
    def __init__(self, evidence: Evidence, noticed_by: Callable[[float, float], int]) -> None:
        """`noticed_by` gives the position by which a timer between two times has surely run out."""
        self._evidence, self._noticed_by = evidence, noticed_by
        self.rules: dict[str, Brake] = {}
        self._gauges: dict[tuple[str, str | None], _Gauge] = {}
        """By rule and pool."""
        self._counted: dict[tuple[str, Subject], tuple[_Gauge, _Counts]] = {}
        self._stale: set[Subject] = set()
        self.begin()

    def begin(self) -> None:
        """Under each new policy."""
        fleet, policy = self._evidence.epoch
        self.rules = {name: rule for name, rule in policy.rules.items() if isinstance(rule, Brake)}
        self._gauges, self._counted = {}, {}
        self.touch(subject for of in fleet.ids for subject in fleet.subjects(of))

    def touch(self, subjects: Iterable[Subject]) -> None:
        """Their health, their labels or their presence may have changed."""
        if self.rules:
            self._stale.update(subjects)

    def count(self, position: int, time: float) -> list[int]:
        """Returns the positions at which what the brakes allow may change."""
        stale, self._stale, changes = self._stale, set(), []
        for name in self.rules:
            for subject in stale:
                self._count(name, subject)
        for gauge in self._gauges.values():
            total, most, least = gauge.totals.tolist()
            needed, lifts = Fraction(str(gauge.rule.min_healthy)) * total, time + gauge.rule.lifts_after_s
            was = gauge.is_low, gauge.may_be_low
            gauge.is_low, gauge.may_be_low = most < needed, least < needed or not total
            if not total:  # It blocks, but is a new brake once it has subjects again.
                gauge.holds_until = -math.inf
            if gauge.is_too_small:
                gauge.is_low, gauge.may_be_low, gauge.holds_until = False, False, -math.inf
            if gauge.is_low and (time < gauge.holds_until or not was[1]):
                gauge.holds_until = lifts
            if was[1] and not gauge.may_be_low:
                gauge.may_hold_to = self._noticed_by(time, lifts)
                changes.append(gauge.may_hold_to)
            if was != (gauge.is_low, gauge.may_be_low):
                changes.append(position)
        return changes

    def _count(self, name: str, subject: Subject) -> None:
        """Moves what a subject counts as to the gauge where it now belongs."""
        if before := self._counted.pop((name, subject), None):
            before[0].totals -= before[1]
        counts = self._health(self.rules[name], subject)
        if counts[0]:
            gauge = self._gauges.setdefault(self._key(name, subject), _Gauge(self.rules[name]))
            gauge.totals += counts
            self._counted[name, subject] = gauge, counts

    def _key(self, name: str, subject: Subject) -> tuple[str, str | None]:
        return name, pool_of(self.rules[name].per, self._evidence.epoch.fleet.labels_of(subject))

    def _health(self, rule: Brake, subject: Subject) -> _Counts:
        epoch = self._evidence.epoch
        if not (epoch.fleet.knows(subject) and epoch.selects(rule.select, subject)):
            return 0, 0, 0
        folds = self._evidence.own_folds(rule.condition, subject)
        return (
            len(folds),
            sum(f.is_healthy(surely=False) for f in folds),
            sum(f.is_healthy(surely=True) for f in folds),
        )

    def blocked(self, name: str, subject: Subject, time: float) -> None:
        """Notes that a decision about this subject names this rule."""
        if name in self.rules and (gauge := self._gauges.get(self._key(name, subject))) and gauge.is_low:
            gauge.holds_until = time + gauge.rule.lifts_after_s

    def conflicts(self, kind: str, subject: Subject, position: int, time: float) -> Iterator[Conflict]:
        for name in self.rules:
            gauge = self._gauges.get(self._key(name, subject)) or _Gauge(self.rules[name])
            if gauge.is_too_small:
                continue
            is_sure = gauge.is_low or time < gauge.holds_until or not gauge.totals[0]
            if covers(gauge.rule, kind) and (is_sure or gauge.may_be_low or position < gauge.may_hold_to):
                why = f"at most {gauge.totals[1]} of {gauge.totals[0]} are healthy, or too few were lately"
                yield Conflict(name, gauge.rule, why, is_sure)
