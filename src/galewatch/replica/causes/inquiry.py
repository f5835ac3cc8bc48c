"""Asks what else could explain a deploy's errors: a dependency, a place, or the whole fleet."""

import math
import weakref
from array import array
from functools import cached_property
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.causes import Culprit
from galewatch.native.library import Integers
from galewatch.native.witnesses import RISEN, RISING, Slots
from galewatch.replica.causes.dependencies import (
    DEPENDANTS_FIRST,
    DEPENDENCIES_MAX,
    Dependencies,
    glance_at_dependants,
)
from galewatch.replica.causes.failure import (
    CONVICTED,
    SERVED_S,
    Failure,
)
from galewatch.replica.causes.fleet_snapshot import SPREADS_WITHIN_S, FleetSnapshot
from galewatch.replica.causes.places import NEIGHBOURS_FIRST, Places
from galewatch.replica.causes.survey import ClearedSurvey, Heard, Survey
from galewatch.replica.causes.weighing import (
    CLEARED,
    ELSEWHERE_MIN,
    Suspect,
    odds,
    weigh,
)
from galewatch.replica.causes.witnesses import (
    FAILING,
    NEIGHBOURS_MAX,
    Onset,
)
from galewatch.replica.lineage import Belief

HOSTS_MAX = 4
DOUBTED_FOR_S = 1.0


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


