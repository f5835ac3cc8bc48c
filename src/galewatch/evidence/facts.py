"""Facts, such as a host's `burn_in`: the statement with the latest `ts` holds, however long ago it was.

Labels tell a subject's facts of one signal apart, as they do its samples. So a series has a `Fact` for each
variant, and a look-alike holds while any of them says so.
"""

import math
from collections.abc import Container, Sequence

import msgspec
from msgspec.structs import replace

from galewatch.evidence.variants import ENDED, MARKS, Origin, is_unlabelled, origin_of

VARIANTS_MAX = 64
STATEMENTS_MAX = 8
"""The earlier ones are kept to tell repeats, and so that a retraction can bring one back."""

_ANY_LABELS, _OVERFLOW = -1, -2

Positions = tuple[int, int]
"""The first and the last of some statements that are no longer kept."""


class Statement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    ts: float
    """No later than the log time at which it came."""
    position: int
    sent_ts: float
    value: float
    echoes: Positions | None = None
    """Those that followed it with the same value."""


class Fact(msgspec.Struct, frozen=True, array_like=True, gc=False):
    statements: tuple[Statement, ...] = ()
    """In order of `ts`."""
    forgotten: Positions | None = None
    """Those before all of these."""
    labels: int = _ANY_LABELS
    """The hash of its labels. One from a release that kept none goes to the next variant to speak."""
    family: int = 0
    has_ended: bool = False
    """It still holds, but the same exporter at another address may take its place."""

    @property
    def value(self) -> float | None:
        return self.statements[-1].value if self.statements else None

    @property
    def in_doubt(self) -> bool:
        """Whether all that is kept has been retracted, and something had been said before."""
        return not self.statements and self.forgotten is not None

    def stated(self, new: Statement) -> "Fact":
        kept = sorted((*self.statements, new), key=lambda one: (one.ts, one.position))
        if self.forgotten and self.statements and kept[0] is new:
            return replace(self, forgotten=_spanning(self.forgotten, [new]))
        if len(kept) <= STATEMENTS_MAX:
            return replace(self, statements=tuple(kept))
        # A fact that is scraped repeats itself, and that should not push out its earlier values.
        for at in range(1, len(kept) - 1):
            if kept[at - 1].value == kept[at].value == kept[at + 1].value:
                kept[at - 1] = replace(kept[at - 1], echoes=_spanning(kept[at - 1].echoes, [kept.pop(at)]))
                return replace(self, statements=tuple(kept))
        return replace(self, statements=tuple(kept[1:]), forgotten=_spanning(self.forgotten, kept[:1]))

    def without(self, first: int, last: int) -> "Fact":
        """After the retraction of whatever was stated from `first` to `last`."""

        def left_of(some: Positions | None) -> Positions | None:
            return None if some is None or first <= some[0] <= some[1] <= last else some

        kept, forgotten = list[Statement](), left_of(self.forgotten)
        for one in self.statements:
            echoes = left_of(one.echoes)
            if not first <= one.position <= last:
                kept.append(replace(one, echoes=echoes))
            elif echoes:  # One of them may stand, so nothing earlier can be brought back.
                kept, forgotten = [], _spanning(forgotten, [*kept, one])
        return replace(self, statements=tuple(kept), forgotten=forgotten)

    def is_repeat(self, new: Statement, is_alert: bool) -> bool:
        """An alert that fires again keeps its first start, so only its "resolved" can be told for a copy."""
        compared = self.statements[-1:] if is_alert and new.value else self.statements
        if any((old.sent_ts, old.value) == (new.sent_ts, new.value) for old in compared):
            return True
        return is_alert and not new.value and any(old.sent_ts > new.sent_ts for old in self.statements)


Facts = tuple[Fact, ...]
"""Of one series. The one that spoke last comes last."""


def gist(facts: Facts) -> tuple[tuple[float, ...], bool]:
    """All that a decision can depend on: the values that hold, and whether one is in doubt."""
    values = {fact.statements[-1].value for fact in facts if fact.statements}
    return tuple(sorted(values)), any(fact.in_doubt for fact in facts)


def heard(
    facts: Facts, new: Statement, variant: int, holding: Container[float], moved_after_s: float
) -> Facts:
    """`holding` has the values that hold an action back. A scraped variant that has been silent for
    `moved_after_s` counts as ended."""
    labels, family = variant >> 16 & 0xFFFFFFFF, variant >> 48 & 0x1FFF
    at = next((at for at, fact in enumerate(facts) if fact.labels == labels), None)
    if math.isnan(new.value):
        if at is None or variant & MARKS != ENDED:
            return facts
        return *facts[:at], replace(facts[at], has_ended=True), *facts[at + 1 :]
    is_alert = origin_of(variant) == Origin.ALERT
    if at is None:
        at = _predecessor(facts, family, -math.inf if is_alert else new.ts - moved_after_s)
    fact, others = (Fact(), facts) if at is None else (facts[at], facts[:at] + facts[at + 1 :])
    if fact.is_repeat(new, is_alert):
        return facts
    labels = _ANY_LABELS if is_unlabelled(variant & ~MARKS) else labels
    return *_with_room(others, holding), replace(
        fact.stated(new), labels=labels, family=family, has_ended=False
    )


def _predecessor(facts: Facts, family: int, silent_before: float) -> int | None:
    for at, fact in enumerate(facts):
        if fact.labels == _ANY_LABELS:
            return at
        is_kin = family and fact.family == family and fact.statements
        if is_kin and (fact.has_ended or fact.statements[-1].ts < silent_before):
            return at
    return None


def _with_room(facts: Facts, holding: Container[float]) -> Facts:
    """For one more. If all hold an action back, the oldest go, and leave the fact in doubt."""
    if len(facts) < VARIANTS_MAX:
        return facts
    for at, fact in enumerate(facts):
        if fact.value not in holding and not fact.in_doubt:
            return facts[:at] + facts[at + 1 :]
    positions = [
        at for fact in facts[:2] for at in (*(fact.forgotten or ()), *(s.position for s in fact.statements))
    ]
    return Fact((), (min(positions), max(positions)), _OVERFLOW), *facts[2:]


def _spanning(some: Positions | None, more: Sequence[Statement]) -> Positions:
    positions = [*(some or ()), *(at for one in more for at in (one.position, *(one.echoes or ())))]
    return min(positions), max(positions)
