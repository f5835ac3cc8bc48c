"""What one worker's summaries say of other services and instances, since some service began to fail.

Services, instances and hosts go by the whole fleet's slots.
"""

import math
from array import array
from collections.abc import Collection, Iterable
from itertools import islice, starmap
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from galewatch.native.layouts import Records
from galewatch.native.library import Floats, Integers
from galewatch.native.witnesses import SURELY, TOLD, Slots
from galewatch.policy.catalog import BLANK
from galewatch.policy.schema import Subject
from galewatch.replica.causes.graph import Graph, Rewired
from galewatch.replica.causes.service_order import ServiceOrder
from galewatch.replica.causes.sources import Sources

FAILING = 30.0
"""The ratio from which something is spoken of as failing."""
SERVICES_MAX, ROOTS_MAX = 192, 48
INSTANCES_MAX, INSTANCES_STRUCK = 4, 0.85
"""A service is judged by so many instances. If it fails as a whole, each fails with that chance."""
NEIGHBOURS_MAX = 10
LONE_FAILURES = 0.003
"""How often an instance fails by itself, which bounds what one can say of its service."""
DOWNSTREAM_KEPT = 1_000_000
_NOBODY: set[int] = set()


class Onset(NamedTuple):
    """Of the failure that is to be explained."""

    ts: float
    lately: float
    """Its newest run of bad samples began no earlier. What was failing then may still be why."""
    well_at: float = -math.inf
    """It was last seen well then, so it did not cause what was failing already."""
    is_wary: bool = False
    """Whether a level that a summary cannot know to have been usual before it is read as a failure."""


class WitnessReading(msgspec.Struct, frozen=True, gc=False):
    ratio: float = 1.0
    due: float = -math.inf
    """When its next sample should have come, if that could still change much."""
    heard: float = -math.inf
    bad_at: float = -math.inf
    """The same, if that sample was elevated."""
    calm_at: float = -math.inf
    """When it last ceased to fail."""
    rose_at: float = -math.inf
    """When it began to fail, if it does."""


class Sample(NamedTuple):
    """Of the whole fleet."""

    drawn: list[int]
    """Its services."""
    owners: Integers
    ranks: Integers
    slots: Integers
    """These three are by series: its service's place in `drawn`, and its own among that service's series."""


