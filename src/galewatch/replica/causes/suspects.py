"""What else could explain a deploy's errors: a dependency, a place, or the whole fleet.

A survey asks a bounded sample of witnesses, drawn by the worker's own seed. It yields beliefs for the
reasoner to weigh, and says how long it is still worth waiting for witnesses that have yet to report. So it
can delay or withdraw a vote, and never supplies one.

Most surveys clear every suspect. Such a *cleared survey* stands for as long as no witness rises, which a
glance can tell.
"""

import math
import weakref
from array import array
from collections import Counter
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Sequence
from functools import cached_property
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.causes import Culprit
from galewatch.evidence.observations import Observations
from galewatch.native.library import Integers
from galewatch.native.witnesses import RISEN, RISING, Slots
from galewatch.policy.catalog import BLANK
from galewatch.policy.sites.names import site_of
from galewatch.policy.world import Need
from galewatch.replica.causes.fleet_snapshot import SPREADS_WITHIN_S, FleetSnapshot, Look
from galewatch.replica.causes.graph import Graph, Rewired
from galewatch.replica.causes.sources import Sources
from galewatch.replica.causes.weighing import (
    BLAMED,
    CLEARED,
    ELSEWHERE_MIN,
    Suspect,
    WeighedWitness,
    may_be_spreading,
    odds,
    odds_of_hosts,
    weigh,
)
from galewatch.replica.causes.witnesses import (
    FAILING,
    NEIGHBOURS_MAX,
    Draws,
    Hearing,
    Onset,
    Witnesses,
    WitnessReading,
)
from galewatch.replica.lineage import Belief

DEPENDENCIES_MAX, DEPENDANTS_FIRST, DEPENDANTS_MAX = 24, 4, 48
DEPTH_MAX, CLOSER_LOOKS_MAX = 8, 3
HOSTS_MAX, NEIGHBOURS_FIRST, RACKS_MAX, RACK_HOSTS_MAX = 4, 3, 2, 10
STALE_AFTER_S, REDRAWN_AFTER_S = 0.25, 30.0
CONVICTED = 300.0
"""Between `CLEARED` and these odds, it is worth waiting for witnesses that have yet to report."""
WELL_CLEARED = 0.1
DOUBTED_FOR_S = 1.0
USUAL_PERIOD_S = 10.0
"""A dependency is waited for this long at least, whatever its own period has seemed to be."""
JITTERED_PERIODS = 0.9
"""A series' period is the longest of its recent gaps, so the last was about this share of it."""
ALERTS_APART_S = 1.0
"""Of two alerts that begin closer together, neither is known to have come first."""
SERVED_S = 2.0
"""Errors that begin so long after a deploy did not begin with it."""

Heard = list[tuple[str, Integers]]
"""Signals, each with the fleet's slots of the witnesses that were read."""


class CoreWitnesses(NamedTuple):
    """The witnesses that every survey of a service asks. Others are asked only if some of these fail."""

    hosts: list[int]
    """All that it fails on."""
    neighbours: dict[int, list[int]]
    """By each of the hosts that are asked."""
    dependencies: list[int]
    dependants: list[int]
    """A few of each dependency's."""
    instances: list[int]
    """A few of each host's."""


class ClearedSurvey(NamedTuple):
    """What a survey went by, if it cleared every suspect and waits for nothing."""

    onset_ts: float
    failing: list[int]
    dependencies: list[int]
    draws: "weakref.ref[Draws]"


class Survey(NamedTuple):
    suspects: tuple[Suspect, ...]
    awaits_s: float
    """0 once guilt is knowable. Otherwise how long it may still be worth waiting."""
    bearing: Hashable
    """It changes only when new evidence could change a conclusion. None if nothing else is implicated."""
    beliefs: list[Belief]
    heard: Heard
    cleared_survey: ClearedSurvey | None = None


class Revisit(NamedTuple):
    is_over: bool
    """The culprit is now seen to be healthy, or has left the inventory."""
    heard: Heard


