"""Which host, tenant, service or instance a series' labels are about.

Exporters seldom use the inventory's ids. Prometheus calls a host `10.0.0.5:9100`, and Kubernetes calls an
instance by its pod. So the inventory may list other names, *aliases*, and a few spellings are understood.

The most exact label that a series has decides. If that names nothing known, the series is unmatched: going on
to a vaguer label would blame an exporter for what it only reports. For the same reason, what a series says of
itself outranks what its scraper adds. In a clash, Prometheus puts `exported_` before the series' own.
"""

import re
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from galewatch.ingest.directory import Directory as Directory
from galewatch.ingest.directory import without_port
from galewatch.policy.schema import Labels, Subject

EXPORTED = "exported_"
_RANDOM = "[bcdfghjklmnpqrstvwxz2456789]"
"""The characters that Kubernetes draws the ends of names from."""
_POD_SUFFIX = re.compile(rf"(-{_RANDOM}{{6,10}})?-{_RANDOM}{{5}}$|-\d{{1,9}}$")
"""What a Deployment, a DaemonSet or a StatefulSet adds to its own name."""
_HOSTNAME_MAX = 63
"""A pod's hostname is its name, cut to this length."""
_INSTANCE_ID = "service.instance.id"
_NEW_AT_A_RESTART = (
    *(_INSTANCE_ID, "container.id", "container_id", "process.pid", "process.parent_pid", "pod_ip"),
    *("k8s.pod.uid", "k8s.pod.ip", "k8s.pod.start_time", "k8s.replicaset.name", "k8s.replicaset.uid"),
    *("pod_template_hash", "pod_template_generation", "controller_revision_hash"),
)
"""What SDKs, and Prometheus's usual relabelling, say of a process beside its pod and address."""
LABEL_SETS_KEPT, LABEL_SET_CHARACTERS_MAX = 1024, 4096
"""Many series have the same names of labels, so it is worked out once which of those are read."""

NOTHING_KNOWN = Directory()


Named = tuple[str | None, str | None, str | None, str | None]
"""A service, a host, a tenant and an instance."""
_NOBODY: Named = None, None, None, None


class Roles(NamedTuple):
    """Which of a series' labels is read for each purpose, or "" if none is."""

    service: str
    host: str
    tenant: str
    node: str
    address: str
    namespace: str
    pod: str
    replica: str
    scraper: tuple[str, ...]
    """Those that change when an exporter moves, though what it reports on does not."""
    are_exported: bool
    """Whether any of those that are read has clashed with a scraper's."""
    are_ids: bool
    """Whether it has a plain `service` and `host`, and no pod."""


class Subjects:
    def __init__(self, names: Labels, directory: Directory) -> None:
        self._directory = directory
        lists = names.service, names.host, names.tenant, names.node, names.address, names.namespace, names.pod
        self._spellings = [*map(_spelt, lists), names.replica]
        self.places = [*_spelt(names.host), *_spelt(names.node)]
        """The labels that name a host, in their order."""
        self._scrapers = {*self.places, *_spelt(names.address), *_spelt(names.pod), *_NEW_AT_A_RESTART}
        self._roles = lru_cache(LABEL_SETS_KEPT)(self._roles_among)

    def take(self, of: Subject, labels: dict[str, str]) -> tuple[str | None, str | None, str | None]:
        """The service, the host and the tenant. The labels that gave one as an id are removed."""
        return self.reading(labels).take(of)[:3]

    def reading(self, labels: dict[str, str]) -> "Reading":
        keys = tuple(labels) if all(labels.values()) else tuple(filter(labels.get, labels))
        roles = self._roles if len("".join(keys)) <= LABEL_SET_CHARACTERS_MAX else self._roles_among
        return Reading(roles(keys), self._directory, labels)

    def _roles_among(self, keys: tuple[str, ...]) -> Roles:
        present = set(keys)
        found = [next(filter(present.__contains__, spellings), "") for spellings in self._spellings]
        are_exported = any(key.startswith(EXPORTED) for key in found)
        service, host, *_, pod, _ = found
        are_ids = bool(service and host) and host not in (service, "host.name") and not (pod or are_exported)
        return Roles._make([*found, tuple(self._scrapers & present), are_exported, are_ids])


def _spelt(keys: list[str]) -> list[str]:
    """With the forms that they take on the way here. A list that has an exported form keeps its own order."""
    # Prometheus before 3.0, and the Collector's exporters to it, turn dots into underscores.
    keys = [*keys, *(key.replace(".", "_") for key in keys if key.startswith("k8s."))]
    own = [EXPORTED + key for key in keys if not key.startswith(EXPORTED) and EXPORTED + key not in keys]
    # A series that was scraped twice, as by federation, may have clashed twice.
    return [*(EXPORTED + key for key in own), *own, *keys]


