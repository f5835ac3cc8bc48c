"""What one worker's replicas believe, from their own reading of their groups' events.

Perception is one vectorised fold for all of the worker's groups. A `Belief` is made only for what is
notable, and names the evidence that justifies it.
"""

import math
from typing import Literal

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from galewatch.evidence.observations import Cell, Deploy, Observations, Observed, State
from galewatch.evidence.premises import holds_since, series_of
from galewatch.policy.world import Need, World

CITED_SERIES_MAX = 4


class Belief(msgspec.Struct, frozen=True, gc=False):
    about: Literal["condition", "fact", "deploy", "failing_before_deploy"]
    name: str
    value: float
    claim: str
    confidence: float
    evidence: tuple[int, int]
    """The first and last position that justify it."""


class Remembered(msgspec.Struct, frozen=True):
    observed: Observed
    kept: dict[int, list[Belief]]


class Beliefs:
    def __init__(self, world: World, zone: int) -> None:
        self.world, self._zone = world, zone
        self.seen = Observations(world, self)
        self._kept: dict[int, list[Belief]] = {}
        """By series: what must be remembered for as long as it is true, however long ago it was said."""
        self.stirred: set[Need] = set()
        """Needs whose beliefs have changed, until the stances have been rechecked."""

    def about(self, need: Need) -> list[Belief]:
        kept = self.kept_about(need)
        symptoms = []
        for premise in self.world.policy.actions[need.kind].when:
            series, _ = series_of(need, premise, self.seen)
            cells = [cell for one in series if (cell := self.seen.cells.get((one, premise.condition)))]
            symptoms += [self._symptom(cell, need) for cell in cells[:CITED_SERIES_MAX]]
            if not cells:
                since = max(map(self.seen.changed_at, series), default=0)
                claim = f"{premise.condition} is clear on {need.target}"
                symptoms.append(self._belief("condition", premise.condition, 0, claim, since, since))
        return kept + symptoms

    def kept_about(self, need: Need) -> list[Belief]:
        of = self.world.policy.actions[need.kind].target
        signals = [
            s for s in self.world.signals_of(need.kind) if self.world.policy.signals[s].role != "sample"
        ]
        series = [one for signal in signals for one in self.world.series_about(signal, of, need.target)]
        return [belief for one in series for belief in self._kept.get(one, ())]

    def basis(self, need: Need) -> int:
        """The position of the newest belief about a need that is not a symptom."""
        return max((belief.evidence[1] for belief in self.kept_about(need)), default=0)

    def _symptom(self, cell: Cell, need: Need) -> Belief:
        positions = sorted(cell.proof + [position for run in cell.runs.values() for position in run]) or [
            cell.since
        ]
        turning = f", with {cell.run} in a row towards {cell.toward}" if cell.runs else ""
        claim = f"{cell.condition} is {cell.state} on {need.target}{turning}"
        return self._belief(
            "condition", cell.condition, cell.state is State.FIRING, claim, positions[0], positions[-1]
        )

    def _belief(
        self,
        about: Literal["condition", "fact", "deploy", "failing_before_deploy"],
        name: str,
        value: float,
        claim: str,
        first: int,
        last: int,
    ) -> Belief:
        # Each replica weighs the same evidence in its own way.
        weight = xxhash.xxh32_intdigest(f"{claim} {first}".encode(), self._zone) / 2**32
        return Belief(about, name, float(value), claim, round(0.75 + weight / 4, 3), (first, last))

    # What perception reports

    def condition_moved(self, cell: Cell, was: State, position: int, interval_s: float) -> None:
        self.stirred.update(self.world.needs_reading(cell.series))

    def fact_seen(self, series: int, position: int, value: float) -> None:
        if series not in self._kept or self._kept[series][0].value != value:
            signal = self.world.signal_of(series) or ""
            self._kept[series] = [
                self._belief("fact", signal, value, f"{signal} is {value:g}", position, position)
            ]
            self.stirred.update(self.world.needs_reading(series))

    def deploy_seen(self, series: int, deploy: Deploy, time: float) -> None:
        at = deploy.position
        kept = self._kept[series] = [
            self._belief("deploy", "deploy", 0, f"{deploy.version} was deployed", at, at)
        ]
        for need in self.world.needs_reading(series):
            self.stirred.add(need)
            action = self.world.policy.actions[need.kind]
            if deploy.ts - self.seen.releases(need.target)[0].ts <= (
                action.reverts_deploy_within_s or math.inf
            ):
                continue
            for premise in action.when:
                if (since := holds_since(need, premise, self.seen, time)) is not None:
                    claim = f"{premise.condition} was already {premise.state} when {deploy.version} came"
                    kept.append(self._belief("failing_before_deploy", premise.condition, 1, claim, since, at))

    # Checkpoints

    def save(self, series: NDArray[np.bool_]) -> Remembered:
        return Remembered(self.seen.save(series), self._kept)

    def restore(self, saved: Remembered, series: NDArray[np.bool_]) -> None:
        self.seen.restore(saved.observed, only=series)
        self._kept.update({one: beliefs for one, beliefs in saved.kept.items() if series[one]})
        for one, _ in self.seen.cells:
            self.stirred.update(self.world.needs_reading(one))
