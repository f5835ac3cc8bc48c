"""Outages: a dependency, a place or the whole fleet fails, with innocent and guilty deploys in it.

Each has its own shape. A victim fails outright or stays under its threshold, and may show it before the cause
does. `rare` adds shapes that nobody should tune against: victims that fail only now and then, a slow spread,
dependants of dependants, and a second rack.
"""

import enum
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from random import Random

import numpy as np

from galewatch_lab.fleet.series import RUN, Series

WARM_UP_S = 35.0
"""No outage starts sooner, so that even quiet series have shown how they are when healthy."""
LASTS_S = (40.0, 55.0)
GUILTY_OUTLASTS_S = 70.0
"""Long enough for a quiet cause to be seen healthy, and for a quiet series to fire afresh after that."""
DEPLOYS_MAX = 40

Span = tuple[float, float]


class Strength(enum.Enum):
    OUTRIGHT = enum.auto()
    WEAK = enum.auto()
    """Between the two thresholds."""
    NOW_AND_THEN = enum.auto()
    """Past the threshold, but never for a whole run."""


@dataclass
class Outage:
    kind: str
    """`dependency`, `hosts`, `rack` or `fleet`."""
    names: list[str]
    """A page names the cause if it has one of these words."""
    start_s: float
    end_s: float
    shape: str = ""
    healthy_s: float = 0.0
    """When every series that it struck has sent a healthy run, noise apart."""
    exposed: set[int] = field(default_factory=set)
    """The services that it struck, and those that depend on one, whether or not they fail."""
    struck: set[int] = field(default_factory=set)
    failing: set[int] = field(default_factory=set)
    """Those whose errors fire on most of their instances."""
    culprit: int | None = None
    """The dependency, if its own deploy is to blame."""
    guilty: set[int] = field(default_factory=set)
    """Exposed services with a bad deploy of their own, which outlasts it."""


