"""How far apart two workers' beliefs are.

The *distance* at a prefix is the number of series, among those that both read, whose lasting beliefs differ
in something that a decision can depend on. Confidence, wording and the choice of citations do not count.
Nor do conditions: the gate checks those itself, and a wrong one is put right by the next run of samples.

The asker sends a fingerprint for each series. The peer answers once it has reached the asker's prefix, and
leaves out the series that have changed since, so both sides are compared as they stood at one position.
"""

import random
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from galewatch.evidence.facts import facts
from galewatch.evidence.stored import split
from galewatch.policy.catalog import Numbers
from galewatch.replica.beliefs.beliefs import Beliefs
from galewatch.replica.beliefs.readers import group_flags, series_read
from galewatch.replica.repair.deltas import Delta, Excerpt, GraftOutcome, graft

DELTAS_MAX = 256
RETAKEN_PER_VIEW = 1000
"""Fingerprints are retaken in turn, which finds a belief that changed with no event to change it."""


class BeliefView(msgspec.Struct, frozen=True):
    prefix: int
    epoch_start: int
    """Of the fleet's catalog."""
    series: bytes
    """Those with lasting beliefs that the asker reads, by the fleet's numbers. Each takes 32 bits."""
    fingerprints: bytes


class Comparison(msgspec.Struct, frozen=True):
    prefix: int
    """The peer's own. Its deltas cite nothing later."""
    distance: int
    deltas: list[Delta]
    """The peer's side of each difference, or of a random sample of them."""


@dataclass(frozen=True)
class Round:
    outcomes: Counter[GraftOutcome]
    repaired: int
    distance: int
    """From the furthest peer, after the repairs."""
    still_wrong: float
    """Estimated from the share of deltas that the log settled against us. A wrong peer adds nothing."""


def settle(beliefs: Beliefs, comparisons: list[Comparison], excerpt: Excerpt, position: int) -> Round:
    outcomes: Counter[GraftOutcome] = Counter()
    checked: set[int] = set()
    repaired: set[int] = set()
    for delta in (delta for comparison in comparisons for delta in comparison.deltas):
        outcome = graft(beliefs, delta, excerpt, position)
        outcomes[outcome] += 1
        if outcome is not GraftOutcome.UNCHECKED:
            checked.add(delta.series)
        if outcome in (GraftOutcome.GRAFTED, GraftOutcome.DROPPED):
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
        self.beliefs, self._turn = beliefs, 0
        self._layout: object = None

    def _held(self) -> NDArray[np.bool_]:
        """Brings the fingerprints up to date. Says by own series which are lasting, and have a known past."""
        world, observations = self.beliefs.world, self.beliefs.observations
        if (
            layout := (world.policy.signals, world.catalog.size, self.beliefs.graph.epoch_start)
        ) != self._layout:
            roles = ["sample", *(signal.role for signal in world.policy.signals.values())]
            self._layout, self._is_lasting = layout, (np.array(roles) != "sample")[world.series_signal]
            self._prints = np.zeros(world.catalog.size, "<u4")
            self.beliefs.revised.update(observations.facts, observations.histories.by_series)
        self._retake()
        held: NDArray[np.bool_] = self._is_lasting & world.present
        if self.beliefs.unseen:
            held[split.of_targets(world, self.beliefs.unseen.names)] = False
        return held

    def view(self, prefix: int) -> BeliefView:
        return self.views(prefix, [None])[0]

    def views(self, prefix: int, peers: Sequence[Numbers | None]) -> list[BeliefView]:
        """Returns a view for each peer: of the series that its groups own, or for None of all."""
        beliefs, held = self.beliefs, self._held()
        series, owners = self._lasting()
        series, owners = series[is_held := held[series]], owners[is_held]
        turn = series[self._turn : self._turn + RETAKEN_PER_VIEW]
        self._turn = self._turn + len(turn) if len(turn) == RETAKEN_PER_VIEW else 0
        beliefs.revised.update(turn.tolist())
        self._retake()
        numbers = beliefs.part.fleet_numbers(series).astype("<u4")
        prints, epoch_start = self._prints[series], beliefs.graph.epoch_start
        shares = (
            ... if groups is None else np.flatnonzero(group_flags(beliefs.world, groups).take(owners))
            for groups in peers
        )
        return [
            BeliefView(prefix, epoch_start, numbers[share].tobytes(), prints[share].tobytes())
            for share in shares
        ]

    def _lasting(self) -> tuple[Numbers, Numbers]:
        """Returns the lasting series that the worker reads, and the group that owns each."""
        beliefs, world = self.beliefs, self.beliefs.world
        groups = np.arange(len(world.groups)) if beliefs.part.is_whole else beliefs.group_numbers
        lasting = [name for name, signal in world.policy.signals.items() if signal.role != "sample"]
        found, none = list(series_read(world, group_flags(world, groups), lasting)), np.zeros(0, np.int64)
        return (
            np.concatenate([none, *(series for series, _ in found)]),
            np.concatenate([none, *(readers[0] for _, readers in found)]),
        )

    def compare(self, view: BeliefView, prefix: int) -> Comparison | None:
        """For beliefs that have reached `prefix`. None if they cannot be compared with the view."""
        beliefs, held = self.beliefs, self._held()
        if prefix < view.prefix or view.epoch_start != beliefs.graph.epoch_start:
            return None
        own = beliefs.part.own_numbers(np.frombuffer(view.series, "<u4").astype(np.int64))
        differ = own[held[own] & (self._prints[own] != np.frombuffer(view.fingerprints, "<u4"))]
        disputed = [one for one in differ.tolist() if beliefs.observations.changed_at(one) <= view.prefix]
        sample = random.Random(view.prefix + len(disputed)).sample(disputed, min(len(disputed), DELTAS_MAX))
        deltas = [Delta.of(beliefs, beliefs.part.fleet_number(series)) for series in sample]
        return Comparison(prefix, len(disputed), deltas)

    def _retake(self) -> None:
        revised = np.fromiter(self.beliefs.revised, np.int64)
        self.beliefs.revised.clear()
        revised = revised[self._is_lasting[revised]]
        self._prints[revised] = list(map(self._take, revised.tolist()))

    def _take(self, series: int) -> int:
        """0 for no belief."""
        observations = self.beliefs.observations
        if notices := observations.histories.by_series.peek(series):
            gist: object = [(one.position, one.ts, one.version, one.failing) for one in notices]
        elif (gist := facts.gist(observations.facts.get(series, ()))) == facts.gist(()):
            return 0
        return xxhash.xxh32_intdigest(repr(gist).encode()) | 1
