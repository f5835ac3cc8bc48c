"""An inventory by catalog number, in a few arrays. As objects it takes about 700 bytes for each service."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import count

import numpy as np

from galewatch.policy.catalog import Catalog, Numbers, copied, numbered, numbers_of, placements
from galewatch.policy.inventory import Inventory, PackedInventory, Service
from galewatch.policy.schema import Subject, Target


class Grouped:
    """Items sorted by an integer key, without a list for each key. Those of one key keep their order."""

    def __init__(self, items: Numbers, keys: Numbers, key_count: int) -> None:
        order = np.sort(keys << 32 | np.arange(len(keys))) & 0xFFFFFFFF  # Far quicker than a stable argsort.
        self.items: Numbers = items[order]
        self.starts = np.concatenate([[0], np.bincount(keys, minlength=key_count).cumsum()])

    def of(self, key: int) -> Numbers:
        return self.items[self.starts.item(key) : self.starts.item(key + 1)]


class Layout(Mapping[str, Service]):
    """As a mapping, it makes each `Service` when it is asked for."""

    def __init__(self, inventory: Inventory | PackedInventory, catalog: Catalog) -> None:
        hosts, tenants, services = map(numbered, (catalog.hosts, catalog.tenants, catalog.services))
        host_numbers = numbers_of((host.id for host in inventory.hosts), hosts)
        host_names, self._tenant_names = np.array(catalog.hosts, object), catalog.tenants
        racks = copied([host.rack for host in inventory.hosts])
        self.rack_of: dict[str, str] = dict(zip(host_names[host_numbers], racks, strict=True))
        self.racks: dict[str, set[str]] = defaultdict(set)
        for host, rack in self.rack_of.items():
            self.racks[rack].add(host)

        # Groups and versions are numbered as they are first met.
        groups, versions = (defaultdict[str, int](count().__next__) for _ in range(2))
        met_groups, self._tenants, self._version_numbers = (
            np.zeros(len(services), np.int64) for _ in range(3)
        )
        listed, pairs = np.zeros(len(services), np.bool_), [np.zeros((2, 0), np.int64)]
        for batch in inventory.batches():
            numbers = numbers_of([service.id for service in batch], services)
            listed[numbers] = True
            met_groups[numbers] = numbers_of([service.group for service in batch], groups)
            self._tenants[numbers] = numbers_of([service.tenant for service in batch], tenants)
            self._version_numbers[numbers] = numbers_of([service.version for service in batch], versions)
            pairs.append(np.array(placements(batch, numbers, hosts)))
        self.groups, self._versions = copied(sorted(groups)) or ["default"], copied(list(versions))
        self.service_groups = np.zeros(len(services), np.int64)
        self.service_groups[listed] = numbers_of(groups, numbered(self.groups))[met_groups[listed]]
        self.targets: dict[Target, dict[str, int]] = {
            "host": _only(hosts, host_numbers),
            "tenant": _only(tenants, numbers_of((tenant.id for tenant in inventory.tenants), tenants)),
            "service": _only(services, np.flatnonzero(listed)),
        }
        placed_services, placed_hosts = np.concatenate(pairs, axis=1)
        self._hosts, self._host_names = Grouped(placed_hosts, placed_services, len(services)), host_names
        self._index_instances(catalog, placed_services << 32 | placed_hosts)

    def _index_instances(self, catalog: Catalog, placed: Numbers) -> None:
        ever_services, ever_hosts = catalog.instances()
        self.instance_subjects: dict[Subject, Numbers] = {
            "service": ever_services,
            "host": ever_hosts,
            "tenant": self._tenants[ever_services],
        }
        is_running = np.isin(ever_services << 32 | ever_hosts, placed, assume_unique=True)
        running = np.flatnonzero(is_running)
        self.instances = {
            of: Grouped(running, subjects[running], catalog.subjects(of))
            for of, subjects in self.instance_subjects.items()
        }
        """The instances that are in the inventory now, by each of their subjects."""

    def version_of(self, service: str) -> str:
        return self._versions[self._version_numbers.item(self.targets["service"][service])]

    def other_versions_than(self, other: "Layout") -> list[str]:
        """The services that are in both, with different versions."""
        return [name for name in self if name in other and self.version_of(name) != other.version_of(name)]

    def __getitem__(self, name: str) -> Service:
        number = self.targets["service"][name]
        return Service(
            name,
            self.groups[self.service_groups.item(number)],
            self._tenant_names[self._tenants.item(number)],
            tuple(self._host_names[self._hosts.of(number)]),
            self.version_of(name),
        )

    def __contains__(self, name: object) -> bool:
        return name in self.targets["service"]

    def __iter__(self) -> Iterator[str]:
        return iter(self.targets["service"])

    def __len__(self) -> int:
        return len(self.targets["service"])


def _only(numbers: dict[str, int], present: Numbers) -> dict[str, int]:
    if len(present) == len(numbers):
        return numbers
    kept = set(present.tolist())
    return {name: number for name, number in numbers.items() if number in kept}
