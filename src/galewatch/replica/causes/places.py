"""Whether the hosts that a service fails on, or their racks, are the cause."""

import math
from collections import Counter
from collections.abc import Iterator

from msgspec.structs import replace

from galewatch.evidence.causes import Culprit
from galewatch.replica.causes.failure import (
    Failure,
    tally,
)
from galewatch.replica.causes.weighing import (
    BLAMED,
    CLEARED,
    Suspect,
    WeighedWitness,
    odds,
    odds_of_hosts,
)
from galewatch.replica.causes.witnesses import (
    NEIGHBOURS_MAX,
)

NEIGHBOURS_FIRST, RACKS_MAX, RACK_HOSTS_MAX = 3, 2, 10
WELL_CLEARED = 0.1


class Places:
    def __init__(self, failure: Failure) -> None:
        self._failure = failure

    def suspects(self, hosts: list[int], neighbours: dict[int, list[int]]) -> Iterator[Suspect]:
        """Yields the hosts that it fails on, and their racks if the hosts are accused or cannot speak."""
        failure = self._failure
        # A failing place fails them all, so a few can clear it.
        for asked in NEIGHBOURS_FIRST, NEIGHBOURS_MAX:
            slots = [slot for residents in neighbours.values() for slot in residents[:asked]]
            failure.hearing.fetch((), slots)
            if asked < NEIGHBOURS_MAX and all(failure.hearing.readings[slot].ratio >= 1 for slot in slots):
                continue
            voices = self._voices(slots)
            found = [
                self._place(Culprit("host", failure.graph.hosts[host]), residents[:asked], voices, hosts)
                for host, residents in neighbours.items()
            ]
            if (place := odds_of_hosts(odds(suspect) for suspect, _ in found)) < WELL_CLEARED:
                break
        failure.await_witnesses(place, (due for _, due in found))
        if place < BLAMED:
            witnesses = (witness for suspect, _ in found for witness in suspect.witnesses)
            heard = zip(witnesses, map(failure.hearing.readings.__getitem__, slots), strict=True)
            failure.await_spread(heard, min((suspect.background for suspect, _ in found), default=1.0))
        yield from (suspect for suspect, _ in found)
        is_mute = all(witness.is_deployed for suspect, _ in found for witness in suspect.witnesses)
        if place > 2 or (is_mute and place > CLEARED):
            for rack, count in Counter(failure.graph.racks[host] for host in hosts).most_common(RACKS_MAX):
                suspect, due = self.rack(rack, hosts)
                failure.await_witnesses(odds(suspect), [due])
                yield replace(suspect, share=count / len(hosts))

    def rack(self, rack: str, apart: list[int]) -> tuple[Suspect, float]:
        in_rack = self._failure.graph.racks.slots_of(rack)
        asked = self._failure.draws.among(list(set(in_rack).difference(apart)), RACK_HOSTS_MAX)
        return self.of_hosts(Culprit("rack", rack), asked, 2, in_rack)

    def of_hosts(
        self, cause: Culprit, asked: list[int], each: int, hosts: list[int]
    ) -> tuple[Suspect, float]:
        slots = self._neighbours(asked, each)
        self._failure.hearing.fetch((), slots)
        return self._place(cause, slots, self._voices(slots), hosts)

    def _neighbours(self, hosts: list[int], each: int) -> list[int]:
        return [
            slot
            for host in hosts
            for slot in self._failure.draws.neighbours(host, self._failure.service)[:each]
        ]

    def _voices(self, slots: list[int]) -> dict[int, int]:
        """How many of these instances each service has."""
        voices, services = dict[int, int](), self._failure.service_of
        for slot in slots:
            voices[services[slot]] = voices.get(services[slot], 0) + 1
        return voices

    def _fails_by_a_dependency(self, service: int) -> bool:
        return self._failure.fleet_snapshot.has_failing_dependency(
            service
        ) and self._failure.fleet_snapshot.fails(service)

    def _fails_only_there(self, service: int, slot: int) -> bool:
        """Whether an instance fails with its host, while its service has since been seen well elsewhere.
        A bad deploy of something that it depends on would not spare the other instances."""
        failure = self._failure
        if not failure.fleet_snapshot.is_local(slot):
            return False
        failure.hearing.fetch([service])
        readings = failure.hearing.readings
        others = (readings[other] for other in failure.witnesses.slots_of(service))
        return any(other.ratio < 1 and other.heard > readings[slot].rose_at for other in others)

    def _has_cause_elsewhere(self, service: int, slot: int) -> bool:
        """Whether a failing instance is no witness against its host."""
        if self._fails_by_a_dependency(service):
            return True
        may_be_a_victim = self._failure.may_have_broken(service, self._failure.hearing.readings[slot])
        return may_be_a_victim and not self._fails_only_there(service, slot)

    def _place(
        self, cause: Culprit, slots: list[int], voices: dict[int, int], hosts: list[int]
    ) -> tuple[Suspect, float]:
        """Returns a place as a suspect, and until when its witnesses are worth waiting for."""
        failure = self._failure
        witnesses, due, background, is_accused = [], -math.inf, failure.yardstick.background, False
        services, readings, names = failure.service_of, failure.hearing.readings, failure.graph.services
        for slot in slots:
            service, reading = services[slot], readings[slot]
            ratio, is_deployed = reading.ratio, failure.witnesses.is_deployed(service)
            if ratio > 1:
                ratio = 1.0 if self._has_cause_elsewhere(service, slot) else ratio
                is_accused |= ratio > 1 and not is_deployed
            if reading.due > due and not is_deployed:
                due = reading.due
            witnesses.append(WeighedWitness(names[service], ratio, is_deployed, 1 / voices[service]))
        if is_accused:
            background = failure.yardstick.background_without(voices, hosts)
        claim = tally(f"on the {cause.kind} {cause.name}, of", "other instances", witnesses)
        claim = claim or f"nothing else is known to run on the {cause.kind} {cause.name}"
        return Suspect(cause, claim, background, tuple(witnesses)), due
