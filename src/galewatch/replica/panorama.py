"""One worker's view of the whole fleet at one moment, from a sample of it. All of its surveys share one.

It answers two questions: whether nearly everything fails, and how common it is just now for a service to fail
with no deploy. The second is the yardstick for every witness.
"""

import math
from collections.abc import Container, Sequence

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.causes import Culprit
from galewatch.native.library import Floats
from galewatch.replica.weighing import Suspect, Witness
from galewatch.replica.witnesses import FAILING, WELL, Hearing, Onset, Reading, Witnesses, together

SERVICES_MAX, ROOTS_MAX = 192, 48
DEPTH_MAX, BREADTH_MAX = 5, 24
"""Of a walk along `depends_on`."""
NEIGHBOURS_ASKED = 6
ONSET_GRAIN_S = 0.25

SHARES = np.array([0.001, 0.004, 0.015, 0.05, 0.15, 0.3, 0.5, 0.8, 0.95])
CHANCES = np.array([0.6, 0.2, 0.08, 0.04, 0.03, 0.02, 0.01, 0.01, 0.01])
"""What share of the fleet may be failing with no deploy, and how likely each is before any evidence."""
_IS_MOST = SHARES > 0.5
FLEET_RARITY = 8.0
"""An outage of everything is so much rarer than one of a given dependency or place."""
UNEXPLAINED_SLACK = 100.0


