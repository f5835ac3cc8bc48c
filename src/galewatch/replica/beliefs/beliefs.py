"""What one worker's replicas believe, from their own reading of their groups' events.

Perception is one vectorised fold for all of the worker's groups, and a `Belief` is made from it when it is
asked for. *Lasting* beliefs are about facts and deploys. Their evidence is not sent again, so a replica that
loses one stays wrong until it is repaired.

Invariant: memory grows with the inventory, never with the log.
"""

import weakref
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property, partial
from itertools import takewhile
from typing import NamedTuple

import numpy as np

from galewatch.evidence.deploys.census import Census
from galewatch.evidence.deploys.releases import DeployNotice, changes
from galewatch.evidence.facts.facts import Fact
from galewatch.evidence.fleet import FleetView
from galewatch.evidence.frames.dealing import resolver_for
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import ConditionReading, Observations, State
from galewatch.evidence.retraction import Retraction
from galewatch.evidence.stored import split
from galewatch.gate.state.memory import Retracted
from galewatch.native.layouts import FIRING
from galewatch.policy.catalog import Numbers
from galewatch.policy.slices.audience import reads_across
from galewatch.policy.slices.cut import Cut, MoveCut
from galewatch.policy.slices.slice import Slice
from galewatch.policy.topology import Touched
from galewatch.policy.world import Edit, Need, World
from galewatch.replica.beliefs.foresight import SERIES_EXAMINED_MAX, Foresight
from galewatch.replica.beliefs.readers import group_numbers
from galewatch.replica.beliefs.steps import BeliefStep, Change, PastEvidence
from galewatch.replica.beliefs.unseen import Unseen
from galewatch.replica.causes.graph import Graph, Rewirer
from galewatch.replica.causes.surroundings import Surroundings
from galewatch.replica.lineage import Belief, Recent, Weigher

RECENT_SERIES_MAX = 16


class CalmMove(NamedTuple):
    """A patch has only moved some healthy instances of a service, on which no other target's needs rest."""

    service: str


Effect = World | Touched | CalmMove | Retraction | PastEvidence
"""Of a policy, the world that it replaced. Of a patch, what it touched. Of any other change, itself."""


def _seconds_among(groups: set[str]) -> dict[str, str]:
    ordered = sorted(groups) if len(groups) > 1 else []
    return dict(zip(ordered, ordered[1:] + ordered[:1], strict=True))


