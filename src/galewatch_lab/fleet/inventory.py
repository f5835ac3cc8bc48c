"""A seeded fleet of any size, held as arrays.

Hosts, tenants and services are *subjects*, numbered together in that order.
"""

import numpy as np
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Host, Instance, Inventory, Service, Tenant
from galewatch_lab.fleet.workload import Floats, Ints, Workload

SCALE_MIN, SCALE_MAX = 0.001, 100.0


class Fleet:
    """At scale 1: 40,000 services in 1,200 groups, on 10,000 hosts, for 2,000 tenants."""

    def __init__(
        self, scale: float, seed: int, rollouts: float = 0.0, named: bool = True, dependencies: bool = False
    ) -> None:
        """The arguments are as in `Workload`."""
        if not SCALE_MIN <= scale <= SCALE_MAX:
            raise InvalidInput(f"scale {scale:g} is outside {SCALE_MIN:g} to {SCALE_MAX:g}")
        random = np.random.default_rng([seed, 0])
        hosts, tenants, services = round(10_000 * scale), round(2_000 * scale), round(40_000 * scale)
        self.hosts = range(hosts)
        self.tenants = range(hosts, hosts + tenants)
        self.services = range(hosts + tenants, hosts + tenants + services)
        self.groups = round(1_200 * scale)
        self.names = [
            *(f"h-{number + 1:05}" for number in range(hosts)),
            *(f"t-{number + 1:04}" for number in range(tenants)),
            *(f"s-{number + 1:05}" for number in range(services)),
        ]

        self.rack_of = _share_out(random, hosts, max(1, hosts // 32), spread=0.6)
        # The arrays below have a row for each service, counted from the first service.
        self.group_of = _share_out(random, services, self.groups, spread=1.1)
        self.tenant_of = _share_out(random, services, tenants, spread=1.1) + hosts
        self.version_of = random.integers(1, 90, services)
        # Zipf's law. A larger fleet has more busy services, not busier ones.
        self.popularity: Floats = 1 / (random.permutation(services) + max(1, scale))

        # Most services have two to four instances, popular ones dozens, and one in a hundred only one.
        wanted = random.lognormal(0.9, 0.45, services) * np.sqrt(np.maximum(1, 200 * scale * self.popularity))
        wanted = np.where(random.random(services) < 0.01, 1, np.maximum(2, wanted.round()))
        owner = np.repeat(np.arange(services), wanted.astype(np.int64))
        host_of = _share_out(random, len(owner), hosts, spread=0.5)
        self.depends_on: dict[int, list[int]] = {}
        self.dependants: dict[int, list[int]] = {}
        if dependencies:
            apart = np.random.default_rng([seed, 3])
            self._draw_dependencies(apart)
            host_of = self._keep_to_racks(apart, owner, host_of)
        placed = np.sort(owner * hosts + host_of)
        placed = placed[np.diff(placed, prepend=-1) > 0]  # A tenth of the time that `np.unique` takes.
        self.instance_service: Ints = placed // hosts + self.services.start
        self.instance_host: Ints = placed % hosts
        self._first_instance = np.searchsorted(placed // hosts, np.arange(services + 1))
        self._rolls_out = random.random(services) < rollouts
        self._named = named
        self._group_names = [f"g-{group + 1:04}" for group in range(self.groups)]

    @classmethod
    def of(cls, workload: Workload) -> "Fleet":
        return cls(workload.scale, workload.seed, workload.rollouts, workload.named, workload.dependencies)

    def _draw_dependencies(self, random: np.random.Generator) -> None:
        """Three on average, always on earlier ones in some order. A few have hundreds of dependants."""
        order = random.permutation(self.services)
        user = np.repeat(np.arange(len(order)), random.poisson(3, len(order)))
        used = (user * random.random(len(user)) ** 3).astype(np.int64)
        for one, other in dict.fromkeys(zip(order[user].tolist(), order[used].tolist(), strict=True)):
            if one != other:
                self.depends_on.setdefault(one, []).append(other)
                self.dependants.setdefault(other, []).append(one)

    def _keep_to_racks(self, random: np.random.Generator, owner: Ints, host_of: Ints) -> Ints:
        """One small service in ten has all its instances in the rack of its first."""
        first = owner.searchsorted(owner)
        is_local = (random.random(len(self.services)) < 0.1)[owner] & (np.bincount(owner)[owner] <= 4)
        rack, by_rack, sizes = self.rack_of[host_of[first]], self.rack_of.argsort(), np.bincount(self.rack_of)
        within = (random.random(len(owner)) * sizes[rack]).astype(np.int64)
        return np.where(is_local, by_rack[(sizes.cumsum() - sizes)[rack] + within], host_of)

    def rack_name(self, host: int) -> str:
        return f"r-{self.rack_of[host] + 1:03}"

    def rolls_out(self, subject: int) -> bool:
        return subject in self.services and bool(self._rolls_out[subject - self.services.start])

    def instance_id(self, service: int, suffix: int | str) -> str:
        """Empty if the service's instances have no names."""
        return f"{self.names[service]}-{suffix}" if self._named and self.rolls_out(service) else ""

    def running(self, service: Service, version: str, instances: list[Instance]) -> Service:
        """That service with this version and these instances, or just their hosts if they have no names."""
        listed = replace(service.listing(instances), version=version)
        return listed if instances[0].id else replace(listed, instances=None)

    def instances(self, service: int) -> range:
        row = service - self.services.start
        return range(self._first_instance[row], self._first_instance[row + 1])

    def hosts_of(self, service: int) -> list[int]:
        row = service - self.services.start
        return list(self.instance_host[self._first_instance[row] : self._first_instance[row + 1]].tolist())

    def service(self, subject: int) -> Service:
        """Returns a service as the run begins with it."""
        names, row = self.names, subject - self.services.start
        service = Service(
            names[subject],
            group=self._group_names[self.group_of[row]],
            tenant=names[self.tenant_of[row]],
            hosts=[names[host] for host in self.hosts_of(subject)],
            version=f"v{self.version_of[row]}",
            depends_on=[names[each] for each in self.depends_on.get(subject, ())],
        )
        if not self._rolls_out[row]:
            return service
        instances = [
            Instance(self.instance_id(subject, place), host, service.version)
            for place, host in enumerate(service.hosts)
        ]
        return self.running(service, service.version, instances)

    def inventory(self) -> Inventory:
        names = self.names
        return Inventory(
            hosts=[Host(names[host], self.rack_name(host)) for host in self.hosts],
            tenants=[Tenant(names[tenant]) for tenant in self.tenants],
            services=list(map(self.service, self.services)),
        )


def _share_out(random: np.random.Generator, items: int, bins: int, spread: float) -> Ints:
    """A bin for each item. Sizes are lognormal, and no bin is empty."""
    weights = random.lognormal(0, spread, bins)
    rest = random.choice(bins, items - bins, p=weights / weights.sum())
    return random.permutation(np.concatenate([np.arange(bins), rest]))
