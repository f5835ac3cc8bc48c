"""The inventory, indexed, and the series that the reference world's actions depend on."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain, repeat
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from galewatch.lab.check.api import Inventory

SIGNALS = {"hw_errors": ["host"], "quota_used": ["tenant"], "error_rate": ["service", "host"]}
"""The fields that name a series of each. `latency_ms` is left out, because no action depends on it."""
_OWNERS: list[Literal["host", "tenant", "service"]] = ["host", "tenant", "service"]


class Subject(NamedTuple):
    """Ids are arbitrary strings, so a host and a tenant may share one."""

    type: Literal["host", "tenant", "service"]
    id: str


class Fleet:
    def __init__(self, inventory: Inventory) -> None:
        self.rack_of = {host.id: host.rack for host in inventory.hosts}
        self.tenants = dict.fromkeys(tenant.id for tenant in inventory.tenants)
        self.hosts_of = {service.id: list(dict.fromkeys(service.hosts)) for service in inventory.services}
        self.version_of = {service.id: service.version for service in inventory.services}
        self.hosts_in: dict[str, list[str]] = defaultdict(list)
        self.services_on: dict[str, list[str]] = {host: [] for host in self.rack_of}
        for host, rack in self.rack_of.items():
            self.hosts_in[rack].append(host)
        for service, hosts in self.hosts_of.items():
            for host in hosts:
                self.services_on[host].append(service)

    def knows(self, subject: Subject) -> bool:
        if subject.type == "service":
            return subject.id in self.hosts_of
        return subject.id in (self.rack_of if subject.type == "host" else self.tenants)


class SeriesTable:
    """Finds series by a 64-bit hash of their names, which is small enough to hand to every worker."""

    def __init__(self, names: Sequence[Iterable[object]]) -> None:
        """The names of each signal's series, which are numbered in this order."""
        self._tables = []
        first = 0
        for hashes in map(_hashes, names):
            order = hashes.argsort()
            self._tables.append((hashes[order], order + first))
            first += len(order)

    def find(self, signal: int, names: Iterable[object]) -> NDArray[np.int64]:
        """Each one's number, or -1."""
        (known, numbers), wanted = self._tables[signal], _hashes(names)
        found = np.full(len(wanted), -1)
        if len(known):
            order = wanted.argsort()  # Searching in order stays in the cache.
            at = known.searchsorted(wanted[order]).clip(max=len(known) - 1)
            found[order] = np.where(known[at] == wanted[order], numbers[at], -1)
        return found


def _hashes(names: Iterable[object]) -> NDArray[np.uint64]:
    return np.fromiter(map(xxh3_64_intdigest, map(msgspec.msgpack.Encoder().encode, names)), np.uint64)


class Series:
    """Numbers every series of any of these fleets: those of hosts, of tenants, and then of instances."""

    def __init__(self, fleets: Sequence[Fleet]) -> None:
        hosts, tenants, instances = names = [
            dict.fromkeys(chain.from_iterable(of_signal))
            for of_signal in zip(*map(_names, fleets), strict=True)
        ]
        self.table = SeriesTable(names)
        self.signal = np.repeat(np.arange(len(SIGNALS), dtype=np.int8), [len(each) for each in names])
        """Each series' place in `SIGNALS`."""
        self._ids: list[str] = [*hosts, *tenants, *(service for service, _ in instances)]
        self._fleets = fleets
        self._within: dict[Fleet, NDArray[np.bool_]] = {}

    def subject_of(self, number: int) -> Subject:
        return Subject(_OWNERS[self.signal[number]], self._ids[number])

    def of_service(self, service: str) -> list[int]:
        hosts = {host for fleet in self._fleets for host in fleet.hosts_of.get(service, ())}
        return sorted(self.table.find(_OWNERS.index("service"), zip(repeat(service), hosts)).tolist())

    def within(self, fleet: Fleet) -> NDArray[np.bool_]:
        if fleet not in self._within:
            self._within[fleet] = listed = np.zeros(len(self.signal), np.bool_)
            for signal, names in enumerate(_names(fleet)):
                listed[self.table.find(signal, names)] = True
        return self._within[fleet]


def _names(fleet: Fleet) -> list[Iterable[Any]]:
    instances = ((service, host) for service, hosts in fleet.hosts_of.items() for host in hosts)
    return [fleet.rack_of, fleet.tenants, instances]
