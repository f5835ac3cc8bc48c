"""What one worker's summaries say of other services and instances, since some service began to fail."""

import math
from array import array
from collections.abc import Iterable
from functools import lru_cache
from itertools import starmap
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from galewatch.evidence.deploys.releases import changes
from galewatch.evidence.observations import Observations
from galewatch.native.library import Floats, Integers
from galewatch.native.witnesses import RECENT, SURELY, Reader, Slots
from galewatch.policy.catalog import BLANK
from galewatch.policy.schema import Subject
from galewatch.policy.topology import Touched
from galewatch.policy.world import World
from galewatch.replica.causes.summaries import Summaries

FAILING = 30.0
"""The ratio from which something is spoken of as failing."""
ELEVATED_SHARES = (0.95, 0.8), (0.5, 0.2)
"""A failing series has most of its samples elevated, or less often half: each share, with its chance."""
INSTANCES_MAX, INSTANCES_STRUCK = 4, 0.85
"""A service is judged by so many instances. If it fails as a whole, each fails with that chance."""
NEIGHBOURS_MAX = 10
LONE_FAILURES = 0.003
"""How often an instance fails by itself, which bounds what one can say of its service."""
DOWNSTREAM_KEPT = 1_000_000


class Onset(NamedTuple):
    """Of the failure that is to be explained."""

    ts: float
    lately: float
    """Its newest run of bad samples began no earlier. What was failing then may still be why."""
    well_at: float = -math.inf
    """It was last seen well then, so it did not cause what was failing already."""
    is_wary: bool = False
    """Whether a level that a summary cannot know to have been usual before it is read as a failure."""


class Reading(msgspec.Struct, frozen=True, gc=False):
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


@lru_cache(maxsize=8)
def ratios(noise: float) -> NDArray[np.float64]:
    """By how many samples came since the onset, and by the bits of the recent ones.

    A failure that began with the onset is as likely as one that began at any other of those samples.
    """
    bits = np.arange(1 << RECENT)[:, None] >> np.arange(RECENT) & 1
    by_length = np.zeros(bits.shape)
    for share, chance in ELEVATED_SHARES:
        share = max(share, noise)
        by_length += chance * np.where(bits, share / noise, (1 - share) / (1 - noise)).cumprod(axis=1)
    return np.ascontiguousarray(np.minimum((by_length.T + by_length.mean(axis=1)) / 2, SURELY))


def reader_of(seen: Observations, summaries: Summaries, signal: str) -> Reader:
    """For the present moment."""
    world, span, symptom = seen.world, summaries.spans[signal], summaries.symptoms[signal]
    return Reader(
        summaries.rows[span],
        summaries.told[span],
        world.series[signal],
        world.present,
        seen.tables.by_condition[symptom.condition],
        ratios(min(round(summaries.noise(signal), 2), 0.45)),
        seen.time,
        symptom.floor,
    )


