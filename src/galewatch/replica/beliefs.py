"""What one worker's replicas believe, from their own reading of their groups' events.

Perception is one vectorised fold for all of the worker's groups. A `Belief` is made only for what is
notable. Beliefs about symptoms are made when they are asked for. *Lasting* beliefs, about facts and deploys,
are kept: their evidence is not sent again, so a replica that loses one stays wrong until it is repaired.

Invariant: memory grows with the inventory, never with the log.
"""

import heapq
import math
import weakref
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.capture import Captures
from galewatch.evidence.observations import Cell, Deploy, Observations, Observed, State
from galewatch.evidence.premises import series_of
from galewatch.evidence.retraction import Retraction, retract
from galewatch.policy.schema import Action, Premise
from galewatch.policy.world import Need, World
from galewatch.replica.lineage import Belief, Standard, Weigher
from galewatch.replica.precedents import bad_samples, hand_down, rollback_signals

COMPACTED_PER_STEP_MAX = 500


class Remembered(msgspec.Struct, frozen=True):
    observed: Observed
    kept: dict[int, list[Belief]]
    widened: tuple[int, float] = 0, -math.inf


class Beliefs:
    def __init__(self, world: World, zone: int, captures: Captures | None = None) -> None:
        self.world, self.weigher = world, Weigher(zone)
        # A cycle would keep replaced beliefs, and their world, until a full collection.
        self.seen = Observations(world, weakref.proxy(self), captures or Captures())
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
        self._rollback_signals = rollback_signals(world.policy)
        self._expiries: list[tuple[float, int]] = []
        self._widened = 0, -math.inf
        """The last edit that let rollbacks reach further back, and the `ts` that they reached before it."""

    # Questions

    def about(self, need: Need) -> list[Belief]:
        premises = self.world.policy.actions[need.kind].when
        return self.lasting(need) + [self._premise(need, premise) for premise in premises]

    def lasting(self, need: Need) -> list[Belief]:
        beliefs = []
        for series in self._lasting_series(need):
            if series in self.seen.deploys:
                deployed = self._deployed(series, self.seen.deploys[series][0])
                beliefs += [deployed, *self._failures(self.world.policy.actions[need.kind], deployed)]
            else:
                beliefs += self.kept.get(series, ())[-1:]
        return beliefs

    def _failures(self, action: Action, deployed: Belief) -> Iterator[Belief]:
        """What was failing before a deploy, by the names that the policy has for it now."""
        deploy, _ = self.seen.deploys[deployed.series]
        if deploy.position < self._widened[0] and deploy.ts < self._widened[1]:
            claim = f"what was failing when {deploy.version} came has been compacted away"
            for name in filter(None, (caution.failing_before_deploy for caution in action.unless)):
                yield Belief(
                    "failing_before_deploy", name, 1.0, claim, 0.0, deployed.evidence, deployed.signal
                )
            return
        for belief in self.kept.get(deployed.series, ()):
            yield from (msgspec.structs.replace(belief, name=name) for name in self._heirs(belief))

    def _heirs(self, failure: Belief) -> list[str]:
        """Its own condition, or else those that took its place: on the same signal, if there are any."""
        signals = self._rollback_signals
        if failure.name in signals:
            return [failure.name]
        return [name for name, signal in signals.items() if signal == failure.signal] or list(signals)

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
        self, series: int, deploy: Deploy, standard: Standard | None, symptoms: Sequence[Belief]
    ) -> Belief:
        """Each symptom cites the run that fired one series."""
        name, signal = symptoms[0].name, symptoms[0].signal
        claim = f"{name} was already firing when {deploy.version} came"
        grounds = [self._deployed(series, deploy), *symptoms]
        belief = self.weigher.derived("failing_before_deploy", name, claim, signal, grounds)
        return msgspec.structs.replace(belief, standard=standard)

    def standard_of(self, series: int, belief: Belief) -> Standard | None:
        """A checkpoint from before beliefs carried their own is read by the present one."""
        present = (one for _, name, _, one in self._standards(series) if name == belief.name)
        return belief.standard or next(present, None)

    def _standards(self, series: int) -> Iterator[tuple[Need, str, list[int], Standard]]:
        """For each symptom that a rollback of this deploy series rests on: its condition and its series."""
        for need in self.world.needs_reading(series):
            brief = self.world.brief(need)
            for premise, running, enough in brief.premises if brief else ():
                if premise.state == "firing":
                    name = premise.condition
                    yield need, name, running, Standard(self.world.policy.conditions[name], enough)

    # What perception reports

    def condition_moved(self, cell: Cell, was: State, position: int, interval_s: float) -> None:
        self.stirred.update(self.world.needs_reading(cell.series))

    def fact_seen(self, series: int, position: int, value: float) -> None:
        signal, eras = self.world.signal_of(series) or "", self.kept.get(series, [])
        self.keep(series, self.weigher.stated(eras, signal, series, position, value))

    def deploy_seen(self, series: int, deploy: Deploy, time: float) -> None:
        failing = []
        for need, name, running, standard in self._standards(series):
            quiet_s = deploy.ts - self.seen.releases(need.target)[0].ts
            if quiet_s > (self.world.policy.actions[need.kind].reverts_deploy_within_s or math.inf):
                symptoms = [symptom for one in running if (symptom := self._failure(one, name, time))]
                if len(symptoms) >= standard.enough:
                    failing.append(self.failing_before(series, deploy, standard, symptoms))
        self.keep(series, failing, deploy)

    def _failure(self, series: int, name: str, time: float) -> Belief | None:
        """An edit starts every run afresh. Here, bad samples on both sides of it count as one run."""
        cell = self.seen.cells.get((series, name))
        if cell is None or self.seen.is_silent(series, time):
            return None
        if cell.state is State.FIRING:
            return self._symptom(msgspec.structs.replace(cell, runs={}))
        bad = bad_samples(cell, self.world.policy.conditions[name])
        if bad is None or bad.lacking:
            return None
        symptom = self._symptom(Cell(series, name, State.FIRING, proof=bad.proof))
        return msgspec.structs.replace(symptom, standard=Standard(bad.condition))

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
        standard = self.standard_of(series, belief)
        if standard is None or not any(symptom.series in retraction.series for symptom in symptoms):
            return belief
        left = []
        for symptom in symptoms:
            proof: Sequence[int] = symptom.cited
            if symptom.series in retraction.series:
                condition = (symptom.standard or standard).condition
                proof = retraction.proof_left(symptom.series, proof, condition, State.FIRING)
            if proof and proof[-1] < deploy.position:
                left.append(self.weigher.recited(symptom, proof))
        return self.failing_before(series, deploy, standard, left) if len(left) >= standard.enough else None

    def compact(self, time: float) -> None:
        """One small step: forgets what was failing before deploys that are too old to roll back."""
        for _ in range(COMPACTED_PER_STEP_MAX):
            if not self._expiries or self._expiries[0][0] >= time:
                return
            _, series = heapq.heappop(self._expiries)
            deploys = self.seen.deploys.get(series)
            if deploys is None or deploys[0].ts + self.world.deploys_matter_s < time:
                self.keep(series, [])

    # Edits and checkpoints

    def succeed(self, old: "Beliefs", inherit: bool, position: int, time: float) -> None:
        """Takes over from the beliefs of the world that an edit at this position replaced."""
        everything = np.ones(self.world.catalog.size, np.bool_)
        self.restore(Remembered(old.seen.save(), old.kept, old._widened), everything)
        self.seen.follow_edit(old.seen, inherit)
        hand_down(old.seen, self.seen)
        if self.world.deploys_matter_s > old.world.deploys_matter_s:
            self._widened = position, max(old._widened[1], time - old.world.deploys_matter_s)

    def save(self, series: NDArray[np.bool_]) -> Remembered:
        return Remembered(self.seen.save(series), self.kept, self._widened)

    def restore(self, saved: Remembered, series: NDArray[np.bool_]) -> None:
        self.seen.restore(saved.observed, only=series)
        self._widened = max(self._widened, saved.widened)
        for one, beliefs in saved.kept.items():
            if series[one]:
                deploys = self.seen.deploys.get(one)
                self.keep(one, beliefs, deploys[0] if deploys else None)
        self.revised.update(self.seen.deploys)
        for one, _ in self.seen.cells:
            self.stirred.update(self.world.needs_reading(one))
