"""Beliefs, what justifies them, and what is left of them when evidence is taken back.

A belief cites events in the log, rests on earlier beliefs, or both. It is held while enough of that stands.

A fact, such as a host's `burn_in`, is a list of *eras*, one for each value that it has had. Only the last is
believed, and the others are kept so that a retraction can bring them back. Compaction bounds the list: an era
cites only its first and last statements, and the oldest eras fold into one *doubt*. A doubt says "something
was stated in this range, and I no longer know what", and a replica that falls back on one holds back.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec
import xxhash

from galewatch.evidence.retraction import Retraction
from galewatch.gate.records import Reason
from galewatch.policy.schema import Condition

ERAS_MAX = 4
CITED_SERIES_MAX = 4

About = Literal["condition", "fact", "doubt", "deploy", "failing_before_deploy"]


class Standard(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What "failing" meant for one service when its deploy came. Policy and inventory may change later."""

    condition: Condition
    enough: int = 1
    """How many of its series had to fire."""


class Belief(msgspec.Struct, frozen=True, array_like=True, gc=False):
    about: About
    name: str
    """A condition's name, or a signal's. A doubt has none."""
    value: float
    claim: str
    confidence: float
    evidence: tuple[int, int]
    """The first and last position that justify it."""
    signal: str
    series: int = 0
    cited: tuple[int, ...] = ()
    uncited: bool = False
    """Whether `evidence` spans more statements than are cited."""
    rests_on: tuple["Belief", ...] = ()
    standard: Standard | None = None
    """For a failure before a deploy, and for a symptom of it that fired under an earlier condition."""


class Weigher:
    """How one zone's replicas weigh and sample evidence. It shapes no conclusion, only their reasons."""

    def __init__(self, zone: int) -> None:
        self._zone = zone

    def _draw(self, *about: object) -> float:
        return xxhash.xxh32_intdigest(repr(about).encode(), self._zone) / 2**32

    def observed(
        self,
        about: About,
        name: str,
        value: float,
        claim: str,
        signal: str,
        series: int,
        cited: Sequence[int],
    ) -> Belief:
        """Each cited event is taken to be right with this replica's own trust in the series."""
        trust = 0.6 + 0.35 * self._draw(series)
        confidence = round(1 - (1 - trust) ** max(1, len(cited)), 3)
        evidence = min(cited, default=0), max(cited, default=0)
        return Belief(about, name, float(value), claim, confidence, evidence, signal, series, tuple(cited))

    def recited(self, belief: Belief, cited: Sequence[int]) -> Belief:
        """An observed belief on other citations, or a peer's at this replica's own confidence."""
        about, name, value, claim = belief.about, belief.name, belief.value, belief.claim
        mine = self.observed(about, name, value, claim, belief.signal, belief.series, cited)
        return msgspec.structs.replace(mine, standard=belief.standard)

    def derived(self, about: About, name: str, claim: str, signal: str, grounds: Sequence[Belief]) -> Belief:
        confidence = round(math.prod(belief.confidence for belief in self.sample(grounds)), 3)
        evidence = min(b.evidence[0] for b in grounds), max(b.evidence[1] for b in grounds)
        return Belief(about, name, 1.0, claim, confidence, evidence, signal, rests_on=tuple(grounds))

    def sample(self, beliefs: Sequence[Belief]) -> Sequence[Belief]:
        if len(beliefs) < 2:
            return beliefs
        return sorted(beliefs, key=lambda b: (b.about != "deploy", self._draw(b.series, 1)))[
            :CITED_SERIES_MAX
        ]

    def reasons(self, beliefs: Iterable[Belief]) -> list[Reason]:
        """The graph as a list in which a belief follows all that it rests on."""
        listed: list[Reason] = []
        for belief in beliefs:
            self._list(belief, listed)
        return listed

    def _list(self, belief: Belief, listed: list[Reason]) -> int:
        """Not a closure: one that calls itself is a cycle, and would hold `listed` until a collection."""
        rests_on = [self._list(ground, listed) for ground in self.sample(belief.rests_on)]
        reason = Reason(belief.claim, belief.confidence, belief.signal, *belief.evidence, rests_on)
        if reason not in listed:
            listed.append(reason)
        return listed.index(reason)

    # Facts

    def era(self, signal: str, series: int, value: float, cited: Sequence[int]) -> Belief:
        return self.observed("fact", signal, value, f"{signal} is {value:g}", signal, series, cited)

    def stated(
        self, eras: list[Belief], signal: str, series: int, position: int, value: float
    ) -> list[Belief]:
        """The eras after one more statement."""
        if eras and (last := eras[-1]).about == "fact" and last.value == value:
            if position <= last.evidence[1]:
                return eras
            era = self.era(signal, series, value, (last.cited[0], position))
            uncited = last.uncited or len(last.cited) > 1
            era = msgspec.structs.replace(era, evidence=(last.evidence[0], position), uncited=uncited)
            return [*eras[:-1], era]
        eras = [*eras, self.era(signal, series, value, (position,))]
        if len(eras) > ERAS_MAX:
            eras[:2] = [_doubt(eras[0], (eras[0].evidence[0], eras[1].evidence[1]))]
        return eras

    def without(self, eras: list[Belief], retraction: Retraction) -> list[Belief]:
        """The eras that a retraction leaves."""
        left = []
        for era in eras:
            cited = [position for position in era.cited if not retraction.covers(position)]
            first, last = era.evidence
            first = retraction.last + 1 if retraction.covers(first) else first
            last = retraction.first - 1 if retraction.covers(last) else last
            if cited:
                kept = self.era(era.signal, era.series, era.value, cited)
                left.append(
                    msgspec.structs.replace(kept, evidence=(first, last), uncited=True)
                    if era.uncited
                    else kept
                )
            elif era.uncited and first <= last:
                left.append(_doubt(era, (first, last)))
        return left

    def own(self, era: Belief) -> Belief:
        """A peer's era, in this replica's words and at its own confidence."""
        if era.about == "doubt":
            return _doubt(era, era.evidence)
        mine = self.era(era.signal, era.series, era.value, era.cited)
        return msgspec.structs.replace(mine, evidence=era.evidence, uncited=era.uncited)


def _doubt(era: Belief, evidence: tuple[int, int]) -> Belief:
    claim = f"{era.signal} was stated, but what it was has been compacted away"
    return Belief("doubt", "", 0.0, claim, 0.0, evidence, era.signal, era.series, uncited=True)
