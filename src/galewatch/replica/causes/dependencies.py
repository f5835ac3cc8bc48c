"""Whether one of a failing service's dependencies, at any depth, is the cause."""

import math
from array import array
from collections.abc import Callable, Iterator

from galewatch.evidence.causes import Culprit
from galewatch.native.library import Integers
from galewatch.replica.causes.failure import (
    ALERTS_APART_S,
    CONVICTED,
    JITTERED_PERIODS,
    Failure,
    tally,
)
from galewatch.replica.causes.fleet_snapshot import SPREADS_WITHIN_S
from galewatch.replica.causes.weighing import (
    BLAMED,
    Suspect,
    WeighedWitness,
    odds,
)
from galewatch.replica.causes.witnesses import (
    FAILING,
    Onset,
    WitnessReading,
)

DEPENDENCIES_MAX, DEPENDANTS_FIRST, DEPENDANTS_MAX = 24, 4, 48
DEPTH_MAX, CLOSER_LOOKS_MAX = 8, 3
USUAL_PERIOD_S = 10.0
"""A dependency is waited for this long at least, whatever its own period has seemed to be."""


def glance_at_dependants(failure: Failure, dependency: int) -> Integers:
    return failure.draws.glance_at_dependants(dependency, DEPENDANTS_MAX, failure.witnesses.of)


