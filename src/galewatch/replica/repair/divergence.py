"""How far apart two workers' beliefs are.

The *distance* at a prefix is the number of series, among those that both read, whose lasting beliefs differ
in something that a decision can depend on. Confidence, wording and the choice of citations do not count.
Nor do conditions: the gate checks those itself, and a wrong one is put right by the next run of samples.

The asker sends a fingerprint for each series. The peer answers once it has reached the asker's prefix, and
leaves out the series that have changed since, so both sides are compared as they stood at one position.
"""

import random
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from galewatch.evidence.facts import facts
from galewatch.replica.beliefs.beliefs import Beliefs
from galewatch.replica.repair.deltas import Delta, Excerpt, Outcome, graft

DELTAS_MAX = 256
RETAKEN_PER_VIEW = 1000
"""Fingerprints are retaken in turn, which finds a belief that changed with no event to change it."""


class View(msgspec.Struct, frozen=True):
    prefix: int
    layout: int
    """A hash of which series can have lasting beliefs, and of the epoch that names them."""
    held: bytes
    """A bit for each of those: whether the asker reads it."""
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
    def __init__(self, beliefs: Beliefs) -> None:
        self.beliefs, self._layout, self._turn = beliefs, -1, 0

    def _held(self, groups: Collection[str]) -> NDArray[np.bool_]:
        """Brings the fingerprints up to date, and says which of them these groups read."""
        world, seen = self.beliefs.world, self.beliefs.seen
        lasting = [world.series[name] for name, s in world.policy.signals.items() if s.role != "sample"]
        series = np.sort(np.concatenate([np.zeros(0, np.int64), *lasting]))
        if (layout := xxhash.xxh32_intdigest(series.tobytes(), world.catalog.epoch_start)) != self._layout:
            self._layout, self._series, self._prints = layout, series, np.zeros(len(series), "<u4")
            self.beliefs.revised.update(seen.facts, seen.histories.by_series)
        self._retake()
        return self.beliefs.surroundings.series_read_by(groups).take(series)

    def view(self, prefix: int, groups: Collection[str]) -> View:
        held = self._held(groups)
        turn = self._series[self._turn : self._turn + RETAKEN_PER_VIEW]
        self._turn = self._turn + len(turn) if len(turn) == RETAKEN_PER_VIEW else 0
        self.beliefs.revised.update(turn.tolist())
        self._retake()
        return View(prefix, self._layout, np.packbits(held).tobytes(), self._prints[held].tobytes())

    def compare(self, view: View, prefix: int, groups: Collection[str]) -> Comparison | None:
        """For beliefs that have reached `prefix`. None if they cannot be compared with the view."""
        ours = self._held(groups)
        if prefix < view.prefix or view.layout != self._layout:
            return None
        held = np.unpackbits(np.frombuffer(view.held, np.uint8), count=len(ours)).view(np.bool_)
        differ = ours[held] & (self._prints[held] != np.frombuffer(view.fingerprints, "<u4"))
        changed_at = self.beliefs.seen.changed_at
        disputed = [one for one in self._series[held][differ].tolist() if changed_at(one) <= view.prefix]
        sample = random.Random(view.prefix + len(disputed)).sample(disputed, min(len(disputed), DELTAS_MAX))
        return Comparison(prefix, len(disputed), [Delta.of(self.beliefs, series) for series in sample])

    def _retake(self) -> None:
        revised = np.fromiter(self.beliefs.revised, np.int64)
        self.beliefs.revised.clear()
        revised = revised[np.isin(revised, self._series)]
        self._prints[np.searchsorted(self._series, revised)] = list(map(self._take, revised.tolist()))

    def _take(self, series: int) -> int:
        """0 for no belief."""
        delta = Delta.of(self.beliefs, series)
        if delta.notices:
            gist: object = [(one.position, one.ts, one.version, one.failing) for one in delta.notices]
        elif (gist := facts.gist(delta.facts)) == facts.gist(()):
            return 0
        return xxhash.xxh32_intdigest(repr(gist).encode()) | 1