class Draws:
    """One worker's own sample of the inventory. It stays the same for as long as the inventory does."""

    def __init__(self, world: World, seed: int) -> None:
        self._topology, self._seed = world.topology, seed
        self._order = np.random.default_rng(seed).permutation(world.catalog.subjects("service"))
        self._dependants: dict[int, list[int]] = {}
        self._glances: dict[tuple[int, Subject], Integers] = {}
        self._racks: dict[str, list[int]] = {}
        self._instances: dict[int, list[int]] = {}
        self._residents: dict[int, list[int]] = {}
        self._downstream: dict[int, set[int]] = {}
        self._downstream_kept = 0

    def follow(self, touched: Touched) -> None:
        """The catalog must not have grown, nor have freed any slot."""
        catalog = self._topology.catalog
        for slot in *touched.left["instance"], *touched.joined["instance"]:
            self._instances.pop(catalog.instance_services[slot], None)
            self._residents.pop(catalog.instance_hosts[slot], None)
        if touched.racks:
            self._racks = {}
        self._forget_downstream()

    def among(self, items: list[int], count: int) -> list[int]:
        """In an order of its own, so that any beginning of a draw is one too."""
        multiplier = 0x9E3779B1 * (2 * self._seed + 1)
        return sorted(items, key=lambda item: (item + 1) * multiplier & 0xFFFF_FFFF)[:count]

    def services(self, count: int) -> list[int]:
        for order in self._order[: 2 * count], self._order:  # Few slots are blank, so the start usually does.
            drawn: list[int] = order[self._topology.columns["group"][order] != BLANK][:count].tolist()
            if len(drawn) == count:
                break
        return drawn

    def dependants(self, service: int, count: int) -> list[int]:
        """Of a popular service, they are drawn once."""
        every = self._topology.dependants.get(self._topology.catalog.services[service], set())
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
            dependants, names = self._topology.dependants, self._topology.catalog.services
            found, level = set(), {service}
            while level := set[int]().union(*[dependants.get(names[one], ()) for one in level]) - found:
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

    def hosts_in(self, rack: str) -> list[int]:
        if not self._racks:
            for host, its in enumerate(self._topology.racks):
                self._racks.setdefault(its, []).append(host)
        return self._racks.get(rack, [])

    def instances(self, service: int) -> list[int]:
        if (drawn := self._instances.get(service)) is None:
            every = self._topology.instances["service"].of(service)
            step = max(1, len(every) // INSTANCES_MAX)
            drawn = self._instances[service] = every[self._seed % step :: step][:INSTANCES_MAX].tolist()
        return drawn

    def neighbours(self, host: int, service: int) -> list[int]:
        """A sample of the other services' instances there, one of each."""
        services = self._topology.catalog.instance_services
        if (drawn := self._residents.get(host)) is None:
            each = {services[slot]: slot for slot in self._topology.instances["host"].of(host).tolist()}
            drawn = self._residents[host] = self.among(list(each.values()), NEIGHBOURS_MAX + 1)
        return [slot for slot in drawn if services[slot] != service][:NEIGHBOURS_MAX]


class Witnesses:
    """For one signal, and for a moment only."""

    def __init__(self, seen: Observations, summaries: Summaries, draws: Draws, signal: str, within_s: float):
        self.world, self.time, self.draws = seen.world, seen.time, draws
        self._seen, self._within_s, self.signal = seen, within_s, signal
        self.series, self.of = self.world.series[signal], self.world.policy.signals[signal].of
        self.rows = summaries.rows[summaries.spans[signal]]
        """By slot."""
        self.reader = reader_of(seen, summaries, signal)
        self._deploys, self._histories = (
            self.world.series.get(self.world.deploy_signal or ""),
            seen.histories.by_series,
        )
        self._are_deployed: dict[int, bool] = {}

    def latest_deploy(self, service: int) -> tuple[float, float]:
        """When it began, and when it last made progress."""
        if self._deploys is not None and (history := self._histories.get(self._deploys.item(service))):
            for deploy in changes(history)[-1:]:
                return deploy.ts, deploy.progress
        return -math.inf, -math.inf

    def is_deployed(self, service: int) -> bool:
        if (found := self._are_deployed.get(service)) is None:
            latest = max(self.latest_deploy(service))
            found = self._are_deployed[service] = self.time - latest <= self._within_s
        return found

    def slots_of(self, service: int) -> list[int]:
        """Of the series by which it is judged."""
        return self.draws.instances(service) if self.of == "instance" else [service]

    def any_undeployed_rising(self, slots: Integers) -> bool:
        """Whether the two newest samples of one of these are elevated."""
        rising = slots[self.rows["elevated"][slots] & 0b11 == 0b11].tolist()
        services = self.world.catalog.instance_services
        return not all(self.is_deployed(services[one] if self.of == "instance" else one) for one in rising)

    def in_trouble(self) -> tuple[Integers, Integers]:
        """Of the whole fleet: the slots whose newest sample is elevated, and those whose two newest are."""
        return self.reader.in_trouble(self._seen.time)

    def fired_at(self, slots: Slots) -> float:
        """For a service that only alerts speak of: when the first of these began to fire, or else now."""
        return min([self.time, *filter(math.isfinite, self.reader.fired_ts(slots, self._seen.time).tolist())])

    def read(self, slots: Slots, onset: Onset, as_of_now: bool = False) -> Floats:
        """A row for each, with the fields of a `Reading`. The next question overwrites them.

        `as_of_now`, the newest samples count however old.
        """
        return self.reader.read(slots, self._seen.time, onset.ts, onset.lately, onset.is_wary, as_of_now)


class Hearing:
    """What the witnesses say of one onset. Each series is read once, and many at a time."""

    def __init__(self, witnesses: Witnesses, onset: Onset) -> None:
        self._witnesses, self.onset = witnesses, onset
        self.readings: dict[int, Reading] = {}
        """By slot."""
        self._services: dict[int, Reading] = {}

    def fetch(self, services: Iterable[int], instances: Iterable[int] = ()) -> None:
        wanted = set(instances).union(*map(self._witnesses.slots_of, services))
        if slots := list(wanted.difference(self.readings)):
            rows = self._witnesses.read(array("q", slots).tobytes(), self.onset).tolist()
            self.readings.update(zip(slots, starmap(Reading, rows), strict=True))

    def service(self, service: int) -> Reading:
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


def together(instances: list[Reading]) -> Reading:
    """What some of a service's instances say of the service."""
    if len(instances) < 2:
        return instances[0] if instances else Reading()
    ratios, *times = zip(*map(astuple, instances), strict=True)
    ratio, struck, lone = 1.0, INSTANCES_STRUCK, LONE_FAILURES
    for one in ratios:
        ratio *= (struck * one + 1 - struck) / (lone * one + 1 - lone)
    return Reading(min(ratio, SURELY), *map(max, times))