class Panorama:
    def __init__(self, witnesses: Witnesses) -> None:
        self.witnesses, self.topology = witnesses, witnesses.world.topology
        self._now = Hearing(witnesses, Onset(witnesses.time, witnesses.time))
        self._upstream: dict[int, frozenset[int]] = {}
        self._looks: dict[tuple[int, int], Look] = {}
        depends_on = self.topology.depends_on
        drawn = witnesses.draws.services(SERVICES_MAX * (10 if depends_on else 1))
        # Only what depends on nothing can tell an outage of everything from one of a popular dependency.
        roots = [service for service in drawn[SERVICES_MAX:] if service not in depends_on][:ROOTS_MAX]
        services = [service for service in drawn[:SERVICES_MAX] + roots if not witnesses.is_deployed(service)]
        each = max(1, SERVICES_MAX // max(len(services), 1))
        pairs = [(service, slot) for service in services for slot in witnesses.slots_of(service)[:each]]
        self.services, self.slots = np.array(pairs, np.int64).reshape(-1, 2).T
        """The sample's series, each with its service."""
        self.sampled = set(services)
        self.weights = 1 / np.bincount(self.services)[self.services]

    def dependencies(self, service: int) -> list[int]:
        slots = map(self.topology.targets["service"].get, self.topology.depends_on.get(service, ()))
        return [slot for slot in slots if slot is not None and slot != service]

    def neighbours(self, host: int, service: int, count: int) -> list[int]:
        """A sample of the other services' instances there, one of each."""
        services, there = self.topology.catalog.instance_services, self.topology.instances["host"].of(host)
        others = {services[slot]: slot for slot in there.tolist() if services[slot] != service}
        return self.witnesses.draws.among(list(others.values()), count)

    def is_local(self, hearing: Hearing, service: int, slot: int) -> bool:
        """Whether an instance fails with the rest of its host, while its service is well elsewhere."""
        if self.witnesses.of != "instance":
            return False
        hearing.fetch([service])
        if all(hearing.readings[one].ratio > WELL for one in self.witnesses.slots_of(service)):
            return False
        host = self.topology.catalog.instance_hosts[slot]
        hearing.fetch((), there := self.neighbours(host, service, NEIGHBOURS_ASKED))
        ratios = [hearing.readings[one].ratio for one in there]
        return sum(ratio > 1 for ratio in ratios) > sum(ratio < WELL for ratio in ratios)

    def read(self, hearing: Hearing, service: int) -> Reading:
        """A service that has been fetched, less what failing hosts explain."""
        if (reading := hearing.service(service)).ratio <= 1:
            return reading
        each = [(slot, hearing.readings[slot]) for slot in self.witnesses.slots_of(service)]
        return together(
            [
                Reading() if its.ratio > 1 and self.is_local(hearing, service, slot) else its
                for slot, its in each
            ]
        )

    def _fails(self, services: list[int]) -> list[int]:
        self._now.fetch(services)
        return [service for service in services if self._now.service(service).ratio >= FAILING]

    def failing_upstream(self, service: int) -> frozenset[int]:
        """Its dependencies that fail, and theirs, as far as the failure reaches."""
        if (found := self._upstream.get(service)) is None:
            reached, level = set[int](), [service]
            for _ in range(DEPTH_MAX):
                if not (
                    ahead := {one for its in level for one in self.dependencies(its)} - reached - {service}
                ):
                    break
                reached.update(level := self._fails(sorted(ahead)[:BREADTH_MAX]))
            found = self._upstream[service] = frozenset(reached)
        return found

    def fails_by_a_dependency(self, service: int) -> bool:
        """It fails wherever it runs, and so does something that it needs."""
        return bool(self.failing_upstream(service) and self._fails([service]))

    def look(self, onset: Onset, service: int) -> "Look":
        """For the survey of a service, whose own dependants say nothing if they fail."""
        grains = math.ceil(onset.ts / ONSET_GRAIN_S), math.floor(onset.lately / ONSET_GRAIN_S)
        if (look := self._looks.get(grains)) is None:
            look = self._looks[grains] = Look(self, Onset(*(grain * ONSET_GRAIN_S for grain in grains)), None)
        return Look(self, look.onset, service) if service in look.upstream else look


class Look:
    """What the sample says of the time since one onset."""

    def __init__(self, panorama: Panorama, onset: Onset, apart: int | None) -> None:
        self._panorama, self.onset, services = panorama, onset, panorama.services
        ratios, dues, *_ = panorama.witnesses.read(panorama.slots, onset)
        self.due = float(dues.max(initial=-math.inf))
        self.upstream = set[int]()
        """The failing services that those of the sample which fail depend on."""
        is_explained = np.zeros(len(ratios), np.bool_)
        failing_places, hearing = np.flatnonzero(ratios >= FAILING), Hearing(panorama.witnesses, onset)
        hearing.fetch(services[failing_places].tolist())
        is_local = np.zeros(len(ratios), np.bool_)
        for place in failing_places.tolist():
            is_local[place] = panorama.is_local(hearing, services.item(place), panorama.slots.item(place))
            upstream = panorama.failing_upstream(services.item(place))
            self.upstream |= upstream
            is_explained[place] = bool(upstream)
            if apart in upstream:
                ratios[place] = 1
        each = np.log(SHARES[:, None] * ratios + (1 - SHARES[:, None]))
        # The instances of a service that fails have one voice between them.
        self._logs = np.where(ratios > 1, each * panorama.weights, each)
        self._is_unexplained = ~(is_explained | is_local)
        self.background = self._share(self._is_unexplained)
        self.odds_of_most = self._odds_of_most(np.ones_like(is_explained))
        if is_explained.any():  # Healthy services that need no failing one speak against it.
            self.odds_of_most = min(self.odds_of_most, UNEXPLAINED_SLACK * self._odds_of_most(~is_explained))
        fails = ratios >= FAILING
        total, failing, unexplained = (
            len(set(its.tolist())) for its in (services, services[fails], services[fails & ~is_explained])
        )
        claim = f"of {total} services across the fleet that were not just deployed, {failing} are failing"
        itself = Witness("", self.odds_of_most / FLEET_RARITY)
        self.suspect = Suspect(Culprit("fleet"), claim, self.background, (), itself, unexplained)

    def _posterior(self, counted: NDArray[np.bool_]) -> Floats:
        logs = self._logs @ counted
        weights: Floats = CHANCES * np.exp(logs - logs.max())
        return weights / float(weights.sum())

    def _share(self, counted: NDArray[np.bool_]) -> float:
        return math.exp(self._posterior(counted) @ np.log(SHARES))

    def _odds_of_most(self, counted: NDArray[np.bool_]) -> float:
        posterior = self._posterior(counted)
        found = posterior[_IS_MOST].sum() / max(posterior[~_IS_MOST].sum(), 1e-12)
        return float(found * CHANCES[~_IS_MOST].sum() / CHANCES[_IS_MOST].sum())

    def background_without(self, apart: Container[int], hosts: Sequence[int] = ()) -> float:
        """A suspect's own witnesses must not be the yardstick for it, which matters in a small fleet."""
        panorama = self._panorama
        is_apart = np.fromiter(map(apart.__contains__, panorama.services.tolist()), np.bool_)
        if hosts:
            there, its = set(hosts), panorama.topology.catalog.instances["host"][panorama.slots]
            is_apart |= np.fromiter(map(there.__contains__, its.tolist()), np.bool_)
        return self._share(self._is_unexplained & ~is_apart) if is_apart.any() else self.background