class Reading:
    """The reading of one series' labels."""

    __slots__ = "_directory", "_labels", "consulted", "roles"

    def __init__(self, roles: Roles, directory: Directory, labels: dict[str, str]) -> None:
        self.roles, self._directory, self._labels = roles, directory, labels
        self.consulted: list[str] = []
        """Every name that it looked up. It holds for as long as the directory says the same of these."""

    def take(self, of: Subject) -> Named:
        """Names a whole subject or nothing. Once it has, the labels that gave it as an id are removed."""
        roles, labels = self.roles, self._labels
        if of == "tenant":
            return (
                None,
                None,
                labels.pop(roles.tenant) if roles.tenant else self._value(roles.namespace),
                None,
            )
        if of == "instance" and roles.are_ids and self._directory.lists_hosts(labels[roles.service]):
            self.consulted.append(service := labels.pop(roles.service))  # The usual case, and the quickest.
            return service, self._host(labels.pop(roles.host)), None, None
        pod, host_key = self._value(roles.pod), roles.host
        # An SDK in a pod gives the pod's hostname as `host.name`.
        if pod and host_key and labels[host_key] == pod[:_HOSTNAME_MAX].rstrip("-."):
            host_key = host_key if self._is_host(labels[host_key]) else ""
        if of == "host":
            return None, self._take_host(self._place_key(host_key)), None, None

        prefix = f"{labels[roles.namespace]}/" if roles.namespace else ""
        if host_key == "host.name" and self._is_no_host(labels[host_key], prefix, pod):
            pod, host_key = pod or labels[host_key], ""
        names = (
            [prefix + pod, pod]
            if pod
            else [*filter(None, (labels.get(_INSTANCE_ID), self._value(roles.address)))]
        )
        self.consulted += names
        named: Named = self._service(prefix, pod, names), None, None, None
        if named[0] and of == "instance":
            named = self._instance(named[0], prefix, pod, names, host_key)
        if named[0] and roles.service:
            del labels[roles.service]
        return named

    def _place_key(self, host_key: str) -> str:
        """Which label names the host: the most exact, unless that is the scraper's and another is not."""
        roles = self.roles
        if roles.are_exported and not host_key.startswith(EXPORTED):
            if roles.node.startswith(EXPORTED):
                return roles.node
            if roles.address.startswith(EXPORTED) and (
                not host_key or self._is_host(self._labels[roles.address])
            ):
                return roles.address
        return host_key or roles.node or roles.address

    def _take_host(self, key: str) -> str | None:
        if not key:
            return None
        is_an_id = key == self.roles.host and key != self.roles.service
        return self._host(self._labels.pop(key) if is_an_id else self._labels[key])

    def _service(self, prefix: str, pod: str | None, names: list[str]) -> str | None:
        """`names` are what its instance may be called."""
        roles, labels, directory = self.roles, self._labels, self._directory
        if roles.service:
            name = labels[roles.service]
            self.consulted += name, prefix + name
            counts = True
            if pod and not roles.service.startswith(EXPORTED):
                # A ServiceMonitor adds `endpoint`, and its `service` is a Kubernetes Service.
                if self._clashes(roles.pod):
                    counts = not ("endpoint" in labels or any(map(directory.owner, names)))
                else:
                    counts = name in directory.services or "endpoint" not in labels
            if counts:
                return (
                    prefix + name
                    if name not in directory.services and prefix + name in directory.services
                    else name
                )
        return next(filter(None, map(directory.owner, names)), pod and prefix + _POD_SUFFIX.sub("", pod))

    def _instance(self, service: str, prefix: str, pod: str | None, names: list[str], host_key: str) -> Named:
        roles, directory = self.roles, self._directory
        self.consulted.append(service)
        placed = directory.services.get(service)
        known = next(filter(placed.__contains__, names), None) if placed else None
        # A proxy reports on a service, and the pod and node that its scraper adds are the proxy's own.
        is_proxied = (
            roles.are_exported
            and (self._clashes(roles.service) or self._clashes(roles.namespace))
            and not (
                known or self._clashes(roles.pod) or (pod and prefix + _POD_SUFFIX.sub("", pod) == service)
            )
        )
        if known and (ids := directory.instance_ids.get(service)):
            instance = ids.get(known)
        elif pod or known or is_proxied:
            instance = prefix + pod if pod and not is_proxied else None
        else:
            instance = self._unlisted_address(service)
        if (key := self._place_key(host_key)) != host_key:
            is_scrapers = not key.startswith(EXPORTED)
            if is_proxied and is_scrapers:
                return _NOBODY
            if known and (key == roles.address or (is_scrapers and self._clashes(roles.pod))):
                key = ""  # The inventory knows better where it runs.
        host = self._take_host(key) or (placed[known] if placed and known else None)
        return (service, host, None, instance) if host else _NOBODY

    def _unlisted_address(self, service: str) -> str | None:
        """A terminating pod is still scraped, and must not pass for its successor on the same host."""
        directory, address = self._directory, self._value(self.roles.address)
        if not address or service not in directory.instance_ids:
            return None
        if directory.is_leaving(address) or (
            directory.lists_addresses(service) and not self._is_host(address)
        ):
            return address
        return None

    def _is_no_host(self, hostname: str, prefix: str, pod: str | None) -> bool:
        """Whether an SDK's `host.name` is its pod's or its container's, where no label says so outright."""
        if self._is_host(hostname):
            return False
        if pod:
            return True
        self.consulted += prefix + hostname, hostname
        if prefix + hostname in self._directory.owners or hostname in self._directory.owners:
            return True
        return bool(self.roles.node and _POD_SUFFIX.search(hostname))

    def _clashes(self, key: str) -> bool:
        """Whether that label is the series' own, and says other than its scraper's."""
        return key.startswith(EXPORTED) and self._labels[key] != self._labels.get(key.removeprefix(EXPORTED))

    def _value(self, key: str) -> str | None:
        return self._labels[key] if key else None

    def _host(self, name: str) -> str:
        if name in self._directory.hosts:
            self.consulted.append(name)
            return name
        self.consulted += name, without_port(name)
        return self._directory.host(name)

    def _is_host(self, name: str) -> bool:
        self.consulted.append(host := self._host(name))
        return host in self._directory.hosts


def first(keys: Sequence[str], labels: Mapping[str, str]) -> str | None:
    """The value of the first of the keys that has one."""
    for key in keys:
        if value := labels.get(key):
            return value
    return None
