"""How far apart two workers' beliefs are.

The *distance* at a prefix is the number of series, among those that both read, whose lasting beliefs differ
in something that a decision can depend on. Confidence, wording and the choice of citations do not count.
Nor do conditions: the gate checks those itself, and a wrong one is put right by the next run of samples.

The asker sends a fingerprint for each series. The peer answers once it has reached the asker's prefix, and
leaves out the series that have changed since, so both sides are compared as they stood at one position.
"""

import random
from collections import Counter
from dataclasses import dataclass

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from galewatch.replica.beliefs import Beliefs
from galewatch.replica.deltas import Delta, Excerpt, Outcome, graft

DELTAS_MAX = 256
RETAKEN_PER_VIEW = 1000
"""Fingerprints are retaken in turn, which finds a belief that changed with no event to change it."""


class View(msgspec.Struct, frozen=True):
    prefix: int
    catalog_version: int
    held: bytes
    """A bit for each series that can have lasting beliefs."""
    fingerprints: bytes


class Comparison(msgspec.Struct, frozen=True):
    prefix: int
    """The peer's own. Its deltas cite nothing later."""
    distance: int
    deltas: list[Delta]
    """The peer's side of each difference, or of a random sample of them."""


@dataclass(frozen=True)
class Round:
    outcomes: Counter[Outcome]
    repaired: int
    distance: int
    """From the furthest peer, after the repairs."""
    still_wrong: float
    """Estimated from the share of deltas that the log settled against us. A wrong peer adds nothing."""


def settle(beliefs: Beliefs, comparisons: list[Comparison], excerpt: Excerpt, position: int) -> Round:
    outcomes: Counter[Outcome] = Counter()
    checked: set[int] = set()
    repaired: set[int] = set()
    for delta in (delta for comparison in comparisons for delta in comparison.deltas):
        outcome = graft(beliefs, delta, excerpt, position)
        outcomes[outcome] += 1
        if outcome is not Outcome.UNCHECKED:
            checked.add(delta.series)
        if outcome in (Outcome.GRAFTED, Outcome.DROPPED):
            repaired.add(delta.series)
    distance, still_wrong = 0, 0.0
    for comparison in comparisons:
        sample = checked.intersection(delta.series for delta in comparison.deltas)
        lost = len(sample & repaired)
        distance = max(distance, comparison.distance - lost)
        still_wrong = max(still_wrong, (comparison.distance - len(sample)) * lost / max(1, len(sample)))
    return Round(outcomes, len(repaired), distance, still_wrong)


class Fingerprints:
    def __init__(self, beliefs: Beliefs, wanted: NDArray[np.bool_]) -> None:
        self._beliefs, world = beliefs, beliefs.world
        lasting = [world.series[name] for name, s in world.policy.signals.items() if s.role != "sample"]
        self._series = np.sort(np.concatenate([np.zeros(0, np.int64), *lasting]))
        self._held = wanted[self._series]
        self._prints = np.zeros(len(self._series), "<u4")
        self._turn = 0

    def view(self, prefix: int) -> View:
        turn = self._series[self._turn : self._turn + RETAKEN_PER_VIEW]
        self._turn = self._turn + len(turn) if len(turn) == RETAKEN_PER_VIEW else 0
        self._beliefs.revised.update(turn.tolist())
        self._retake()
        version, held = self._beliefs.world.catalog.version, np.packbits(self._held).tobytes()
        return View(prefix, version, held, self._prints[self._held].tobytes())

    def compare(self, view: View, prefix: int) -> Comparison | None:
        """For beliefs that have reached `prefix`. None if they cannot be compared with the view."""
        if prefix < view.prefix or view.catalog_version != self._beliefs.world.catalog.version:
            return None
        self._retake()
        held = np.unpackbits(np.frombuffer(view.held, np.uint8), count=len(self._held)).view(np.bool_)
        differ = self._held[held] & (self._prints[held] != np.frombuffer(view.fingerprints, "<u4"))
        changed_at = self._beliefs.seen.changed_at
        disputed = [one for one in self._series[held][differ].tolist() if changed_at(one) <= view.prefix]
        sample = random.Random(view.prefix + len(disputed)).sample(disputed, min(len(disputed), DELTAS_MAX))
        return Comparison(prefix, len(disputed), [Delta.of(self._beliefs, series) for series in sample])

    def _retake(self) -> None:
        revised = np.fromiter(self._beliefs.revised, np.int64)
        self._beliefs.revised.clear()
        revised = revised[np.isin(revised, self._series)]
        self._prints[np.searchsorted(self._series, revised)] = list(map(self._take, revised.tolist()))

    def _take(self, series: int) -> int:
        """0 for no belief."""
        delta = Delta.of(self._beliefs, series)
        if delta.notices:
            gist: object = [(one.position, one.ts, one.version, one.failing) for one in delta.notices]
        elif delta.fact.statements or delta.fact.in_doubt:
            gist = delta.fact.value
        else:
            return 0
        return xxhash.xxh32_intdigest(repr(gist).encode()) | 1
