"""Beliefs, and what justifies them. A belief cites events in the log, rests on earlier beliefs, or both."""

import math
from collections.abc import Iterable, Sequence
from typing import Literal, NamedTuple

import msgspec
import xxhash

from galewatch.gate.records import Reason

CITED_SERIES_MAX = 4

About = Literal["condition", "fact", "doubt", "deploy", "suspect", "outcome"]
"""A doubt is about a fact whose value a retraction has left unknown."""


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
    rests_on: tuple["Belief", ...] = ()


class Recent(NamedTuple):
    """A series' last few values, oldest first, for a reasoner that reads them."""

    subject: str
    signal: str
    values: tuple[float, ...]
    usual: float | None
    """What this replica has learned to expect of it."""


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
        return Belief(about, name, float(value), claim, confidence, evidence, signal, series)

    def derived(self, about: About, name: str, claim: str, signal: str, grounds: Sequence[Belief]) -> Belief:
        confidence = round(math.prod(belief.confidence for belief in self.sample(grounds)), 3)
        evidence = min(b.evidence[0] for b in grounds), max(b.evidence[1] for b in grounds)
        return Belief(about, name, 1.0, claim, confidence, evidence, signal, rests_on=tuple(grounds))

    def sample(self, beliefs: Sequence[Belief]) -> Sequence[Belief]:
        if len(beliefs) < 2:
            return beliefs
        return sorted(beliefs, key=lambda b: self._draw(b.series, 1))[:CITED_SERIES_MAX]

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
