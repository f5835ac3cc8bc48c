"""What one worker's replicas believe, from their own reading of their groups' events.

Perception is one vectorised fold for all of the worker's groups. A `Belief` is made only for what is
notable. Beliefs about symptoms are made when they are asked for. *Lasting* beliefs, about facts and deploys,
are kept: their evidence is not sent again, so a replica that loses one stays wrong until it is repaired.

Invariant: memory grows with the inventory, never with the log.
"""

import heapq
import math
import weakref
from collections.abc import Collection, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.capture import Captures
from galewatch.evidence.edits import NO_EDITS, Edits
from galewatch.evidence.observations import Cell, Deploy, Observations, Observed, State
from galewatch.evidence.premises import series_of
from galewatch.evidence.retraction import Retraction, retract
from galewatch.policy.schema import Condition, Premise, share_of
from galewatch.policy.world import Need, World
from galewatch.replica.lineage import Belief, Weigher

COMPACTED_PER_STEP_MAX = 500


class Remembered(msgspec.Struct, frozen=True):
    observed: Observed
    kept: dict[int, list[Belief]]


class Beliefs:
    def __init__(self, world: World, zone: int, edits: Edits = NO_EDITS) -> None:
        self.edits = edits
        self.world, self.weigher, self.captures = world, Weigher(zone), Captures()
        # A cycle would keep replaced beliefs, and their world, until a full collection.
        self.seen = Observations(world, weakref.proxy(self), self.captures)
        self.kept: dict[int, list[Belief]] = {}
        """By series: a fact's eras, or what was already failing when a service's latest deploy came.

        A list is replaced and never changed, since a checkpoint may still be encoding it.
        """
        self.stirred: set[Need] = set()
        """Needs whose beliefs have changed, until the stances have been rechecked."""
        self.revised: set[int] = set()
        """Series whose lasting beliefs have changed, until their fingerprints have been taken."""
        self._lasting_signals = {
            kind: [
                (s, action.target) for s in world.signals_of(kind) if world.policy.signals[s].role != "sample"
            ]
            for kind, action in world.policy.actions.items()
        }
        self._expiries: list[tuple[float, int]] = []

    # Questions

    def conditions_at(self, position: int) -> dict[str, Condition]:
        return self.edits.conditions_at(position, self.world)

    def about(self, need: Need) -> list[Belief]:
        premises = self.world.policy.actions[need.kind].when
        return self.lasting(need) + [self._premise(need, premise) for premise in premises]

    def lasting(self, need: Need) -> list[Belief]:
        beliefs = []
        for series in self._lasting_series(need):
            if series in self.seen.deploys:
                beliefs += [self._deployed(series, self.seen.deploys[series][0]), *self.kept.get(series, ())]
            else:
                beliefs += self.kept.get(series, ())[-1:]
        return beliefs

    def basis(self, need: Need) -> int:
        """The position at which a lasting belief about a need last changed."""
        return max(map(self.seen.changed_at, self._lasting_series(need)), default=0)

    def _lasting_series(self, need: Need) -> list[int]:
        found = []
        for signal, of in self._lasting_signals[need.kind]:
            found += self.world.series_about(signal, of, need.target)
        return found

    def _premise(self, need: Need, premise: Premise) -> Belief:
        series, _ = series_of(need, premise, self.seen)
        name, signal = premise.condition, self.world.policy.conditions[premise.condition].signal
        cells = [cell for one in series if (cell := self.seen.cells.get((one, name)))]
        if not cells:
            since = max(map(self.seen.changed_at, series), default=0)
            claim = f"{name} is clear on {need.target}"
            return self.weigher.observed(
                "condition", name, 0, claim, signal, series[0] if series else 0, [since]
            )
        if len(series) == 1:
            return self._symptom(cells[0])
        firing = sum(cell.state is State.FIRING for cell in cells)
        turning = sum(bool(cell.runs) for cell in cells)
        claim = (
            f"{name} is firing on {firing} of {need.target}'s {len(series)} instances, turning on {turning}"
        )
        return self.weigher.derived("condition", name, claim, signal, [self._symptom(cell) for cell in cells])

    def _symptom(self, cell: Cell) -> Belief:
        signal = self.world.policy.conditions[cell.condition].signal
        of = self.world.policy.signals[signal].of
        subject = self.world.subject_name(cell.series, "host" if of == "instance" else of)
        claim, cited = f"{cell.condition} is {cell.state} on {subject}", cell.proof
        if cell.runs:
            claim = f"{cell.condition} is turning from {cell.state} to {cell.toward} on {subject}"
            cited = max(cell.runs.values(), key=len)
        firing = cell.state is State.FIRING
        return self.weigher.observed(
            "condition", cell.condition, firing, claim, signal, cell.series, cited or [cell.since]
        )

    def _deployed(self, series: int, deploy: Deploy) -> Belief:
        signal, claim = self.world.deploy_signal or "", f"{deploy.version} was deployed"
        return self.weigher.observed("deploy", signal, 0, claim, signal, series, [deploy.position])

    def failing_before(
        self, series: int, deploy: Deploy, condition: str, proofs: dict[int, Sequence[int]]
    ) -> Belief:
        """`proofs` holds, for each series that was firing, the run that fired it."""
        symptoms = [
            self._symptom(Cell(one, condition, State.FIRING, proof[-1], list(proof)))
            for one, proof in proofs.items()
        ]
        claim = f"{condition} was already firing when {deploy.version} came"
        grounds = [self._deployed(series, deploy), *symptoms]
        return self.weigher.derived("failing_before_deploy", condition, claim, symptoms[0].signal, grounds)

    def are_enough(self, series: int, deploy: Deploy, condition: str, firing: Collection[int]) -> bool:
        """Whether these series made a condition hold for the service of a deploy series, at that deploy."""
        for need in self.world.needs_reading(series) if firing else ():
            for premise in self.world.policy.actions[need.kind].when:
                if premise.condition == condition:
                    running = self._series_at(deploy, need, premise)
                    return sum(one in firing for one in running) > share_of(
                        premise.on_more_than, len(running)
                    )
        return bool(firing)

    def _series_at(self, deploy: Deploy, need: Need, premise: Premise) -> list[int]:
        """Those that a premise was about when the deploy came. The inventory may have changed since."""
        signal = self.world.policy.conditions[premise.condition].signal
        instances = self.edits.instances.get(deploy.position)
        if instances is None or self.world.policy.signals[signal].of != "instance":
            return series_of(need, premise, self.seen)[0]
        series: list[int] = self.world.series[signal].take(instances).tolist()
        return series

    # What perception reports

    def condition_moved(self, cell: Cell, was: State, position: int, interval_s: float) -> None:
        self.stirred.update(self.world.needs_reading(cell.series))

    def fact_seen(self, series: int, position: int, value: float) -> None:
        signal, eras = self.world.signal_of(series) or "", self.kept.get(series, [])
        self.keep(series, self.weigher.stated(eras, signal, series, position, value))

    def deploy_seen(self, series: int, deploy: Deploy, time: float) -> None:
        failing = []
        for need in self.world.needs_reading(series):
            action = self.world.policy.actions[need.kind]
            quiet_s = deploy.ts - self.seen.releases(need.target)[0].ts
            for premise in action.when if quiet_s > (action.reverts_deploy_within_s or math.inf) else ():
                name, running = premise.condition, self._series_at(deploy, need, premise)
                proofs: dict[int, Sequence[int]] = {
                    one: cell.proof
                    for one in running
                    if (cell := self.seen.cells.get((one, name)))
                    and self.seen.state(one, name, time)[0] is State.FIRING
                }
                if premise.state == "firing" and len(proofs) > share_of(premise.on_more_than, len(running)):
                    failing.append(self.failing_before(series, deploy, name, proofs))
        self.keep(series, failing, deploy)

    def keep(self, series: int, beliefs: list[Belief], deploy: Deploy | None = None) -> None:
        """Replaces a series' kept beliefs. Those about a deploy are kept while it can be rolled back."""
        if beliefs:
            self.kept[series] = beliefs
            if deploy:
                heapq.heappush(self._expiries, (deploy.ts + self.world.deploys_matter_s, series))
        else:
            self.kept.pop(series, None)
        self.revised.add(series)
        self.stirred.update(self.world.needs_reading(series))

    # Forgetting

    def retract(self, retraction: Retraction, position: int) -> None:
        """Drops the beliefs that have no support without the retracted evidence, and keeps the rest."""
        retract(self.seen, retraction, position)
        for series in retraction.series:
            if series in self.kept and not self.world.is_deploy[series]:
                self.keep(series, self.weigher.without(self.kept[series], retraction))
            self.stirred.update(self.world.needs_reading(series))
        for series in self.kept.keys() & self.seen.deploys.keys():
            before = self.kept[series]
            after = [left for belief in before if (left := self._failing_without(series, belief, retraction))]
            if after != before:
                self.keep(series, after)
            if len(after) < len(before):
                self.seen.revise(series, position)

    def _failing_without(self, series: int, belief: Belief, retraction: Retraction) -> Belief | None:
        deploy, symptoms = self.seen.deploys[series][0], belief.rests_on[1:]
        condition = self.conditions_at(deploy.position).get(belief.name)
        if condition is None or not any(symptom.series in retraction.series for symptom in symptoms):
            return belief
        proofs: dict[int, Sequence[int]] = {}
        for symptom in symptoms:
            proof: Sequence[int] = symptom.cited
            if symptom.series in retraction.series:
                proof = retraction.proof_left(symptom.series, proof, condition, State.FIRING)
            if proof and proof[-1] < deploy.position:
                proofs[symptom.series] = proof
        stands = self.are_enough(series, deploy, belief.name, proofs)
        return self.failing_before(series, deploy, belief.name, proofs) if stands else None

    def compact(self, time: float) -> None:
        """One small step: forgets what was failing before deploys that are too old to roll back."""
        for _ in range(COMPACTED_PER_STEP_MAX):
            if not self._expiries or self._expiries[0][0] >= time:
                return
            _, series = heapq.heappop(self._expiries)
            deploys = self.seen.deploys.get(series)
            if deploys is None or deploys[0].ts + self.world.deploys_matter_s < time:
                self.keep(series, [])

    # Checkpoints

    def save(self, series: NDArray[np.bool_]) -> Remembered:
        return Remembered(self.seen.save(series), self.kept)

    def restore(self, saved: Remembered, series: NDArray[np.bool_]) -> None:
        self.seen.restore(saved.observed, only=series)
        for one, beliefs in saved.kept.items():
            if series[one]:
                deploys = self.seen.deploys.get(one)
                self.keep(one, list(map(self._renamed, beliefs)), deploys[0] if deploys else None)
        self.revised.update(self.seen.deploys)
        for one, _ in self.seen.cells:
            self.stirred.update(self.world.needs_reading(one))

    def _renamed(self, belief: Belief) -> Belief:
        """A failure before a deploy passes from a condition that is gone to its successor on that signal."""
        conditions = self.world.policy.conditions
        if belief.about == "failing_before_deploy" and belief.name not in conditions:
            for action in self.world.policy.actions.values():
                for name in filter(None, (caution.failing_before_deploy for caution in action.unless)):
                    if conditions[name].signal == belief.signal:
                        return msgspec.structs.replace(belief, name=name)
        return belief
