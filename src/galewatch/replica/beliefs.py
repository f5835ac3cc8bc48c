"""What one worker's replicas believe, from their own reading of their groups' events.

Perception is one vectorised fold for all of the worker's groups, and a `Belief` is made from it when it is
asked for. *Lasting* beliefs are about facts and deploys. Their evidence is not sent again, so a replica that
loses one stays wrong until it is repaired.

Invariant: memory grows with the inventory, never with the log.
"""

import weakref
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import takewhile

from galewatch.evidence.facts import Fact
from galewatch.evidence.observations import Observations, Observed, Reading, State
from galewatch.evidence.releases import Notice, changes
from galewatch.evidence.samples import Samples
from galewatch.policy.schema import Premise
from galewatch.policy.topology import Touched
from galewatch.policy.world import Edit, Need, World
from galewatch.replica.lineage import Belief, Weigher


class Beliefs:
    def __init__(self, world: World, zone: int) -> None:
        self.world, self.weigher = world, Weigher(zone)
        # A cycle would keep replaced beliefs, and their world, until a full collection.
        self.seen = Observations(world, weakref.proxy(self), gives_hints=True)
        self.stirred: set[Need] = set()
        """Needs whose beliefs have changed, until the stances have been rechecked."""
        self.revised: set[int] = set()
        """Series whose lasting beliefs have changed, until their fingerprints have been taken."""

    # Questions

    def about(self, need: Need) -> list[Belief]:
        brief = self.world.brief(need)
        premises = brief.premises if brief else []
        return self.lasting(need) + [self._premise(need, premise, series) for premise, series, _ in premises]

    def lasting(self, need: Need) -> list[Belief]:
        found = []
        for series in self._lasting_series(need):
            found += [
                *(self._fact(series, one) for one in self.seen.facts.get(series, ())),
                self._deploy(series),
            ]
        return [belief for belief in found if belief]

    def basis(self, need: Need) -> int:
        """The position at which a lasting belief about a need last changed."""
        positions = [0]
        for series in self._lasting_series(need):
            if self.world.is_deploy[series]:
                positions += [notice.position for notice in self._deploys(series)]
            else:
                positions.append(self.seen.changed_at(series))
        return max(positions)

    def _lasting_series(self, need: Need) -> list[int]:
        world, found = self.world, []
        for signal in world.signals_of(need.kind):
            if world.policy.signals[signal].role != "sample":
                found += world.series_about(signal, world.policy.actions[need.kind].target, need.target)
        return found

    def _fact(self, series: int, fact: Fact) -> Belief | None:
        signal = self.world.signal_of(series) or ""
        if (value := fact.value) is None:
            if fact.forgotten is None:
                return None
            claim = f"{signal} was stated, but what it was is no longer kept"
            return Belief("doubt", "", 0.0, claim, 0.0, fact.forgotten, signal, series)
        cited = [one.position for one in takewhile(lambda one: one.value == value, reversed(fact.statements))]
        return self.weigher.observed("fact", signal, value, f"{signal} is {value:g}", signal, series, cited)

    def _deploys(self, series: int) -> list[Notice]:
        return changes(self.seen.histories.by_series.get(series, ()))

    def _deploy(self, series: int) -> Belief | None:
        if not (deploys := self._deploys(series)):
            return None
        signal, claim = self.world.deploy_signal or "", f"{deploys[-1].version} was deployed"
        return self.weigher.observed("deploy", signal, 0, claim, signal, series, [deploys[-1].position])

    def _premise(self, need: Need, premise: Premise, series: list[int]) -> Belief:
        name, signal = premise.condition, self.world.policy.conditions[premise.condition].signal
        readings = {one: self.seen.reading(one, name) for one in series}
        notable = {one: its for one, its in readings.items() if its.state is not State.CLEAR or its.toward}
        symptoms = [self._symptom(one, name, its) for one, its in notable.items()]
        if not symptoms:
            claim = f"{name} is clear on {need.target}"
            since = max((its.since for its in readings.values()), default=0)
            return self.weigher.observed("condition", name, 0, claim, signal, min(series, default=0), [since])
        if len(series) == 1:
            return symptoms[0]
        firing = sum(its.state is State.FIRING for its in notable.values())
        turning = sum(its.toward is not None for its in notable.values())
        claim = (
            f"{name} is firing on {firing} of {need.target}'s {len(series)} instances, turning on {turning}"
        )
        return self.weigher.derived("condition", name, claim, signal, symptoms)

    def _symptom(self, series: int, name: str, reading: Reading) -> Belief:
        signal = self.world.policy.conditions[name].signal
        of = self.world.policy.signals[signal].of
        subject = self.world.subject_name(series, "host" if of == "instance" else of)
        claim, cited = f"{name} is {reading.state} on {subject}", sorted({reading.began, reading.since})
        if reading.toward:
            claim = f"{name} is turning from {reading.state} to {reading.toward} on {subject}"
            cited = [reading.run_began]
        return self.weigher.observed(
            "condition", name, reading.state is State.FIRING, claim, signal, series, cited
        )

    # Changes

    def moved(self, series: int, position: int) -> None:
        self.stirred.update(self.world.needs_reading(series))
        if self.world.policy.signals[self.world.signal_of(series) or ""].role != "sample":
            self.revised.add(series)

    def absorb(self, runs: Iterable[Samples], edits: Iterable[Edit]) -> Iterator[World | Touched]:
        """Folds events, and each edit at its place among them. After a policy it yields the world that was
        replaced, and after a patch what that touched."""
        waiting = deque(edits)
        for run in runs:
            fold_before, end = self.seen.folding(run), run.positions.item(-1) + 1
            while waiting and waiting[0].position < end:
                fold_before(waiting[0].position)
                yield from self._edit(waiting.popleft())
            fold_before(end)
        for edit in waiting:
            yield from self._edit(edit)

    def catch_up(self, time: float, position: int) -> None:
        """Stirs the needs that silence has changed, or that runs in progress may soon."""
        self.seen.expire(time, position)
        for signal, _, table in self.seen.tables:
            for series in self.world.series[signal][table.take_hints()].tolist():
                self.stirred.update(self.world.needs_reading(series))

    def _edit(self, edit: Edit) -> Iterator[World | Touched]:
        """The gate has accepted it, so it cannot be refused here."""
        if edit.policy:
            old, self.world = self.world, self.world.with_policy(edit.policy)
            self.seen.follow_policy(self.world, edit.position)
            self._stir_all()
            yield old
        if edit.patch:
            touched = self.world.apply(edit.patch, edit.time)
            self.seen.follow(touched, edit.position, edit.time)
            yield touched

    def restore(self, saved: Observed) -> None:
        self.seen.restore(saved)
        self._stir_all()

    def _stir_all(self) -> None:
        for series in self.seen.notable():
            self.stirred.update(self.world.needs_reading(series))
