"""The inventory, indexed, and the series that the reference world's actions depend on."""

from collections import defaultdict
from typing import Literal, NamedTuple

from galewatch.check.api import Inventory


class Subject(NamedTuple):
    """Ids are arbitrary strings, so a host and a tenant may share one."""

    type: Literal["host", "tenant", "service"]
    id: str


class Fleet:
    """Series are numbered: `hw_errors` of hosts, `quota_used` of tenants, then `error_rate` of instances.

    `latency_ms` is left out, because no action depends on it.
    """

    def __init__(self, inventory: Inventory) -> None:
        self.rack_of = {host.id: host.rack for host in inventory.hosts}
        self.hosts_of = {service.id: list(dict.fromkeys(service.hosts)) for service in inventory.services}
        self.version_of = {service.id: service.version for service in inventory.services}
        self.hosts_in: dict[str, list[str]] = defaultdict(list)
        self.services_on: dict[str, list[str]] = {host: [] for host in self.rack_of}
        self.subject_of: list[Subject] = []
        for host, rack in self.rack_of.items():
            self.hosts_in[rack].append(host)
        self.host_series = {host: self._add(Subject("host", host)) for host in self.rack_of}
        self.tenant_series = {t.id: self._add(Subject("tenant", t.id)) for t in inventory.tenants}
        self.instance_series: dict[tuple[str | None, str | None], int] = {}
        for service, hosts in self.hosts_of.items():
            for host in hosts:
                self.services_on[host].append(service)
                self.instance_series[service, host] = self._add(Subject("service", service))

    def _add(self, subject: Subject) -> int:
        self.subject_of.append(subject)
        return len(self.subject_of) - 1

    def knows(self, subject: Subject) -> bool:
        if subject.type == "service":
            return subject.id in self.hosts_of
        return subject.id in (self.host_series if subject.type == "host" else self.tenant_series)
