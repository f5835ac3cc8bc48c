"""Which host, tenant or service a series' labels are about.

Exporters seldom use the inventory's ids. Prometheus calls a host `10.0.0.5:9100`, and Kubernetes calls an
instance by its pod. So the inventory may list other names, *aliases*, and a few spellings are understood.

The most exact label that a series has decides. If that names nothing known, the series is unmatched: going on
to a vaguer label would blame an exporter for what it only reports.
"""

import re
from collections.abc import Mapping, Sequence

from galewatch.policy.schema import Labels, Subject

Named = tuple[str | None, str | None, str | None]
"""A service, a host and a tenant."""

_RANDOM = "[bcdfghjklmnpqrstvwxz2456789]"
"""The characters that Kubernetes draws the ends of names from."""
_POD_SUFFIX = re.compile(rf"(-{_RANDOM}{{6,10}})?-{_RANDOM}{{5}}$|-\d{{1,9}}$")
"""What a Deployment, a DaemonSet or a StatefulSet adds to its own name."""
_WITH_PORT = re.compile(r"\[(.+)\]:\d+|([^:]+):\d+")
_NOBODY: Named = None, None, None


class Directory:
    """The inventory's hosts and services, with their aliases."""

    def __init__(self) -> None:
        self.hosts: dict[str, Sequence[str]] = {}
        self.services: dict[str, Mapping[str, str]] = {}
        self.host_called: dict[str, str] = {}
        self.instance_called: dict[str, tuple[str, str]] = {}

    def update(
        self, hosts: Mapping[str, Sequence[str] | None], services: Mapping[str, Mapping[str, str] | None]
    ) -> None:
        """None stands for one that has left. An alias belongs to whichever was last given with it."""
        for host, aliases in hosts.items():
            for alias in self.hosts.pop(host, ()):
                if self.host_called.get(alias) == host:
                    del self.host_called[alias]
            if aliases is not None:
                self.hosts[host] = aliases
                self.host_called.update(dict.fromkeys(aliases, host))
        for service, placed in services.items():
            for alias, host in self.services.pop(service, {}).items():
                if self.instance_called.get(alias) == (service, host):
                    del self.instance_called[alias]
            if placed is not None:
                self.services[service] = placed
                self.instance_called.update({alias: (service, host) for alias, host in placed.items()})

    def host(self, name: str) -> str:
        """The id for a name that may be an alias, and may have a port. An unknown one only loses its port."""
        if name in self.hosts:
            return name
        if host := self.host_called.get(name):
            return host
        if not (match := _WITH_PORT.fullmatch(name)):
            return name
        bare = match[1] or match[2]
        return bare if bare in self.hosts else self.host_called.get(bare, bare)


NOTHING_KNOWN = Directory()


class Subjects:
    def __init__(self, names: Labels, directory: Directory) -> None:
        self._names, self._directory = names, directory

    def take(self, of: Subject, labels: dict[str, str]) -> Named:
        """Names a whole subject or nothing. Once it has, the labels that gave it as an id are removed."""
        names = self._names
        if of == "tenant":
            return None, None, take(names.tenant, labels) or first(names.namespace, labels)
        if of == "host":
            host = take(names.host, labels) or first(names.node, labels) or first(names.address, labels)
            return None, host and self._directory.host(host), None
        service = first(names.service, labels)
        if of == "instance" and service in self._directory.services and (host := take(names.host, labels)):
            take(names.service, labels)  # The usual case, and the quickest.
            return service, self._directory.host(host), None
        service, placed_on = self._service(service, labels)
        if service and of == "instance":
            host = take(names.host, labels) or first(names.node, labels)
            if not (host := host or placed_on or first(names.address, labels)):
                return _NOBODY
            take(names.service, labels)
            return service, self._directory.host(host), None
        take(names.service, labels)
        return service, None, None

    def _service(self, service: str | None, labels: dict[str, str]) -> tuple[str | None, str | None]:
        """Also the host, if an alias says where the instance runs."""
        names, directory = self._names, self._directory
        namespace, pod = first(names.namespace, labels), first(names.pod, labels)
        prefix = f"{namespace}/" if namespace else ""
        owner, host = directory.instance_called.get(
            prefix + pod if pod else first(names.address, labels) or "", (None, None)
        )
        # A ServiceMonitor adds `endpoint`, and its `service` is a Kubernetes Service, not the workload.
        if service and (service in directory.services or not (pod and "endpoint" in labels)):
            if service not in directory.services and prefix + service in directory.services:
                service = prefix + service
            return service, host if owner == service else None
        return owner or (pod and prefix + _POD_SUFFIX.sub("", pod)), host


def first(keys: list[str], labels: dict[str, str]) -> str | None:
    """The value of the first of the keys that has one."""
    for key in keys:
        if value := labels.get(key):
            return value
    return None


def take(keys: list[str], labels: dict[str, str]) -> str | None:
    """The same, and removes that label."""
    for key in keys:
        if labels.get(key):
            return labels.pop(key)
    return None