class Outages:
    """Plans them before any other story. `deploy` announces a service's next version at some time."""

    def __init__(
        self, series: Series, random: Random, deploy: Callable[[int, float], None], rare: bool
    ) -> None:
        self.all: list[Outage] = []
        self.bad: dict[int, list[range]] = defaultdict(list)
        self.weak: dict[int, list[range]] = defaultdict(list)
        self.reserved: set[int] = set()
        """Services that have no other story."""
        self._series, self._fleet, self._random, self._deploy, self._rare = (
            series,
            series.fleet,
            random,
            deploy,
            rare,
        )

    def plan(self, kind: str, start_s: float) -> None:
        outage = Outage(kind, [], start_s, start_s + self._random.uniform(*LASTS_S))
        {"dependency": self._dependency, "hosts": self._hosts, "rack": self._rack, "fleet": self._everything}[
            kind
        ](outage)
        if outage.exposed:
            self._add_deploys(outage)
            self.reserved |= outage.failing if kind != "fleet" else set()
            self.all.append(outage)

    def _free(self, services: Iterable[int]) -> list[int]:
        return [each for each in services if each not in self.reserved and not self._fleet.rolls_out(each)]

    # The kinds

    def _dependency(self, outage: Outage) -> None:
        fleet, random = self._fleet, self._random
        causes = self._free(each for each, its in fleet.dependants.items() if len(self._free(its)) >= 2)
        if not causes:
            return
        # Those with many dependants are likelier, but small ones fail too.
        skew = 1.2 if self._rare else 0.5
        (cause,) = random.choices(causes, [len(fleet.dependants[each]) ** skew for each in causes])
        self.reserved.add(cause)
        outage.names, outage.shape = (
            [fleet.names[cause]],
            random.choice(["outright", "outright", "weak", "deployed"]),
        )
        self._strike(
            outage, self._series.of(cause), Strength.WEAK if outage.shape == "weak" else Strength.OUTRIGHT
        )
        if outage.shape == "deployed":
            self._deploy(cause, outage.start_s - random.uniform(0.01, 1))
            outage.culprit = cause
        dependants = fleet.dependants[cause]
        struck = random.sample(dependants, max(2, round(len(dependants) * random.uniform(0.3, 0.9))))
        lead_s = random.choice([0.0, 0.0, 3.0])
        outage.shape += ", seen first in its dependants" * bool(lead_s)
        self._strike_services(outage, struck, lead_s)
        if self._rare and random.random() < 0.5:
            further = {
                each for one in struck if one in outage.failing for each in fleet.dependants.get(one, ())
            }
            outage.names += [fleet.names[each] for each in struck]
            self._strike_services(
                outage, [each for each in sorted(further - {cause, *dependants}) if random.random() < 0.6]
            )

    def _hosts(self, outage: Outage) -> None:
        """Most of the hosts of a few small services."""
        fleet, random = self._fleet, self._random
        small = self._free(each for each in fleet.services if len(fleet.instances(each)) <= 4)
        hosts: set[int] = set()
        for service in random.sample(
            small, min(len(small), random.randint(1, 1 + min(5, len(fleet.hosts) // 30)))
        ):
            own = fleet.instance_host[fleet.instances(service)].tolist()
            hosts.update(own[: len(own) // 2 + 1])
        self._strike_place(outage, sorted(hosts))

    def _rack(self, outage: Outage) -> None:
        fleet, racks = self._fleet, range(int(self._fleet.rack_of.max()) + 1)
        if len(racks) > 2:
            struck = self._random.sample(racks, 2 if self._rare and len(racks) > 6 else 1)
            self._strike_place(outage, np.flatnonzero(np.isin(fleet.rack_of, struck)).tolist())

    def _everything(self, outage: Outage) -> None:
        services = self._fleet.services
        outage.names, outage.exposed = ["fleet"], set(services)
        share = self._random.uniform(0.8, 1)
        self._strike_services(outage, [each for each in services if self._random.random() < share])

    # Their parts

    def _strike_place(self, outage: Outage, hosts: list[int]) -> None:
        fleet, series = self._fleet, self._series
        outage.names = sorted({name for host in hosts for name in (fleet.names[host], fleet.rack_name(host))})
        there: dict[int, list[int]] = defaultdict(list)
        for instance in np.flatnonzero(np.isin(fleet.instance_host, hosts)).tolist():
            there[int(fleet.instance_service[instance])].append(fleet.services.start + instance)
        for service, own in there.items():
            strength = self._strength()
            self._strike(outage, own, strength, self._lag_s())
            if strength is Strength.OUTRIGHT and 2 * len(own) > len(series.of(service)):
                outage.failing.add(service)

    def _strike_services(self, outage: Outage, services: list[int], lead_s: float = 0.0) -> None:
        for service in services:
            strength = self._strength()
            self._strike(outage, self._series.of(service), strength, self._lag_s() - lead_s)
            if strength is Strength.OUTRIGHT:
                outage.failing.add(service)

    def _strength(self) -> Strength:
        return self._random.choices(list(Strength), [0.7, 0.3, 0.2 * self._rare])[0]

    def _lag_s(self) -> float:
        return self._random.uniform(0, 6 if self._rare else 1)

    def _strike(self, outage: Outage, struck: Iterable[int], strength: Strength, lag_s: float = 0.0) -> None:
        for number in struck:
            service = int(self._series.subject[number])
            if service not in outage.struck:
                outage.struck.add(service)
                outage.exposed.update([service, *self._fleet.dependants.get(service, ())])
            span = self._span(number, (outage.start_s + lag_s, outage.end_s))
            outage.healthy_s = max(outage.healthy_s, self._series.time_of(number, span.stop + RUN - 1))
            if strength is Strength.NOW_AND_THEN:
                self.bad[number] += [range(first, first + 1) for first in span[::2]]
            else:
                (self.weak if strength is Strength.WEAK else self.bad)[number].append(span)

    def _span(self, number: int, span_s: Span) -> range:
        return range(*(self._series.sample_after(number, time_s) for time_s in span_s))

    def _add_deploys(self, outage: Outage) -> None:
        """Up to half of those that fail outright were just deployed. One deploy in eight is bad too."""
        random, failing = self._random, self._free(sorted(outage.failing))
        for service in random.sample(failing, min(DEPLOYS_MAX, (len(failing) + 1) // 2)):
            self.reserved.add(service)
            self._deploy(service, outage.start_s - random.choice([4, random.uniform(4, 30)]))
            if random.random() < 1 / 8:
                outage.guilty.add(service)
                for number in self._series.of(service):
                    self.bad[number].append(
                        self._span(number, (outage.start_s + 2, outage.end_s + GUILTY_OUTLASTS_S))
                    )
