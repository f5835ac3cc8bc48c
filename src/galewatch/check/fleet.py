"""The inventory, indexed, and the series that the reference world's actions depend on."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.check.api import Inventory

SIGNALS = ("hw_errors", "quota_used", "error_rate")
"""`latency_ms` is left out, because no action depends on it."""


class Subject(NamedTuple):
    """Ids are arbitrary strings, so a host and a tenant may share one."""

    type: Literal["host", "tenant", "service"]
    id: str


class Fleet:
    def __init__(self, inventory: Inventory) -> None:
        self.rack_of = {host.id: host.rack for host in inventory.hosts}
        self.tenants = {tenant.id for tenant in inventory.tenants}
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


class Series:
    """Numbers every series of any of these fleets: those of hosts, of tenants, and then of instances."""

    def __init__(self, fleets: Sequence[Fleet]) -> None:
        self.subject_of: list[Subject] = []
        hosts = dict.fromkeys(host for fleet in fleets for host in fleet.rack_of)
        tenants = sorted(set[str]().union(*(fleet.tenants for fleet in fleets)))
        self.of_host = {host: self._add(Subject("host", host)) for host in hosts}
        self.of_tenant = {tenant: self._add(Subject("tenant", tenant)) for tenant in tenants}
        self.of_service: dict[str, dict[str, int]] = {}
        """The series of each service, by host."""
        for fleet in fleets:
            for service, on in fleet.hosts_of.items():
                subject, instances = Subject("service", service), self.of_service.setdefault(service, {})
                for host in on:
                    if host not in instances:
                        instances[host] = self._add(subject)
        counts = len(hosts), len(tenants), len(self.subject_of) - len(hosts) - len(tenants)
        self.signal = np.repeat(np.arange(len(SIGNALS)), counts)
        """Each series' place in `SIGNALS`."""

    def _add(self, subject: Subject) -> int:
        self.subject_of.append(subject)
        return len(self.subject_of) - 1

    def within(self, fleet: Fleet) -> NDArray[np.bool_]:
        listed = np.zeros(len(self.subject_of), np.bool_)
        listed[[self.of_host[host] for host in fleet.rack_of]] = True
        listed[[self.of_tenant[tenant] for tenant in fleet.tenants]] = True
        listed[[self.of_service[name][host] for name, on in fleet.hosts_of.items() for host in on]] = True
        return listed