class Beliefs:
    def __init__(
        self, part: Slice, zone: int, graph: Graph | None = None, groups: Iterable[str] = ()
    ) -> None:
        """A slice of the whole fleet needs no `graph` and no `groups`."""
        self.part, self.world, self.weigher, self._zone = part, part.world, Weigher(zone), zone
        self.graph = graph or Graph.of(part.world.topology)
        self._rewirer = Rewirer(part.world.topology, self.graph)
        self._reads_across = reads_across(part.world.policy)
        # A cycle would keep replaced beliefs, and their world, until a full collection.
        self.observations = Observations(
            part.world, weakref.proxy(self), gives_hints=True, numbers=part, stands_alone=part.is_whole
        )
        self.foresight = Foresight(self.observations)
        self.surroundings = Surroundings(self.observations, part, self.graph, zone)
        self.groups, self._is_seated = set(groups), False
        self.seconds = _seconds_among(self.groups)
        """For each of its groups: the one that seconds it on its services. A lone group has none."""
        self.unseen = Unseen(part.world.topology, self.groups)
        self.stirred: set[Need] = set()
        """Needs whose beliefs have changed, until the stances have been rechecked."""
        self.nearer: set[Need] = set()
        """The same, for those on which samples may have done no more than was foreseen."""
        self.repeated: set[Need] = set()
        """Rollbacks whose services have only repeated their versions."""
        self.revised: set[int] = set()
        """Series whose lasting beliefs have changed, until their fingerprints have been taken."""

    # Questions

    @cached_property
    def group_numbers(self) -> Numbers:
        """The numbers of its groups. They are kept until its groups, or the world's, change."""
        return group_numbers(self.world, self.groups)

    def about(self, need: Need, censuses: list[Census] | None = None) -> list[Belief]:
        """Lists its beliefs about a need. A caller that has just taken the need's `censuses` passes them."""
        if censuses is None:
            censuses = self.observations.censuses.of(need) if self.world.knows(need) else []
        return self.lasting(need) + [self._premise(need, census) for census in censuses]

    def lasting(self, need: Need) -> list[Belief]:
        found = []
        for series in self._lasting_series(need):
            found += [
                *(self._fact(series, one) for one in self.observations.facts.get(series, ())),
                self._deploy(series),
            ]
        return [belief for belief in found if belief]

    def recent(self, need: Need) -> tuple[tuple[Recent, ...], list[int]]:
        """The last values of the need's most telling series, and the positions of the newest of them."""
        found, positions, summaries = list[Recent](), list[int](), self.surroundings.summaries
        for census in self.observations.censuses.of(need):
            condition = census.premise.condition
            for subject in self._most_telling(list(census.instances), condition, RECENT_SERIES_MAX):
                series, name = self._telling_member(subject, condition)
                table, signal = (
                    self.observations.tables.by_condition[name],
                    self.world.policy.conditions[name].signal,
                )
                summary, symptom = summaries.rows[summaries.places[series]], summaries.symptoms.get(signal)
                usual = symptom.sign * float(summary["usual"]) if symptom and summary["learnt"] else None
                rows = list(table.rows_of(self.observations.tables.slots.item(series)))
                for row in sorted(rows, key=lambda row: row["state"] != FIRING)[:1]:
                    kept = ~np.isnan(row["value"])  # Which leaves out what has been retracted.
                    found.append(
                        Recent(self._subject(series), signal, tuple(row["value"][kept].tolist()), usual)
                    )
                    positions += row["position"][kept].tolist()
        return tuple(found[:RECENT_SERIES_MAX]), sorted(filter(None, positions), reverse=True)

    def _subject(self, series: int) -> str:
        of = self.world.policy.signals[self.world.signal_of(series) or ""].of
        return self.world.subject_name(series, "host" if of == "instance" else of)

    def basis(self, need: Need) -> int:
        """The position at which a lasting belief about a need last changed."""
        positions = [0]
        for series in self._lasting_series(need):
            if self.world.is_deploy[series]:
                positions += [notice.position for notice in self._deploys(series)]
            else:
                positions.append(self.observations.changed_at(series))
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

    def _deploys(self, series: int) -> list[DeployNotice]:
        return changes(self.observations.histories.by_series.get(series, ()))

    def _deploy(self, series: int) -> Belief | None:
        if not (deploys := self._deploys(series)):
            return None
        signal, claim = self.world.deploy_signal or "", f"{deploys[-1].version} was deployed"
        return self.weigher.observed("deploy", signal, 0, claim, signal, series, [deploys[-1].position])

    def _premise(self, need: Need, census: Census) -> Belief:
        name, series = census.premise.condition, list(census.instances)
        signal = self.world.policy.conditions[name].signal
        telling = self._most_telling(series, census.table_name, SERIES_EXAMINED_MAX)
        readings = {number: self.observations.reading(number, census.table_name) for number in telling}
        notable = {one: its for one, its in readings.items() if its.state is not State.CLEAR or its.toward}
        symptoms = [self._symptom(one, name, its) for one, its in notable.items()]
        if not symptoms:
            claim = f"{name} is clear on {need.target}"
            since = max((its.since for its in readings.values()), default=0)
            return self.weigher.observed("condition", name, 0, claim, signal, min(series, default=0), [since])
        if census.total == 1:
            return symptoms[0]
        share = f"{census.agreeing} of {need.target}'s {census.total} instances"
        claim = f"{name} is {census.premise.state} on {share}"
        if len(readings) == len(series):
            claim += f", turning on {sum(its.toward is not None for its in notable.values())}"
        return self.weigher.derived("condition", name, claim, signal, symptoms)

    def _most_telling(self, series: list[int], condition: str, count: int) -> list[int]:
        """Of a wide target, a belief rests on a few series: first those that fire, or are about to."""
        if len(series) <= count:
            return series
        near = self.observations.tables.near(condition, self.observations.tables.slots_of(series), FIRING, 1)
        return [series[at] for at in np.argsort(near == 0, kind="stable")[:count]]

    def _telling_member(self, series: int, condition: str) -> tuple[int, str]:
        """The member that a condition with `any` has its run or its state from."""
        if len(members := self.observations.members(series, condition)) == 1:
            return members[0]
        whole, readings = (
            self.observations.reading(series, condition),
            {one: self.observations.reading(*one) for one in members},
        )
        if whole.toward:
            return next(one for one, its in readings.items() if its.run_began == whole.run_began)
        return next(one for one, its in readings.items() if its.since == whole.since)

    def _symptom(self, series: int, name: str, reading: ConditionReading) -> Belief:
        series, member = self._telling_member(series, name)
        signal = self.world.policy.conditions[member].signal
        subject = self._subject(series)
        claim, cited = f"{name} is {reading.state} on {subject}", sorted({reading.began, reading.since})
        if reading.toward:
            claim = f"{name} is turning from {reading.state} to {reading.toward} on {subject}"
            cited = [reading.run_began]
        return self.weigher.observed(
            "condition", name, reading.state is State.FIRING, claim, signal, series, cited
        )

    # Changes

    def seat(self, groups: Iterable[str]) -> None:
        """It gets these groups' events from now on."""
        self.groups, self._is_seated = set(groups), False
        self.seconds = _seconds_among(self.groups)
        vars(self).pop("group_numbers", None)
        if not self.part.is_whole:
            self.unseen.seat(self.groups)

    def moved(self, series: int, position: int) -> None:
        role = self.world.policy.signals[self.world.signal_of(series) or ""].role
        stated = self.repeated if self.observations.deploys.is_noting_a_repeat else self.stirred
        (self.nearer if role == "sample" else stated).update(self.world.needs_reading(series))
        if role != "sample":
            self.revised.add(series)
        if role == "deploy":
            self.surroundings.redeployed([self.world.subject_of(series)])

    def absorb(self, runs: Iterable[Samples], changes: Sequence[Change]) -> Iterator[Effect]:
        """Folds events, and each change at its place among them. It yields each change's effect."""
        waiting = deque(changes)
        for run in (run for run in runs if len(run.series)):
            resolver = resolver_for(run, self.part)
            fold_before, end = self.observations.folding(run, resolver), run.positions.item(-1) + 1
            unsummarised = resolver.samples
            while waiting and waiting[0].position < end:
                fold_before((change := waiting.popleft()).position)
                if self._may_end_summaries(change):
                    folded, unsummarised = unsummarised.split_after(change.position - 1)
                    self.surroundings.take(folded)
                yield from self._change(change)
            fold_before(end)
            self.surroundings.take(unsummarised)
        for change in waiting:
            yield from self._change(change)
        if changes and self.part.is_whole:
            self.surroundings.rewire(self._rewirer.take())

    def _may_end_summaries(self, change: Change) -> bool:
        """If not, the events before it may as well be summarised after it, along with the rest."""
        if isinstance(change, BeliefStep):
            return bool(change.retracted or (isinstance(change.cut, Cut) and change.cut.dropped))
        return not isinstance(change, Edit)

    def catch_up(self, time: float, position: int, survey: FleetView | None) -> None:
        """Ends a pass. Stirs the needs that silence has changed, or that runs in progress may soon."""
        self.observations.expire(time, position, survey)
        self.foresight.stir(self.stirred, self.nearer)
        if not self._is_seated:
            slots = self.world.targets["service"]
            lacks_a_symptom = not self.unseen.signals.isdisjoint(self.surroundings.sources)
            names = slots if lacks_a_symptom else self.unseen.names["service"]
            self.surroundings.seat(self.groups, {slots[name] for name in names})
        self._is_seated = True

    def _change(self, change: Change) -> Iterator[Effect]:
        """The gate has accepted it, so it cannot be refused here."""
        if isinstance(change, Edit):
            if change.policy:
                self.world.free_dropped_signals(change.policy, change.time)
                self.part = Slice.whole(self.world.with_policy(change.policy))
                yield self._follow_policy(change.position)
            if patch := change.patch:
                self._rewirer.note(patch, touched := self.world.apply(patch, change.time))
                yield self._follow(touched, change)
        elif isinstance(change, BeliefStep):
            yield from self._step(change)
        elif isinstance(change, Retracted):
            self.observations.retract(change.retraction, change.position)
            self.surroundings.retract([change])
            yield change.retraction
        else:
            yield self._take_past(change)

    def _step(self, step: BeliefStep) -> Iterator[Effect]:
        if isinstance(cut := step.cut, MoveCut):
            self._is_seated &= not self.unseen
            take_if_calm = None if self._reads_across else partial(self._take_if_calm, step)
            touched = self.part.follow_unless_calm(cut, step.time, take_if_calm)
            yield self._follow(touched, step) if touched else CalmMove(self.part.name_of_service(cut.service))
        elif cut:
            self.unseen.follow(cut, touched := self.part.follow(cut, step.time))
            has_other_unseen = self.unseen and (touched.joined["service"] or touched.left["service"])
            self._is_seated &= not (cut.arrived or cut.departed or touched.groups_changed or has_other_unseen)
            yield self._follow(touched, step)
        elif step.rewiring:
            self.surroundings.rewire(step.rewiring)
        elif step.policy:
            self.observations.finish_verdicts()
            self.part.follow_policy(step.policy, step.time)
            yield self._follow_policy(step.position)
        elif step.retracted:
            yield from self._change(step.retracted)

    def _take_if_calm(self, step: BeliefStep, service: int, left: list[int], joined: list[int]) -> bool:
        if is_calm := self.observations.follow_calm_move(service, left, joined, step.position, step.time):
            self.surroundings.summaries.forget_subjects("instance", left)
        return is_calm

    def _follow_policy(self, position: int) -> World:
        old, self.world = self.world, self.part.world
        self._reads_across = reads_across(self.world.policy)
        if not self.part.is_whole:
            self.unseen.follow_policy(old.policy, self.world.policy)
        self.observations.follow_policy(self.world, position)
        self.start_afresh(self.surroundings)
        return old

    def _follow(self, touched: Touched, edit: Edit | BeliefStep) -> Touched:
        self.observations.follow(touched, edit.position, edit.time)
        self.surroundings.follow(touched)
        if left := touched.left["service"]:  # A slice may give their slots to others within an epoch.
            self.revised.update(self.world.catalog.series_of("service", left).tolist())
        if touched.groups_changed:
            vars(self).pop("group_numbers", None)
        if touched.grew:
            self.foresight = Foresight(self.observations, self.foresight)
        return touched

    def _take_past(self, past: PastEvidence) -> PastEvidence:
        series = split.of_targets(self.world, past.targets)
        self.observations.drop(series)
        self.observations.restore(*past.parts)
        arrived = {of: self.unseen.names[of].intersection(names) for of, names in past.targets.items()}
        newly_read = [self.world.series[name] for name in past.signals.intersection(self.world.series)]
        self.surroundings.start_over(np.concatenate([split.of_targets(self.world, arrived), *newly_read]))
        self.unseen.have_been_seen(past)
        self.foresight, self._is_seated = Foresight(self.observations, self.foresight), False
        self.revised.update(series.tolist())
        for one in np.intersect1d(series, self.observations.notable()).astype(np.int64).tolist():
            self.stirred.update(self.world.needs_reading(one))
        return past

    def start_afresh(self, earlier: Surroundings | None) -> None:
        """Call it once the fold is restored. Summaries outlast that, since the gate has none to give."""
        self.surroundings = Surroundings(self.observations, self.part, self.graph, self._zone, earlier)
        self.foresight, self._is_seated = Foresight(self.observations, self.foresight), False
        for series in self.observations.notable():
            self.stirred.update(self.world.needs_reading(series))