class Surveyor:
    """For one policy."""

    def __init__(
        self, observations: Observations, graph: Graph, sources: dict[str, Sources], seed: int
    ) -> None:
        self._observations, self._graph, self._sources, self._seed = observations, graph, sources, seed
        self._draws, self._drawn_at, self._epoch_start = (
            Draws(graph, seed),
            observations.time,
            graph.epoch_start,
        )
        self._fleet_snapshots: dict[tuple[str, float, str], FleetSnapshot] = {}
        self._witnesses: dict[tuple[str, float], Witnesses] = {}
        """By signal and rollback's window. All sites' snapshots share them."""

    def follow(self, rewired: Rewired) -> None:
        """The slots in a draw must not come to mean other subjects."""
        if rewired.has_grown or self._epoch_start != self._graph.epoch_start:
            self.start_over()
        self._draws.follow(rewired)

    def start_over(self) -> None:
        """The next survey draws afresh, and no cleared survey stands."""
        self._drawn_at, self._epoch_start = -math.inf, self._graph.epoch_start

    def has_sampled(self, slots: Integers) -> bool:
        """Whether its present view of the whole fleet rests on one of these."""
        listed = slots.tolist()
        return not all(one.sampled_slots.isdisjoint(listed) for one in self._fleet_snapshots.values())

    def refresh(self) -> None:
        """Call it when summaries have changed other than with time, as by a graft."""
        self._fleet_snapshots.clear()
        self._witnesses.clear()

    def _fleet_snapshot(self, kind: str, site: str, time: float) -> FleetSnapshot | None:
        policy = self._observations.world.policy
        action = policy.actions[kind]
        signals = (policy.conditions[one.condition].signal for one in action.when if one.state == "firing")
        if action.reverts_deploy_within_s is None or (signal := next(signals, None)) is None:
            return None
        if time - self._drawn_at > REDRAWN_AFTER_S:
            self._draws, self._drawn_at = Draws(self._graph, self._seed, self._draws), time
            self.refresh()
        key = signal, action.reverts_deploy_within_s
        if (witnesses := self._witnesses.get(key)) is None or time - witnesses.time > STALE_AFTER_S:
            witnesses = self._witnesses[key] = Witnesses(self._sources[signal], self._draws, key[1])
            self._fleet_snapshots = {at: old for at, old in self._fleet_snapshots.items() if at[:2] != key}
        if (*key, site) not in self._fleet_snapshots:
            self._fleet_snapshots[*key, site] = FleetSnapshot(witnesses, site, self._sites)
        return self._fleet_snapshots[*key, site]

    @property
    def _sites(self) -> Collection[str]:
        """Every service has a tenant at its site, and a slice has all tenants."""
        return self._observations.world.topology.sites.numbers

    def inquiry(self, need: Need, time: float) -> "CauseInquiry | None":
        """None unless the action reverts a deploy."""
        if (
            fleet_snapshot := self._fleet_snapshot(need.kind, site_of(need.target, self._sites), time)
        ) is None:
            return None
        part = self._sources[fleet_snapshot.witnesses.signal].part
        return CauseInquiry(
            fleet_snapshot,
            part.fleet_slot("service", self._observations.world.targets["service"][need.target]),
        )

    def revisit(self, culprit: Culprit, since: float, time: float) -> Revisit:
        """Looks at something that was blamed at `since`, for every kind of rollback."""
        fleet_snapshots = dict.fromkeys(
            self._fleet_snapshot(kind, culprit.site(self._sites), time)
            for kind in self._observations.world.policy.actions
        )
        is_place = culprit.kind in ("host", "rack")  # Only signals of instances can speak of one.
        able = [one for one in fleet_snapshots if one and not (is_place and one.witnesses.of != "instance")]
        inquiries = [CauseInquiry(one, BLANK, Onset(since, time), is_wary=True) for one in able]
        found = [inquiry.odds_now(culprit) for inquiry in inquiries]
        # Silence is no recovery. But a signal that says nothing must not outweigh one that says all is well.
        is_over = min(found, default=0) < CLEARED and max(found, default=0) < 1 / CLEARED
        return Revisit(is_over, [one.heard() for one in inquiries])