class Dependencies:
    def __init__(self, failure: Failure) -> None:
        self._failure, self._closer_looks = failure, 0

    def suspects(self) -> Iterator[Suspect]:
        """Yields the service's own dependencies, and those of each that fails."""
        failure = self._failure
        asked, level, hearing = {failure.service}, [failure.service], failure.hearing
        for depth in range(1, DEPTH_MAX + 1):
            if not (
                ahead := {
                    target for source in level for target in failure.fleet_snapshot.dependencies(source)
                }
                - asked
            ):
                return
            if len(ahead) > DEPENDENCIES_MAX:
                ahead = set(
                    sorted(ahead, key=lambda slot: (not failure.fleet_snapshot.fails(slot), slot))[
                        :DEPENDENCIES_MAX
                    ]
                )
            hearing.fetch(ahead)
            ranked = sorted(ahead, key=lambda slot: (-hearing.service(slot).ratio, slot))
            level = []
            for dependency in ranked[: max(0, DEPENDENCIES_MAX + 1 - len(asked))]:
                asked.add(dependency)
                suspect, found = self.suspect(dependency, depth)
                yield suspect
                passes_it_on = [dependency] * (hearing.service(dependency).ratio >= FAILING)
                if found >= CONVICTED:  # All that is left to ask is whether it has a cause in turn.
                    level = passes_it_on
                    break
                level += passes_it_on

    def suspect(self, dependency: int, depth: int) -> tuple[Suspect, float]:
        """Returns a dependency as a suspect, with its odds. Only a few of its dependants are asked, unless
        a glance shows that some fail."""
        failure = self._failure
        failure.glanced.append(glanced := glance_at_dependants(failure, dependency))
        asked = DEPENDANTS_FIRST
        if self._closer_looks < CLOSER_LOOKS_MAX and failure.witnesses.any_undeployed_rising(glanced):
            asked, self._closer_looks = DEPENDANTS_MAX, self._closer_looks + 1
        hearing, name, apart = (
            failure.hearing,
            failure.graph.services[dependency],
            (failure.service, dependency),
        )
        others = [slot for slot in failure.draws.dependants(dependency, asked) if slot not in apart]
        hearing.fetch(others)
        reading, *readings = (failure.fleet_snapshot.read(hearing, slot) for slot in (dependency, *others))
        is_victim = self._is_broken_in_a_cycle(dependency, reading)

        def voice(service: int, heard: WitnessReading) -> WeighedWitness:
            if heard.ratio > 1 and (
                is_victim
                or (service != dependency and self._is_broken_regardless(service, heard, dependency, reading))
                or (reading.ratio < 1 and self._fails_by_a_deploy(service, dependency))
            ):
                return self._witness(service, 1.0)
            # Once a dependency has recovered, only a dependant that has failed since still accuses it.
            is_outdated = service != dependency and reading.ratio < 1 and heard.bad_at < reading.calm_at
            is_void = heard.ratio > 1 and (is_outdated or self._has_other_cause(service, dependency))
            return self._witness(service, 1.0 if is_void else heard.ratio)

        itself, dependants = voice(dependency, reading), tuple(map(voice, others, readings))
        background = failure.yardstick.background
        if itself.ratio > 1 or any(witness.ratio > 1 and not witness.is_deployed for witness in dependants):
            background = failure.yardstick.background_without(
                {
                    dependency,
                    *failure.draws.all_dependants(dependency).intersection(failure.fleet_snapshot.sampled),
                }
            )
        state = _state(reading, failure.onset) + " after a deploy of its own" * itself.is_deployed
        claim = f"its dependency {name} {state}" + tally(", and of", "other dependants", dependants)
        suspect = Suspect(Culprit("dependency", name), claim, background, dependants, itself, depth)
        found = odds(suspect)
        if reading.heard < failure.onset.ts and found < CONVICTED:
            failure.awaited_until = max(
                failure.awaited_until, reading.due, reading.heard + 1.25 * USUAL_PERIOD_S
            )
        undeployed = [
            heard for witness, heard in zip(dependants, readings, strict=True) if not witness.is_deployed
        ]
        failure.await_witnesses(found, [reading.due, *(heard.due for heard in undeployed)])
        if found < BLAMED:
            failure.await_spread(zip(dependants, readings, strict=True), background)
            if undeployed and all(heard.heard < failure.onset.ts for heard in undeployed):
                # Its dependants may show an outage first, so its own word is not enough.
                due = min(max(heard.due for heard in undeployed), failure.onset.ts + SPREADS_WITHIN_S)
                failure.awaited_until = max(failure.awaited_until, due)
        return suspect, found

    def _witness(self, service: int, ratio: float, weight: float = 1.0) -> WeighedWitness:
        return WeighedWitness(
            self._failure.graph.services[service], ratio, self._failure.witnesses.is_deployed(service), weight
        )

    def _is_broken_in_a_cycle(self, dependency: int, reading: WitnessReading) -> bool:
        """Whether the deploy explains a dependency's failure: it did not come first, something points at the
        deploy, and there is a way round the cycle on which no service is seen to be well."""
        failure = self._failure
        if not failure.is_downstream(dependency) or -math.inf < reading.rose_at <= failure.onset.well_at:
            return False
        if self._is_tied_with(dependency, reading):
            return False
        downstream = failure.draws.downstream(failure.service)

        def may_pass_it_on(services: set[int]) -> set[int]:
            failure.hearing.fetch(between := services & downstream - {failure.service})
            unwell = {slot for slot in between if failure.hearing.service(slot).ratio >= 1}
            return unwell | services & {failure.service}

        if failure.service in self._upstream(dependency, may_pass_it_on):
            return True
        if reading.ratio > 1 and self._came_later(dependency, reading):  # Those between may show it next.
            failure.give_time_to_spread()
        return False

    def _is_tied_with(self, dependency: int, reading: WitnessReading) -> bool:
        """Whether nothing tells which of the two broke the other: the service's errors do not keep to a part
        of its instances, and were not seen a sample sooner. That they began with its deploy is no proof."""
        failure = self._failure
        return (
            dependency in failure.draws.dependencies(failure.service)  # Farther ones act only through these.
            and failure.fleet_snapshot.fails(failure.service)
            and not self._came_later(dependency, reading)
        )

    def _is_broken_regardless(
        self, witness: int, heard: WitnessReading, dependency: int, reading: WitnessReading
    ) -> bool:
        """Whether the deploy explains the failure of a dependency's other dependant, though it does not
        explain the dependency's own `reading`."""
        failure = self._failure
        if not failure.may_have_broken(witness, heard):
            return False
        if not failure.is_downstream(dependency):
            return True
        # In a cycle every such witness is downstream of the deploy, if only by way of the dependency.
        other_ways = self._upstream(witness, lambda services: services - {dependency})
        return reading.ratio < FAILING and (self._came_later(witness, heard) or failure.service in other_ways)

    def _came_later(self, other: int, reading: WitnessReading) -> bool:
        """Whether another service has begun to fail, but was seen well after this one had."""
        failure = self._failure
        _, rose, _, periods, _ = self._rises(failure.witnesses.slots_of(other))
        well_at = reading.rose_at - ALERTS_APART_S
        if rose:
            well_at = _second(rose) - JITTERED_PERIODS * max(periods)
        return well_at >= _second(self._rises(failure.failing)[1] or [failure.onset.ts])

    def _rises(self, slots: list[int]) -> list[list[float]]:
        return self._failure.witnesses.reader.rises(array("q", slots).tobytes())[0]

    def _fails_by_a_deploy(self, service: int, suspect: int) -> bool:
        """Whether a chain of failing dependencies leads to one that was just deployed, the suspect apart."""
        failing = self._upstream(
            service, lambda level: set(filter(self._failure.fleet_snapshot.fails, level - {suspect}))
        )
        return any(map(self._failure.witnesses.is_deployed, failing))

    def _upstream(self, service: int, among: Callable[[set[int]], set[int]]) -> Iterator[int]:
        """Its dependencies to any depth, nearest first, through those that `among` keeps."""
        asked, level = {service}, {service}
        while level:
            ahead = {
                target for source in level for target in self._failure.fleet_snapshot.dependencies(source)
            } - asked
            asked |= ahead
            yield from (level := among(ahead))

    def _has_other_cause(self, service: int, suspect: int) -> bool:
        """Whether a service unrelated to the suspect explains a witness's failure."""
        fleet_snapshot = self._failure.fleet_snapshot
        own, suspects = fleet_snapshot.dependencies(service), fleet_snapshot.dependencies(suspect)
        passed_on = suspects if fleet_snapshot.fails(suspect) else []
        return service != suspect and any(
            other != suspect and other not in passed_on and suspect not in fleet_snapshot.dependencies(other)
            for other in filter(fleet_snapshot.fails, own)
        )


def _second(times: list[float]) -> float:
    """The second earliest, or the only one. The earliest may be a spike's."""
    return sorted(times)[:2][-1]


def _state(reading: WitnessReading, onset: Onset) -> str:
    if reading.ratio >= FAILING:
        return "is failing"
    if reading.heard < onset.ts:
        return "has not been heard since"
    return "looks well" if reading.ratio < 1 else "may be failing"