class CauseInquiry:
    """Surveys a failing service. With a `BLANK` one and an onset, it looks again at a culprit."""

    def __init__(
        self, fleet_snapshot: FleetSnapshot, service: int, onset: Onset | None = None, is_wary: bool = False
    ) -> None:
        self._failure = Failure(fleet_snapshot, service, onset, is_wary)

    @cached_property
    def _core(self) -> CoreWitnesses:
        failure = self._failure
        hosts, draws = self._failing_hosts(), failure.draws
        neighbours = {host: draws.neighbours(host, failure.service) for host in draws.among(hosts, HOSTS_MAX)}
        direct = draws.dependencies(failure.service)[:DEPENDENCIES_MAX]
        dependants = [other for slot in direct for other in draws.dependants(slot, DEPENDANTS_FIRST)]
        nearest = [slot for residents in neighbours.values() for slot in residents[:NEIGHBOURS_FIRST]]
        return CoreWitnesses(hosts, neighbours, direct, dependants, nearest)

    def _failing_hosts(self) -> list[int]:
        failure = self._failure
        hosts = failure.graph.by_host.owner_of
        return sorted({hosts[slot] for slot in failure.failing}) if failure.witnesses.of == "instance" else []

    def _slots_of(self, services: list[int]) -> list[int]:
        return [slot for service in services for slot in self._failure.witnesses.slots_of(service)]

    def first_heard(self) -> Heard:
        """What a survey is likely to read. To learn that costs a fraction of the survey."""
        failure = self._failure
        core = self._core
        services = self._slots_of(core.dependencies + core.dependants)
        near = np.array([*services, *chain(*core.neighbours.values())], np.int64)
        glanced = (glance_at_dependants(failure, slot) for slot in core.dependencies)
        return [(failure.witnesses.signal, np.concatenate([failure.fleet_snapshot.slots, near, *glanced]))]

    def upholds(self, old: ClearedSurvey) -> bool:
        """Whether the failure is the same, and no witness that could accuse a suspect is elevated."""
        failure = self._failure
        core, witnesses = self._core, failure.witnesses
        if (
            old.draws() is not failure.draws
            or failure.onset.ts > old.onset_ts
            or not failure.fleet_snapshot.is_calm
        ):
            return False
        if core.dependencies != old.dependencies or not set(failure.failing).issuperset(old.failing):
            return False
        others = self._slots_of(core.dependants) + core.instances
        if core.dependencies:
            glanced = np.concatenate(
                [glance_at_dependants(failure, slot) for slot in core.dependencies]
            ).tolist()
            if any(witnesses.trouble(self._slots_of(core.dependencies))) or self._accuses(glanced, RISEN):
                return False
        if self._accuses(others, RISING):
            return False
        return not witnesses.reader.has_doubts(array("q", others).tobytes(), failure.onset.ts)

    def _accuses(self, slots: list[int], least: int) -> bool:
        """Whether one of these is in so much trouble, although its service was not deployed."""
        witnesses = self._failure.witnesses
        return max(trouble := witnesses.trouble(slots), default=0) >= least and not all(
            witnesses.is_deployed(self._failure.service_of[slot] if witnesses.of == "instance" else slot)
            for slot, level in zip(slots, trouble, strict=True)
            if level >= least
        )

    def survey(self, time: float) -> Survey:
        failure = self._failure
        if (found := self._weigh(time)).bearing is not None:
            return found
        if self._has_doubts():  # If it takes the past that this worker missed to tell, a yes waits.
            feared = CauseInquiry(failure.fleet_snapshot, failure.service, is_wary=True)._weigh(time)
            awaits_s = max(found.awaits_s, DOUBTED_FOR_S * (feared.bearing is not None))
            return found._replace(awaits_s=awaits_s, heard=found.heard + feared.heard)
        if found.awaits_s or failure.fleet.is_spreading or any(map(_is_in_question, found.suspects[1:])):
            return found
        if failure.has_served and time < failure.onset.ts + SPREADS_WITHIN_S:
            return found  # One more failure anywhere would count, and a glance could miss that.
        cleared_survey = ClearedSurvey(
            failure.onset.ts, failure.failing, self._core.dependencies, weakref.ref(failure.draws)
        )
        return Survey(*found[:-1], cleared_survey)

    def _weigh(self, time: float) -> Survey:
        failure = self._failure
        suspects = [failure.fleet.suspect]
        if odds(suspects[0]) < CONVICTED or suspects[0].depth < ELSEWHERE_MIN:
            core = self._core
            failure.hearing.fetch(core.dependencies + core.dependants, core.instances)
            failure.await_witnesses(failure.fleet.odds_of_most, [failure.fleet.due])
            suspects += [
                *Dependencies(failure).suspects(),
                *Places(failure).suspects(core.hosts, core.neighbours),
            ]
        if cause := weigh(suspects):
            suspects = [replace(suspect, is_implicated=suspect.cause == cause) for suspect in suspects]
        elif failure.fleet.is_spreading:
            failure.give_time_to_spread()
            if any(odds(suspect) >= CLEARED for suspect in suspects if suspect.cause.kind != "fleet"):
                # So the slot escalates, and pages.
                failure.awaited_until = max(failure.awaited_until, time + DOUBTED_FOR_S)
        elif self._may_be_the_first_victim(suspects):
            failure.give_time_to_spread()
        return Survey(
            tuple(suspects),
            max(0.0, failure.awaited_until - time),
            cause.kind if cause and cause.kind == "host" else cause,
            [
                self._belief(suspect)
                for suspect in suspects
                if suspect.is_implicated or suspect.cause.kind == "fleet"
            ],
            [self.heard()],
        )

    def _may_be_the_first_victim(self, suspects: list[Suspect]) -> bool:
        """Of an outage that has yet to show in its cause."""
        failure = self._failure
        are_new = (ts > failure.onset.ts - SPREADS_WITHIN_S for ts in failure.fleet.failing.values())
        if failure.has_served and (failure.draws.dependencies(failure.service) or any(are_new)):
            return True
        return failure.fleet.is_rising and (
            any(map(_has_failing_witness, suspects))
            or failure.onset.ts - failure.witnesses.deployed_at(failure.service) >= SERVED_S
        )

    def _slots(self) -> Slots:
        """All that it has read."""
        return array("q", self._failure.hearing.readings).tobytes() + b"".join(
            [slots.tobytes() for slots in self._failure.glanced]
        )

    def heard(self) -> tuple[str, Integers]:
        return self._failure.witnesses.signal, np.frombuffer(self._slots(), np.int64)

    def _has_doubts(self) -> bool:
        """Whether a wary reading would differ."""
        return self._failure.witnesses.reader.has_doubts(self._slots(), self._failure.onset.ts)

    def odds_now(self, culprit: Culprit) -> float:
        """0 if it has left, or if only fresh deploys are left to ask, so that nothing more will be learnt."""
        failure = self._failure
        if culprit.kind == "fleet":
            return failure.fleet.odds_of_most
        if culprit.kind == "dependency":
            if (slot := next(iter(failure.graph.services.slots_of(culprit.name)), None)) is None:
                return 0
            failure.hearing.fetch([slot])
            failure.hearing.overlook_stragglers(slot)
            return (
                math.inf
                if failure.hearing.service(slot).ratio >= FAILING
                else Dependencies(failure).suspect(slot, 1)[1]
            )
        if culprit.kind == "rack":
            suspect, _ = Places(failure).rack(culprit.name, [])
        elif hosts := failure.graph.hosts.slots_of(culprit.name):
            suspect, _ = Places(failure).of_hosts(culprit, hosts, NEIGHBOURS_MAX, hosts)
        else:
            return 0
        return 0 if all(witness.is_deployed for witness in suspect.witnesses) else odds(suspect)

    def _belief(self, suspect: Suspect) -> Belief:
        found, signal = odds(suspect), self._failure.witnesses.signal
        confidence = round(max(found, 1) / (1 + found), 3)
        return Belief(
            "suspect", suspect.cause.kind, found, suspect.claim, confidence, self._failure.cited, signal
        )


def _has_failing_witness(suspect: Suspect) -> bool:
    return any(witness.ratio >= FAILING and not witness.is_deployed for witness in suspect.witnesses)


def _is_in_question(suspect: Suspect) -> bool:
    """Whether witnesses beyond the core had to be asked about it, or several speak against it."""
    is_beyond = suspect.cause.kind == "rack" or suspect.depth > 1
    return (
        is_beyond or sum([witness.ratio > 1 and not witness.is_deployed for witness in suspect.witnesses]) > 1
    )