class Draws:
    """One worker's own sample of the fleet. It stays the same for as long as the fleet does."""

    def __init__(self, graph: Graph, seed: int, earlier: "Draws | None" = None) -> None:
        """An `earlier` one of the same graph and seed must have followed every rewiring."""
        self._graph, self._seed = graph, seed
        is_same_size = earlier is not None and len(earlier._order) == len(graph.services)
        self._order: ServiceOrder = (
            earlier._order if earlier and is_same_size else ServiceOrder(graph.services, seed)
        )
        self._services: dict[str, list[int]] = {}
        self._samples: dict[tuple[Subject, str], Sample] = {}
        """These two go by site."""
        self._sampled: set[int] = set()
        self._dependencies: dict[int, list[int]] = {}
        self._all_dependants: dict[int, set[int]] = {}
        self._dependants: dict[int, list[int]] = {}
        self._glances: dict[tuple[int, Subject], Integers] = {}
        self._instances: dict[int, list[int]] = {}
        self._residents: dict[int, list[int]] = {}
        self._downstream: dict[int, set[int]] = {}
        self._downstream_kept = 0

    def follow(self, rewired: Rewired) -> None:
        """If the catalog has grown, or has freed a slot, it serves only as an earlier one from then on."""
        for kept, outdated in (self._instances, rewired.services), (self._residents, rewired.hosts):
            for one in kept.keys() & outdated:
                del kept[one]
        for service in rewired.dependencies:
            self._all_dependants.pop(service, None)
        if rewired.renamed or rewired.dependencies:
            self._order.follow(rewired.renamed)
            self._services = {}
        if not self._sampled.isdisjoint(rewired.services):
            self._samples, self._sampled = {}, set()
        if rewired.dependencies:
            self._dependencies = {}
            self._forget_downstream()

    def among(self, items: list[int], count: int) -> list[int]:
        """In an order of its own, so that any beginning of a draw is one too."""
        multiplier = 0x9E3779B1 * (2 * self._seed + 1)
        return sorted(items, key=lambda item: (item + 1) * multiplier & 0xFFFF_FFFF)[:count]

    def services(self, site: str = "", sites: Collection[str] = ()) -> list[int]:
        """Draws from one of the `sites`. Only what depends on nothing can tell an outage of everything from
        one of a popular dependency, so the sample has more of those."""
        if site not in self._services:
            drawn, depends_on = self._order.first_at(site, sites), self._graph.depends_on
            roots = (service for service in drawn[SERVICES_MAX:] if not depends_on.targets(service))
            self._services[site] = [
                *drawn[:SERVICES_MAX],
                *islice(roots, ROOTS_MAX if depends_on.count else 0),
            ]
        return self._services[site]

    def sample(self, of: Subject, site: str = "", sites: Collection[str] = ()) -> Sample:
        drawn = self.services(site, sites)
        if (kept := self._samples.get((of, site))) is None or kept.drawn != drawn:
            each = [self.instances(service) if of == "instance" else [service] for service in drawn]
            rows = [(owner, *ranked) for owner, slots in enumerate(each) for ranked in enumerate(slots)]
            kept = self._samples[of, site] = Sample(drawn, *np.array(rows, np.int64).reshape(-1, 3).T)
            self._sampled.update(drawn)
        return kept

    def dependencies(self, service: int) -> list[int]:
        if (found := self._dependencies.get(service)) is None:
            found = self._dependencies[service] = self._graph.depends_on.targets(service)
        return found

    def all_dependants(self, service: int) -> set[int]:
        if (found := self._all_dependants.get(service)) is None:
            found = self._all_dependants[service] = self._graph.depends_on.sources(service) or _NOBODY
        return found

    def dependants(self, service: int, count: int) -> list[int]:
        """Of a popular service, they are drawn once."""
        every = self.all_dependants(service)
        if len(every) <= count:
            return sorted(every)
        drawn = self._dependants.get(service, [])[:count]
        if len(drawn) < count or not every.issuperset(drawn):
            drawn = self._dependants[service] = self.among(list(every), count)
        return drawn

    def downstream(self, service: int) -> set[int]:
        """All that depends on it, however indirectly."""
        if (found := self._downstream.get(service)) is None:
            if self._downstream_kept > DOWNSTREAM_KEPT:
                self._forget_downstream()
            found, level = set(), {service}
            while level := set[int]().union(*map(self.all_dependants, level)) - found:
                found |= level
            self._downstream[service] = found
            self._downstream_kept += len(found)
        return found

    def _forget_downstream(self) -> None:
        self._downstream, self._downstream_kept = {}, 0

    def glance_at_dependants(self, service: int, count: int, of: Subject) -> Integers:
        """One slot for each. It only says where to look closer, so it may be somewhat out of date."""
        if (slots := self._glances.get((service, of))) is None:
            drawn = self.dependants(service, count)
            if of == "instance":
                drawn = [slot for one in drawn for slot in self.instances(one)[:1]]
            slots = self._glances[service, of] = np.array(drawn, np.int64)
        return slots

    def instances(self, service: int) -> list[int]:
        if (drawn := self._instances.get(service)) is None:
            every = self._graph.by_service.of(service)
            step = max(1, len(every) // INSTANCES_MAX)
            drawn = self._instances[service] = every[self._seed % step :: step][:INSTANCES_MAX]
        return drawn

    def neighbours(self, host: int, service: int) -> list[int]:
        """A sample of the other services' instances there, one of each."""
        services = self._graph.by_service.owner_of
        if (drawn := self._residents.get(host)) is None:
            each = {services[slot]: slot for slot in self._graph.by_host.of(host)}
            drawn = self._residents[host] = self.among(list(each.values()), NEIGHBOURS_MAX + 1)
        return [slot for slot in drawn if services[slot] != service][:NEIGHBOURS_MAX]


class Witnesses:
    """For one signal, and for a moment only."""

    def __init__(self, sources: Sources, draws: Draws, within_s: float) -> None:
        self._sources, self._observations, self._within_s = sources, sources.observations, within_s
        self.graph, self.signal, self.of, self.draws = sources.graph, sources.signal, sources.of, draws
        self.policy, self.time, self.reader = (
            sources.observations.world.policy,
            sources.observations.time,
            sources.reader(),
        )
        self._are_deployed: dict[int, bool] = {}
        self._others_deployed = sources.bulletins.counts(within_s).data

    def deployed_at(self, service: int) -> float:
        """When the latest deploy of one of the worker's own services began."""
        return self._sources.latest_deploy(self._sources.own_service(service))[0]

    def arrived_at(self, service: int, slots: list[int]) -> float:
        """When that deploy reached the first of these series."""
        return self._sources.arrived_at(self._sources.own_service(service), slots)

    def is_deployed(self, service: int) -> bool:
        if (found := self._are_deployed.get(service)) is None:
            if (own := self._sources.own_service(service)) == BLANK:
                found = bool(self._others_deployed[service])
            else:
                found = self._sources.deploy_age_s(own) <= self._within_s
            self._are_deployed[service] = found
        return found

    def are_deployed(self, services: list[int]) -> NDArray[np.bool_]:
        """Few of its own services have had any deploy, and only those take a step of Python."""
        listed = np.array(services, np.int64)
        found: NDArray[np.bool_] = np.asarray(self._others_deployed)[listed] > 0
        for at in np.flatnonzero(found | self._sources.have_deploys(listed)).tolist():
            found[at] = self.is_deployed(services[at])
        return found

    def rows(self, slots: Integers) -> Records:
        """Their summaries."""
        return np.frombuffer(self.reader.told(slots.tobytes(), self._observations.time), TOLD)["row"]

    def slots_of(self, service: int) -> list[int]:
        """Of the series by which it is judged."""
        return self.draws.instances(service) if self.of == "instance" else [service]

    def any_undeployed_rising(self, slots: Integers) -> bool:
        """Whether the two newest samples of one of these are elevated."""
        rising = slots[self.rows(slots)["elevated"] & 0b11 == 0b11].tolist()
        services = self.graph.by_service.owner_of
        return not all(self.is_deployed(services[one] if self.of == "instance" else one) for one in rising)

    def trouble(self, slots: Iterable[int]) -> bytes:
        """Of each: `CALM`, `RISING` or `RISEN`. Bulletins tell this of all, so none need be fetched."""
        return self.reader.trouble(array("q", slots).tobytes())

    def fired_at(self, slots: Slots) -> float:
        """For a service that only alerts speak of: when the first of these began to fire, or else now."""
        fired = np.frombuffer(self.reader.told(slots, self._observations.time), TOLD)["fired_ts"].tolist()
        return min([self.time, *filter(math.isfinite, fired)])

    def read(self, slots: Slots, onset: Onset, as_of_now: bool = False) -> Floats:
        """A row for each, with the fields of a `WitnessReading`. The next question overwrites them.

        `as_of_now`, the newest samples count however old.
        """
        return self.reader.read(
            slots, self._observations.time, onset.ts, onset.lately, onset.is_wary, as_of_now
        )


class Hearing:
    """What the witnesses say of one onset. Each series is read once, and many at a time."""

    def __init__(self, witnesses: Witnesses, onset: Onset) -> None:
        self._witnesses, self.onset = witnesses, onset
        self.readings: dict[int, WitnessReading] = {}
        """By slot."""
        self._services: dict[int, WitnessReading] = {}

    def fetch(self, services: Iterable[int], instances: Iterable[int] = ()) -> None:
        wanted = set(instances).union(*map(self._witnesses.slots_of, services))
        if slots := list(wanted.difference(self.readings)):
            rows = self._witnesses.read(array("q", slots).tobytes(), self.onset).tolist()
            self.readings.update(zip(slots, starmap(WitnessReading, rows), strict=True))

    def service(self, service: int) -> WitnessReading:
        """It must have been fetched."""
        if (found := self._services.get(service)) is None:
            slots = self._witnesses.slots_of(service)
            found = self._services[service] = together([self.readings[slot] for slot in slots])
        return found

    def overlook_stragglers(self, service: int) -> None:
        """Takes a service for well once half of its instances have recovered.

        One spike among an instance's first healthy samples makes it look ill for three periods more.
        """
        readings = [self.readings[slot] for slot in self._witnesses.slots_of(service)]
        recovered = [one for one in readings if one.ratio < 1 and one.calm_at > self.onset.ts]
        if recovered and 2 * len(recovered) >= len(readings):
            self._services[service] = together(recovered)


def together(instances: list[WitnessReading]) -> WitnessReading:
    """What some of a service's instances say of the service."""
    if len(instances) < 2:
        return instances[0] if instances else WitnessReading()
    ratios, *times = zip(*map(astuple, instances), strict=True)
    ratio, struck, lone = 1.0, INSTANCES_STRUCK, LONE_FAILURES
    for one in ratios:
        ratio *= (struck * one + 1 - struck) / (lone * one + 1 - lone)
    return WitnessReading(min(ratio, SURELY), *map(max, times))