class CauseInquiry:
    """One survey about a failing service. With a `BLANK` one and an onset, a second look at a culprit."""

    def __init__(
        self, fleet_snapshot: FleetSnapshot, service: int, onset: Onset | None = None, is_wary: bool = False
    ) -> None:
        self._fleet_snapshot, self._witnesses, self._service = (
            fleet_snapshot,
            fleet_snapshot.witnesses,
            service,
        )
        self._graph, self._draws = fleet_snapshot.graph, fleet_snapshot.witnesses.draws
        self._glanced, self._closer_looks = [fleet_snapshot.slots], 0
        self._services, self._until = self._graph.by_service.owner_of, -math.inf
        self._harmless_until = -math.inf
        """It did not cause what was failing by then: when all its failing series were last seen well, or
        if they never were, at the deploy."""
        self._has_bad_samples = False
        self._failing, self._onset = ([], onset) if onset else self._own_failure()
        if is_wary:
            self._onset = self._onset._replace(is_wary=True)
        self._hearing = Hearing(self._witnesses, self._onset)

    @cached_property
    def _fleet(self) -> Look:
        return self._fleet_snapshot.look(self._onset, self._service, self._harmless_until)

    @cached_property
    def _yardstick(self) -> Look:
        """What is only feared of the rest of the fleet must not make a failing witness seem common."""
        if not self._onset.is_wary:
            return self._fleet
        return self._fleet_snapshot.look(
            self._onset._replace(is_wary=False), self._service, self._harmless_until
        )

    @cached_property
    def _has_served(self) -> bool:
        """Whether the series that fail were seen well on the new version. If so, the time at which they
        began to fail does not point at it. Only samples can show that: an alert may have been pending."""
        return (
            self._service != BLANK
            and self._has_bad_samples
            and self._harmless_until - self._witnesses.arrived_at(self._service, self._failing) >= SERVED_S
        )

    @cached_property
    def _circle(self) -> CoreWitnesses:
        hosts, draws = self._failing_hosts(), self._draws
        neighbours = {host: draws.neighbours(host, self._service) for host in draws.among(hosts, HOSTS_MAX)}
        direct = draws.dependencies(self._service)[:DEPENDENCIES_MAX]
        dependants = [other for one in direct for other in draws.dependants(one, DEPENDANTS_FIRST)]
        nearest = [slot for its in neighbours.values() for slot in its[:NEIGHBOURS_FIRST]]
        return CoreWitnesses(hosts, neighbours, direct, dependants, nearest)

    def _slots_of(self, services: list[int]) -> list[int]:
        return [slot for one in services for slot in self._witnesses.slots_of(one)]

    def _glance_at_dependants(self, dependency: int) -> Integers:
        return self._draws.glance_at_dependants(dependency, DEPENDANTS_MAX, self._witnesses.of)

    def first_heard(self) -> Heard:
        """What a survey is likely to read. To learn that costs a fraction of the survey."""
        circle = self._circle
        services = self._slots_of(circle.dependencies + circle.dependants)
        near = np.array([*services, *chain(*circle.neighbours.values())], np.int64)
        glanced = map(self._glance_at_dependants, circle.dependencies)
        return [(self._witnesses.signal, np.concatenate([self._fleet_snapshot.slots, near, *glanced]))]

    def upholds(self, old: ClearedSurvey) -> bool:
        """Whether the failure is the same, and no witness that could accuse a suspect is elevated."""
        circle, witnesses = self._circle, self._witnesses
        if (
            old.draws() is not self._draws
            or self._onset.ts > old.onset_ts
            or not self._fleet_snapshot.is_calm
        ):
            return False
        if circle.dependencies != old.dependencies or not set(self._failing).issuperset(old.failing):
            return False
        others = self._slots_of(circle.dependants) + circle.instances
        if circle.dependencies:
            glanced = np.concatenate(list(map(self._glance_at_dependants, circle.dependencies))).tolist()
            if any(witnesses.trouble(self._slots_of(circle.dependencies))) or self._accuses(glanced, RISEN):
                return False
        if self._accuses(others, RISING):
            return False
        return not witnesses.reader.has_doubts(array("q", others).tobytes(), self._onset.ts)

    def _accuses(self, slots: list[int], least: int) -> bool:
        """Whether one of these is in so much trouble, although its service was not deployed."""
        witnesses = self._witnesses
        return max(trouble := witnesses.trouble(slots), default=0) >= least and not all(
            witnesses.is_deployed(self._services[slot] if witnesses.of == "instance" else slot)
            for slot, its in zip(slots, trouble, strict=True)
            if its >= least
        )

    def _own_failure(self) -> tuple[list[int], Onset]:
        """The slots of its series that are elevated, and since when."""
        witnesses, slots = self._witnesses, array("q", [self._service])
        if witnesses.of == "instance":
            slots = array("q", self._graph.by_service.of(self._service))
        (failing, rose, heard, periods, learnt), self._cited = witnesses.reader.rises(slots.tobytes())
        if not failing:
            fired_ts = witnesses.fired_at(slots.tobytes())
            self._harmless_until = fired_ts - ALERTS_APART_S
            return slots.tolist(), Onset(fired_ts, fired_ts, self._harmless_until)
        rose, period, self._has_bad_samples = sorted(rose), max(periods), True
        self._harmless_until = rose[0] - JITTERED_PERIODS * period
        if not any(learnt):
            self._harmless_until = min(self._harmless_until, witnesses.deployed_at(self._service))
        # A spike may have come just before. But the others were still well one period before they rose.
        began = max(rose[0], rose[:3][-1] - period)
        lately = max(began, sorted(heard)[len(heard) // 2] - 2.5 * period)
        return list(map(int, failing)), Onset(began, lately, began - JITTERED_PERIODS * period)

    def survey(self, time: float) -> Survey:
        if (found := self._weigh(time)).bearing is not None:
            return found
        if self._has_doubts():  # If it takes the past that this worker missed to tell, a yes waits.
            feared = CauseInquiry(self._fleet_snapshot, self._service, is_wary=True)._weigh(time)
            awaits_s = max(found.awaits_s, DOUBTED_FOR_S * (feared.bearing is not None))
            return found._replace(awaits_s=awaits_s, heard=found.heard + feared.heard)
        if found.awaits_s or self._fleet.is_spreading or any(map(_is_in_question, found.suspects[1:])):
            return found
        if self._has_served and time < self._onset.ts + SPREADS_WITHIN_S:
            return found  # One more failure anywhere would count, and a glance could miss that.
        cleared_survey = ClearedSurvey(
            self._onset.ts, self._failing, self._circle.dependencies, weakref.ref(self._draws)
        )
        return Survey(*found[:-1], cleared_survey)

    def _weigh(self, time: float) -> Survey:
        suspects = [self._fleet.suspect]
        if odds(suspects[0]) < CONVICTED or suspects[0].depth < ELSEWHERE_MIN:
            circle = self._circle
            self._hearing.fetch(circle.dependencies + circle.dependants, circle.instances)
            self._await(self._fleet.odds_of_most, [self._fleet.due])
            suspects += [*self._dependencies(), *self._places(circle.hosts, circle.neighbours)]
        if cause := weigh(suspects):
            suspects = [replace(one, is_implicated=one.cause == cause) for one in suspects]
        elif self._fleet.is_spreading:
            self._give_time_to_spread()
            if any(odds(one) >= CLEARED for one in suspects if one.cause.kind != "fleet"):
                self._until = max(self._until, time + DOUBTED_FOR_S)  # So the slot escalates, and pages.
        elif self._may_be_the_first_victim(suspects):
            self._give_time_to_spread()
        return Survey(
            tuple(suspects),
            max(0.0, self._until - time),
            cause.kind if cause and cause.kind == "host" else cause,
            [self._belief(one) for one in suspects if one.is_implicated or one.cause.kind == "fleet"],
            [self.heard()],
        )

    def _may_be_the_first_victim(self, suspects: list[Suspect]) -> bool:
        """Of an outage that has yet to show in its cause."""
        are_new = (ts > self._onset.ts - SPREADS_WITHIN_S for ts in self._fleet.failing.values())
        if self._has_served and (self._draws.dependencies(self._service) or any(are_new)):
            return True
        return self._fleet.is_rising and (
            any(map(_has_failing_witness, suspects))
            or self._onset.ts - self._witnesses.deployed_at(self._service) >= SERVED_S
        )

    def _slots(self) -> Slots:
        """All that it has read."""
        return array("q", self._hearing.readings).tobytes() + b"".join(
            [its.tobytes() for its in self._glanced]
        )

    def heard(self) -> tuple[str, Integers]:
        return self._witnesses.signal, np.frombuffer(self._slots(), np.int64)

    def _has_doubts(self) -> bool:
        """Whether a wary reading would differ."""
        return self._witnesses.reader.has_doubts(self._slots(), self._onset.ts)

    def odds_now(self, culprit: Culprit) -> float:
        """0 if it has left, or if only fresh deploys are left to ask, so that nothing more will be learnt."""
        if culprit.kind == "fleet":
            return self._fleet.odds_of_most
        if culprit.kind == "dependency":
            if (slot := next(iter(self._graph.services.slots_of(culprit.name)), None)) is None:
                return 0
            self._hearing.fetch([slot])
            self._hearing.overlook_stragglers(slot)
            return math.inf if self._hearing.service(slot).ratio >= FAILING else self._dependency(slot, 1)[1]
        if culprit.kind == "rack":
            suspect, _ = self._rack(culprit.name, [])
        elif hosts := self._graph.hosts.slots_of(culprit.name):
            suspect, _ = self._place_of_hosts(culprit, hosts, NEIGHBOURS_MAX, hosts)
        else:
            return 0
        return 0 if all(one.is_deployed for one in suspect.witnesses) else odds(suspect)

    def _belief(self, suspect: Suspect) -> Belief:
        found, signal = odds(suspect), self._witnesses.signal
        confidence = round(max(found, 1) / (1 + found), 3)
        return Belief("suspect", suspect.cause.kind, found, suspect.claim, confidence, self._cited, signal)

    def _await(self, found: float, dues: Iterable[float]) -> None:
        if CLEARED < found < CONVICTED:
            self._until = max([self._until, *dues])

    def _give_time_to_spread(self) -> None:
        self._until = max(self._until, self._onset.ts + SPREADS_WITHIN_S)

    def _await_spread(
        self, heard: Iterable[tuple[WeighedWitness, WitnessReading]], background: float
    ) -> None:
        """An outage strikes one witness after another, so at first those that are well do not clear it."""
        fresh = [
            one for one, its in heard if one.ratio <= 1 or its.rose_at > self._onset.ts - SPREADS_WITHIN_S
        ]
        if may_be_spreading(fresh, background):
            self._give_time_to_spread()

    def _witness(self, service: int, ratio: float, weight: float = 1.0) -> WeighedWitness:
        return WeighedWitness(
            self._graph.services[service], ratio, self._witnesses.is_deployed(service), weight
        )

    # Dependencies

    def _dependencies(self) -> Iterator[Suspect]:
        """The service's own, and those of each that fails."""
        asked, level, hearing = {self._service}, [self._service], self._hearing
        for depth in range(1, DEPTH_MAX + 1):
            if not (
                ahead := {one for its in level for one in self._fleet_snapshot.dependencies(its)} - asked
            ):
                return
            if len(ahead) > DEPENDENCIES_MAX:
                ahead = set(
                    sorted(ahead, key=lambda one: (not self._fleet_snapshot.fails(one), one))[
                        :DEPENDENCIES_MAX
                    ]
                )
            hearing.fetch(ahead)
            ranked = sorted(ahead, key=lambda one: (-hearing.service(one).ratio, one))
            level = []
            for dependency in ranked[: max(0, DEPENDENCIES_MAX + 1 - len(asked))]:
                asked.add(dependency)
                suspect, found = self._dependency(dependency, depth)
                yield suspect
                passes_it_on = [dependency] * (hearing.service(dependency).ratio >= FAILING)
                if found >= CONVICTED:  # All that is left to ask is whether it has a cause in turn.
                    level = passes_it_on
                    break
                level += passes_it_on

    def _dependency(
        self,
        dependency: int,
        depth: int,
    ) -> tuple[Suspect, float]:
        """Also its odds. Only a few of its dependants are asked, unless a glance shows that some fail."""
        self._glanced.append(glanced := self._glance_at_dependants(dependency))
        asked = DEPENDANTS_FIRST
        if self._closer_looks < CLOSER_LOOKS_MAX and self._witnesses.any_undeployed_rising(glanced):
            asked, self._closer_looks = DEPENDANTS_MAX, self._closer_looks + 1
        hearing, name, apart = self._hearing, self._graph.services[dependency], (self._service, dependency)
        others = [one for one in self._draws.dependants(dependency, asked) if one not in apart]
        hearing.fetch(others)
        reading, *readings = (self._fleet_snapshot.read(hearing, one) for one in (dependency, *others))
        is_victim = self._is_broken_in_a_cycle(dependency, reading)

        def voice(service: int, its: WitnessReading) -> WeighedWitness:
            if its.ratio > 1 and (
                is_victim
                or (service != dependency and self._is_broken_regardless(service, its, dependency, reading))
                or (reading.ratio < 1 and self._fails_by_a_deploy(service, dependency))
            ):
                return self._witness(service, 1.0)
            # Once a dependency has recovered, only a dependant that has failed since still accuses it.
            is_outdated = service != dependency and reading.ratio < 1 and its.bad_at < reading.calm_at
            is_void = its.ratio > 1 and (is_outdated or self._has_other_cause(service, dependency))
            return self._witness(service, 1.0 if is_void else its.ratio)

        itself, dependants = voice(dependency, reading), tuple(map(voice, others, readings))
        background = self._yardstick.background
        if itself.ratio > 1 or any(one.ratio > 1 and not one.is_deployed for one in dependants):
            background = self._yardstick.background_without(
                {
                    dependency,
                    *self._draws.all_dependants(dependency).intersection(self._fleet_snapshot.sampled),
                }
            )
        state = _state(reading, self._onset) + " after a deploy of its own" * itself.is_deployed
        claim = f"its dependency {name} {state}" + _tally(", and of", "other dependants", dependants)
        suspect = Suspect(Culprit("dependency", name), claim, background, dependants, itself, depth)
        found = odds(suspect)
        if reading.heard < self._onset.ts and found < CONVICTED:
            self._until = max(self._until, reading.due, reading.heard + 1.25 * USUAL_PERIOD_S)
        undeployed = [its for one, its in zip(dependants, readings, strict=True) if not one.is_deployed]
        self._await(found, [reading.due, *(its.due for its in undeployed)])
        if found < BLAMED:
            self._await_spread(zip(dependants, readings, strict=True), background)
            if undeployed and all(its.heard < self._onset.ts for its in undeployed):
                # Its dependants may show an outage first, so its own word is not enough.
                due = min(max(its.due for its in undeployed), self._onset.ts + SPREADS_WITHIN_S)
                self._until = max(self._until, due)
        return suspect, found

    def _is_downstream(self, service: int) -> bool:
        return self._service != BLANK and service in self._draws.downstream(self._service)

    def _may_have_broken(self, witness: int, reading: WitnessReading) -> bool:
        """Whether the deploy itself explains a failure: it is of a dependant, and did not come first."""
        return self._is_downstream(witness) and not -math.inf < reading.rose_at <= self._harmless_until

    def _is_broken_in_a_cycle(self, dependency: int, reading: WitnessReading) -> bool:
        """Whether the deploy explains a dependency's failure: it did not come first, something points at the
        deploy, and there is a way round the cycle on which no service is seen to be well."""
        if not self._is_downstream(dependency) or -math.inf < reading.rose_at <= self._onset.well_at:
            return False
        if self._is_tied_with(dependency, reading):
            return False
        downstream = self._draws.downstream(self._service)

        def may_pass_it_on(services: set[int]) -> set[int]:
            self._hearing.fetch(between := services & downstream - {self._service})
            unwell = {one for one in between if self._hearing.service(one).ratio >= 1}
            return unwell | services & {self._service}

        if self._service in self._upstream(dependency, may_pass_it_on):
            return True
        if reading.ratio > 1 and self._came_later(dependency, reading):  # Those between may show it next.
            self._give_time_to_spread()
        return False

    def _is_tied_with(self, dependency: int, reading: WitnessReading) -> bool:
        """Whether nothing tells which of the two broke the other: the service's errors do not keep to a part
        of its instances, and were not seen a sample sooner. That they began with its deploy is no proof."""
        return (
            dependency in self._draws.dependencies(self._service)  # Farther ones act only through these.
            and self._fleet_snapshot.fails(self._service)
            and not self._came_later(dependency, reading)
        )

    def _is_broken_regardless(
        self, witness: int, its: WitnessReading, dependency: int, reading: WitnessReading
    ) -> bool:
        """Whether the deploy explains the failure of a dependency's other dependant, though it does not
        explain the dependency's own `reading`."""
        if not self._may_have_broken(witness, its):
            return False
        if not self._is_downstream(dependency):
            return True
        # In a cycle every such witness is downstream of the deploy, if only by way of the dependency.
        other_ways = self._upstream(witness, lambda services: services - {dependency})
        return reading.ratio < FAILING and (self._came_later(witness, its) or self._service in other_ways)

    def _came_later(self, other: int, reading: WitnessReading) -> bool:
        """Whether another service has begun to fail, but was seen well after this one had."""
        _, rose, _, periods, _ = self._rises(self._witnesses.slots_of(other))
        well_at = reading.rose_at - ALERTS_APART_S
        if rose:
            well_at = _second(rose) - JITTERED_PERIODS * max(periods)
        return well_at >= _second(self._rises(self._failing)[1] or [self._onset.ts])

    def _rises(self, slots: list[int]) -> list[list[float]]:
        return self._witnesses.reader.rises(array("q", slots).tobytes())[0]

    def _fails_by_a_deploy(self, service: int, suspect: int) -> bool:
        """Whether a chain of failing dependencies leads to one that was just deployed, the suspect apart."""
        failing = self._upstream(
            service, lambda its: set(filter(self._fleet_snapshot.fails, its - {suspect}))
        )
        return any(map(self._witnesses.is_deployed, failing))

    def _upstream(self, service: int, among: Callable[[set[int]], set[int]]) -> Iterator[int]:
        """Its dependencies to any depth, nearest first, through those that `among` keeps."""
        asked, level = {service}, {service}
        while level:
            ahead = {one for its in level for one in self._fleet_snapshot.dependencies(its)} - asked
            asked |= ahead
            yield from (level := among(ahead))

    def _has_other_cause(self, service: int, suspect: int) -> bool:
        """Whether a service unrelated to the suspect explains a witness's failure."""
        fleet_snapshot = self._fleet_snapshot
        its, suspects = fleet_snapshot.dependencies(service), fleet_snapshot.dependencies(suspect)
        passed_on = suspects if fleet_snapshot.fails(suspect) else []
        return service != suspect and any(
            one != suspect and one not in passed_on and suspect not in fleet_snapshot.dependencies(one)
            for one in filter(fleet_snapshot.fails, its)
        )

    # Places

    def _failing_hosts(self) -> list[int]:
        hosts = self._graph.by_host.owner_of
        return sorted({hosts[slot] for slot in self._failing}) if self._witnesses.of == "instance" else []

    def _neighbours(self, hosts: list[int], each: int) -> list[int]:
        return [slot for host in hosts for slot in self._draws.neighbours(host, self._service)[:each]]

    def _places(self, hosts: list[int], neighbours: dict[int, list[int]]) -> Iterator[Suspect]:
        """The hosts that it fails on. Racks are asked only if the hosts are accused, or cannot speak."""
        # A failing place fails them all, so a few can clear it.
        for asked in NEIGHBOURS_FIRST, NEIGHBOURS_MAX:
            slots = [slot for its in neighbours.values() for slot in its[:asked]]
            self._hearing.fetch((), slots)
            if asked < NEIGHBOURS_MAX and all(self._hearing.readings[slot].ratio >= 1 for slot in slots):
                continue
            voices = self._voices(slots)
            found = [
                self._place(Culprit("host", self._graph.hosts[host]), its[:asked], voices, hosts)
                for host, its in neighbours.items()
            ]
            if (place := odds_of_hosts(odds(suspect) for suspect, _ in found)) < WELL_CLEARED:
                break
        self._await(place, (due for _, due in found))
        if place < BLAMED:
            witnesses = (one for suspect, _ in found for one in suspect.witnesses)
            heard = zip(witnesses, map(self._hearing.readings.__getitem__, slots), strict=True)
            self._await_spread(heard, min((suspect.background for suspect, _ in found), default=1.0))
        yield from (suspect for suspect, _ in found)
        is_mute = all(one.is_deployed for suspect, _ in found for one in suspect.witnesses)
        if place > 2 or (is_mute and place > CLEARED):
            for rack, count in Counter(self._graph.racks[host] for host in hosts).most_common(RACKS_MAX):
                suspect, due = self._rack(rack, hosts)
                self._await(odds(suspect), [due])
                yield replace(suspect, share=count / len(hosts))

    def _rack(self, rack: str, apart: list[int]) -> tuple[Suspect, float]:
        in_rack = self._graph.racks.slots_of(rack)
        asked = self._draws.among(list(set(in_rack).difference(apart)), RACK_HOSTS_MAX)
        return self._place_of_hosts(Culprit("rack", rack), asked, 2, in_rack)

    def _place_of_hosts(
        self, cause: Culprit, asked: list[int], each: int, hosts: list[int]
    ) -> tuple[Suspect, float]:
        slots = self._neighbours(asked, each)
        self._hearing.fetch((), slots)
        return self._place(cause, slots, self._voices(slots), hosts)

    def _voices(self, slots: list[int]) -> dict[int, int]:
        """How many of these instances each service has."""
        voices, services = dict[int, int](), self._services
        for slot in slots:
            voices[services[slot]] = voices.get(services[slot], 0) + 1
        return voices

    def _fails_by_a_dependency(self, service: int) -> bool:
        return self._fleet_snapshot.has_failing_dependency(service) and self._fleet_snapshot.fails(service)

    def _fails_only_there(self, service: int, slot: int) -> bool:
        """Whether an instance fails with its host, while its service has since been seen well elsewhere.
        A bad deploy of something that it depends on would not spare the other instances."""
        if not self._fleet_snapshot.is_local(slot):
            return False
        self._hearing.fetch([service])
        readings = self._hearing.readings
        others = (readings[one] for one in self._witnesses.slots_of(service))
        return any(one.ratio < 1 and one.heard > readings[slot].rose_at for one in others)

    def _has_cause_elsewhere(self, service: int, slot: int) -> bool:
        """Whether a failing instance is no witness against its host."""
        if self._fails_by_a_dependency(service):
            return True
        may_be_a_victim = self._may_have_broken(service, self._hearing.readings[slot])
        return may_be_a_victim and not self._fails_only_there(service, slot)

    def _place(
        self, cause: Culprit, slots: list[int], voices: dict[int, int], hosts: list[int]
    ) -> tuple[Suspect, float]:
        """Also until when its witnesses are worth waiting for."""
        witnesses, due, background, is_accused = [], -math.inf, self._yardstick.background, False
        services, readings, names = self._services, self._hearing.readings, self._graph.services
        for slot in slots:
            service, reading = services[slot], readings[slot]
            ratio, is_deployed = reading.ratio, self._witnesses.is_deployed(service)
            if ratio > 1:
                ratio = 1.0 if self._has_cause_elsewhere(service, slot) else ratio
                is_accused |= ratio > 1 and not is_deployed
            if reading.due > due and not is_deployed:
                due = reading.due
            witnesses.append(WeighedWitness(names[service], ratio, is_deployed, 1 / voices[service]))
        if is_accused:
            background = self._yardstick.background_without(voices, hosts)
        claim = _tally(f"on the {cause.kind} {cause.name}, of", "other instances", witnesses)
        claim = claim or f"nothing else is known to run on the {cause.kind} {cause.name}"
        return Suspect(cause, claim, background, tuple(witnesses)), due


def _second(times: list[float]) -> float:
    """The second earliest, or the only one. The earliest may be a spike's."""
    return sorted(times)[:2][-1]


def _has_failing_witness(suspect: Suspect) -> bool:
    return any(one.ratio >= FAILING and not one.is_deployed for one in suspect.witnesses)


def _is_in_question(suspect: Suspect) -> bool:
    """Whether witnesses beyond the circle had to be asked about it, or several speak against it."""
    is_beyond = suspect.cause.kind == "rack" or suspect.depth > 1
    return is_beyond or sum([one.ratio > 1 and not one.is_deployed for one in suspect.witnesses]) > 1


def _state(reading: WitnessReading, onset: Onset) -> str:
    if reading.ratio >= FAILING:
        return "is failing"
    if reading.heard < onset.ts:
        return "has not been heard since"
    return "looks well" if reading.ratio < 1 else "may be failing"


def _tally(opening: str, what: str, witnesses: Sequence[WeighedWitness]) -> str:
    failing, well, undeployed = 0, 0, []
    for one in witnesses:
        if one.ratio < 1:
            well += 1
        elif one.ratio >= FAILING:
            failing += 1
            undeployed += [] if one.is_deployed else [one.name]
    named = f" ({len(undeployed)} with no deploy, such as {undeployed[0]})" if undeployed else ""
    return (
        f"{opening} {len(witnesses)} {what} {failing} fail{named} and {well} look well" if witnesses else ""
    )
