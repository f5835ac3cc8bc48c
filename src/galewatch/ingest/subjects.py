"""Which host, tenant, service or instance a series' labels are about.

Exporters seldom use the inventory's ids. Prometheus calls a host `10.0.0.5:9100`, and Kubernetes calls an
instance by its pod. So the inventory may list other names, *aliases*, and a few spellings are understood.

The most exact label that a series has decides. If that names nothing known, the series is unmatched: going on
to a vaguer label would blame an exporter for what it only reports. For the same reason, the *nearest* label
wins: what a series says of itself outranks what its sender adds, however exact that is. An OTLP point's
attributes are nearer than its resource's. In a clash, Prometheus puts `exported_` before the series' own.
Where that does not settle which of two labels is right, `disputes.py` decides.
"""

import re
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

from galewatch.ingest.directory import Directory as Directory
from galewatch.policy.aliases import without_port
from galewatch.policy.label_names import EXPORTED, INSTANCE_ID, Scrapers, spelt
from galewatch.policy.leavers import Leaver
from galewatch.policy.schema import Labels, Subject

_RANDOM = "[bcdfghjklmnpqrstvwxz2456789]"
"""The characters that Kubernetes draws the ends of names from."""
_POD_SUFFIX = re.compile(rf"(-{_RANDOM}{{6,10}})?-{_RANDOM}{{5}}$|-\d{{1,9}}$")
"""What a Deployment, a DaemonSet or a StatefulSet adds to its own name."""
_HOSTNAME_MAX = 63
"""A pod's hostname is its name, cut to this length."""
_POINT_NEARNESS = 3
"""Each `exported_` counts for one, and there are at most two."""
LABEL_SETS_KEPT, LABEL_SET_CHARACTERS_MAX = 1024, 4096
"""Many series have the same names of labels, so it is worked out once which of those are read."""

NOTHING_KNOWN = Directory()


Named = tuple[str | None, str | None, str | None, str | None]
"""A service, a host, a tenant and an instance."""
NOBODY: Named = None, None, None, None


class Roles(NamedTuple):
    """Which of a series' labels is read for each purpose, or "" if none is."""

    service: str
    host: str
    tenant: str
    node: str
    address: str
    namespace: str
    pod: str
    instance_id: str
    replica: str
    scraper: tuple[str, ...]
    """Those that change when an exporter moves, though what it reports on does not."""
    nearness: Mapping[str, int]
    """Of each label that has a role. It is empty if those that are read are all equally near."""
    outer: Mapping[str, str]
    """For a label that outranks a farther one of the same role, that one."""
    are_ids: bool
    """Whether it has a plain `service` and `host`, and no namespace or pod."""


class Subjects:
    def __init__(self, names: Labels, directory: Directory) -> None:
        self._directory = directory
        lists = names.service, names.host, names.tenant, names.node, names.address, names.namespace, names.pod
        self._spellings = [*map(spelt, lists), [INSTANCE_ID]]
        self._places, self._replicas = [*spelt(names.host), *spelt(names.node)], names.replica
        self._scrapers = Scrapers(names)
        self._roles = lru_cache(LABEL_SETS_KEPT)(self._roles_among)

    def take(self, of: Subject, labels: dict[str, str]) -> tuple[str | None, str | None, str | None]:
        """The service, the host and the tenant. The labels that gave one as an id are removed."""
        return self.reading(labels).take(of)[:3]

    def reading(self, labels: dict[str, str], of_point: tuple[str, ...] = ()) -> "LabelReader":
        """`of_point` are the labels that an OTLP point has put over its resource's."""
        keys = tuple(labels) if all(labels.values()) else tuple(filter(labels.get, labels))
        is_small = len("".join(keys)) + len("".join(of_point)) <= LABEL_SET_CHARACTERS_MAX
        return LabelReader(
            (self._roles if is_small else self._roles_among)(keys, of_point), self._directory, labels
        )

    def read(
        self, of: Subject, reading: "LabelReader", of_point: tuple[str, ...]
    ) -> tuple[Named, "LabelReader"]:
        """The subject, and the reading whose `labels` then tell the series from others of that subject.

        Which those are is a part of the stored formats, so it does not depend on which label was nearest.
        They are what is left of a flat list of the same labels, if that names the same subject.
        """
        if reading.roles.outer.keys().isdisjoint(of_point):
            return reading.take(of), reading
        flat = self.reading(self._flattened(of, reading.labels, of_point))
        named, named_flat = reading.take(of), flat.take(of)
        flat.consulted = reading.consulted = reading.consulted + flat.consulted
        return named, flat if any(named) and named[:3] == named_flat[:3] else reading

    def _flattened(self, of: Subject, labels: dict[str, str], of_point: tuple[str, ...]) -> dict[str, str]:
        """A host that a point names is `exported_`, if its resource's label would come first."""
        key = next((key for key in self._places if key in of_point and labels[key]), "")
        if of == "host" and key and labels[key] != first(self._places, labels):
            return {EXPORTED + key: labels[key]} | labels
        return dict(labels)

    def _roles_among(self, keys: tuple[str, ...], of_point: tuple[str, ...]) -> Roles:
        present, nearness, outer, found = set(keys), dict[str, int](), dict[str, str](), list[str]()
        for spellings in self._spellings:
            ranked = sorted(filter(present.__contains__, spellings), key=lambda key: key not in of_point)
            nearness.update(
                (key, _POINT_NEARNESS * (key in of_point) + key.count(EXPORTED)) for key in ranked
            )
            for key in ranked:
                outer[key] = next((other for other in ranked if nearness[other] < nearness[key]), "")
            found.append(ranked[0] if ranked else "")
        if len({nearness[key] for key in found if key}) < 2:
            nearness = {}
        service, host, *_, namespace, pod, _ = found
        is_plain = not (namespace or pod or nearness)
        are_ids = bool(service and host) and host not in (service, "host.name") and is_plain
        replica = next(filter(present.__contains__, self._replicas), "")
        scraper = self._scrapers.among(keys)
        return Roles._make([*found, replica, scraper, nearness, outer, are_ids])


class LabelReader:
    """The reading of one series' labels."""

    __slots__ = "_directory", "consulted", "labels", "lasts", "rests_on_up", "roles", "ts"

    def __init__(self, roles: Roles, directory: Directory, labels: dict[str, str]) -> None:
        self.roles, self._directory, self.labels = roles, directory, labels
        self.consulted: list[str] = []
        """Every name that it looked up. It holds for as long as the directory says the same of these."""
        self.ts: float | None = None
        """Of the sample that it is for, if that was scraped."""
        self.rests_on_up, self.lasts = False, True
        """Whether its target's `up` was asked for, and whether the answer holds at other times too."""

    def take(self, of: Subject) -> Named:
        """Names a whole subject or nothing. Once it has, the labels that gave it as an id are removed."""
        roles, labels, service_key = self.roles, self.labels, self.roles.service
        if of == "instance" and roles.are_ids and self._directory.lists_hosts(labels[roles.service]):
            self.consulted.append(service := labels.pop(roles.service))  # The usual case, and the quickest.
            return service, self._host(labels.pop(roles.host)), None, None
        if of == "tenant":
            is_named = roles.tenant and self._nearness(roles.tenant) >= self._nearness(roles.namespace)
            tenant = self._value(roles.tenant if is_named else roles.namespace)
            if roles.tenant and labels[roles.tenant] == tenant:
                del labels[roles.tenant]
            return None, None, tenant, None

        prefix = f"{labels[roles.namespace]}/" if roles.namespace else ""
        own = self._forget_outranked(of, prefix) if roles.nearness else []
        roles = self.roles
        pod, host_key = self._value(roles.pod), roles.host
        # An SDK in a pod gives the pod's hostname as `host.name`.
        if pod and host_key and labels[host_key] == pod[:_HOSTNAME_MAX].rstrip("-."):
            host_key = host_key if self._is_host(labels[host_key]) else self._host_beside_the_pod()
        if of == "host":
            return None, self._own_host(host_key or roles.node or roles.address, own), None, None

        if host_key == "host.name" and self._is_no_host(labels[host_key], prefix, pod):
            pod, host_key = pod or labels[host_key], ""
        others = self._value(roles.instance_id), self._value(roles.address)
        names = [prefix + pod, pod] if pod else [*filter(None, others)]
        self.consulted += names
        named: Named = self._service(of, prefix, pod, names), None, None, None
        if named[0] and of == "instance":
            named = self._instance(named[0], prefix, pod, names, host_key)
        if named[0] and service_key:
            del labels[service_key]
        return named

    def pod_name(self) -> str | None:
        """Returns the pod that the series names, after its namespace."""
        namespace, pod = self._value(self.roles.namespace), self._value(self.roles.pod)
        return f"{namespace}/{pod}" if namespace and pod else pod

    def forget(self, role: str) -> None:
        """The label that has this role is not to name the subject."""
        blank: dict[str, Any] = {role: "", "are_ids": False}
        self.roles = self.roles._replace(**blank)

    def known_host(self, name: str) -> str | None:
        """The id of the inventory's host that has this name, alias or address."""
        self.consulted.append(host := self._host(name))
        return host if host in self._directory.hosts else None

    def _forget_outranked(self, of: Subject, prefix: str) -> list[str]:
        """Takes the roles from those labels that describe the sender, where a nearer one names another.
        Returns what the instance that the series itself names may be called."""
        roles, directory = self.roles, self._directory
        pod, address = self._value(roles.pod), self._value(roles.address)
        self._forget_beyond(roles.nearness.get(roles.node, 0), ["host"])
        names: list[str] = []
        if address and self._nearness(roles.address) > self._nearness(roles.pod):
            self.consulted.append(address)
            level = self._nearness(roles.address)
            self._forget_beyond(level, ["node"])
            # Prometheus exports only what clashes, so the rest may be the series' own too. Beside them, an
            # `exported_instance` that is no address and names nothing is just what a process calls itself.
            is_exact = level >= _POINT_NEARNESS or without_port(address) != address
            if address != pod and (is_exact or address in directory.owners or self._is_host(address)):
                names = [address]
                self._forget_beyond(level, ["host", "pod", "instance_id"])
        elif pod and (level := self._nearness(roles.pod)):
            names = [prefix + pod, pod]
            self._forget_beyond(level, ["address", "instance_id"] if of != "host" else [])
        if names and roles.service and self._nearness(roles.service) < level and of != "host":
            self.consulted += names
            if not self._may_run(self.labels[roles.service], prefix, names):
                self._forget_beyond(level, ["service"])
        return names

    def _host_beside_the_pod(self) -> str:
        """The label that a pod's hostname outranks, if it is as near as the pod, and the only place."""
        roles, outer = self.roles, self.roles.outer.get(self.roles.host, "")
        is_the_pods = self._nearness(roles.pod) <= self._nearness(outer)
        return outer if is_the_pods and not (roles.node or roles.address) else ""

    def _forget_beyond(self, level: int, roles: Iterable[str]) -> None:
        nearness = self.roles.nearness
        farther: dict[str, Any] = {
            one: "" for one in roles if nearness.get(getattr(self.roles, one), 0) < level
        }
        self.roles = self.roles._replace(**farther)

    def _may_run(self, name: str, prefix: str, names: list[str]) -> bool:
        """Whether the service that the sender names may be that of the instance that the series names."""
        service, directory = self._service_called(name, prefix), self._directory
        if any(one in directory.owners for one in names):
            return any(one in directory.services.get(service, ()) for one in names)
        if self.roles.pod:
            workload = _POD_SUFFIX.sub("", names[-1])
            return f"-{workload}".endswith(f"-{service.rpartition('/')[2]}")
        return "endpoint" not in self.labels

    def _own_host(self, key: str, own: list[str]) -> str | None:
        """Of a host's signal. A listed instance that the series itself names outranks its sender's host."""
        directory, is_address = self._directory, own == [self._value(key)]
        is_outranked = not key or self.roles.nearness.get(key, 0) < self._nearness(self.roles.pod)
        host = self._take_host(key)
        if not (is_outranked or (is_address and host not in directory.hosts)):
            return host
        self.consulted += own
        for name in own:
            if hosts := directory.hosts_of(name):
                return hosts.pop() if len(hosts) == 1 else host if host in hosts else None
        return None if any(map(directory.is_leaving, own)) else host

    def _take_host(self, key: str) -> str | None:
        if not key:
            return None
        roles = self.roles
        is_an_id = key == roles.host and key != roles.service
        if is_an_id and roles.address.startswith(EXPORTED) and not key.startswith(EXPORTED):
            is_an_id = not self._is_host(self.labels[roles.address])  # Then it is only the scraper's.
        return self._host(self.labels.pop(key) if is_an_id else self.labels[key])

    def _service(self, of: Subject, prefix: str, pod: str | None, names: list[str]) -> str | None:
        """`names` are what its instance may be called."""
        roles, labels, directory = self.roles, self.labels, self._directory
        if roles.service:
            name = labels[roles.service]
            service = self._service_called(name, prefix)
            # A ServiceMonitor adds `endpoint`, and its `service` is a Kubernetes Service.
            is_monitors = pod and "endpoint" in labels and not roles.service.startswith(EXPORTED)
            if not is_monitors or service == name in directory.services:
                return self._workload_behind(service, of, prefix, names) or service
        if owner := next(filter(None, map(directory.owner, names)), None):
            return owner
        may_have_left = of == "instance" and directory.owners.keys().isdisjoint(names)
        if may_have_left and (leaver := self._leaver(names)):
            return leaver.service
        return pod and prefix + _POD_SUFFIX.sub("", pod)

    def _workload_behind(self, service: str, of: Subject, prefix: str, names: list[str]) -> str | None:
        """Returns the service of the listed instance that a series names, if `service` is only a Service.

        A scraper that finds pods through a Kubernetes Service adds that Service's name and namespace. A
        Service may be called anything and may select several workloads, but only in its own namespace. What a
        proxy says of another service is nearer than the labels of its own pod, or is in another namespace.
        """
        roles, directory = self.roles, self._directory
        is_a_scrapers = roles.service != "service.name" and not roles.service.startswith(EXPORTED)
        if not (prefix and is_a_scrapers) or self._nearness(roles.service) > self._nearness(roles.pod):
            return None
        if service in directory.services:
            listed = directory.instance_ids.get(service)
            if of != "instance" or not listed or not listed.keys().isdisjoint(names):
                return None
        elif roles.pod:  # A job that scrapes pods adds no `service`, so the pod may be speaking of another.
            return None
        owner = next(filter(None, map(directory.owner, names)), None)
        if not owner and directory.owners.keys().isdisjoint(names) and (leaver := self._leaver(names)):
            owner = leaver.service
        return owner if owner and owner.startswith(prefix) else None

    def _leaver(self, names: list[str], service: str | None = None) -> Leaver | None:
        return next(filter(None, (self._directory.leavers.called(one, service) for one in names)), None)

    def _service_called(self, name: str, prefix: str) -> str:
        self.consulted += name, prefix + name
        return prefix + name if prefix + name in self._directory.services else name

    def _instance(self, service: str, prefix: str, pod: str | None, names: list[str], host_key: str) -> Named:
        roles, directory = self.roles, self._directory
        self.consulted.append(service)
        placed = directory.services.get(service)
        known = next(filter(placed.__contains__, names), None) if placed else None
        leaver = None if known else self._leaver(names, service)
        place = placed[known] if placed and known else leaver.host if leaver else None
        is_proxied = not place and bool(roles.nearness) and self._is_proxied(service, prefix, pod)
        if leaver:
            instance: str | None = leaver.id
        elif known and (ids := directory.instance_ids.get(service)):
            instance = ids.get(known)
        elif pod or known or is_proxied:
            instance = prefix + pod if pod and not is_proxied else None
        else:
            instance = self._unlisted_address(service)
        key = host_key or roles.node or roles.address
        if is_proxied and key != host_key and not roles.nearness.get(key):
            return NOBODY
        if place and (key == roles.address or roles.nearness.get(key, 0) < self._nearness(roles.pod)):
            key = ""  # The inventory knows better where it runs.
        host = self._take_host(key) or place
        return (service, host, None, instance) if host else NOBODY

    def _is_proxied(self, service: str, prefix: str, pod: str | None) -> bool:
        """A proxy reports on a service, and the pod and the node that its sender adds are the proxy's own."""
        roles = self.roles
        nearer = [
            key for key in (roles.service, roles.namespace) if self._nearness(key) > self._nearness(roles.pod)
        ]
        if pod:
            return bool(nearer) and prefix + _POD_SUFFIX.sub("", pod) != service
        return any(key.startswith(EXPORTED) or roles.outer[key] for key in nearer)

    def _unlisted_address(self, service: str) -> str | None:
        """A terminating pod is still scraped, and must not pass for its successor on the same host."""
        directory, address = self._directory, self._value(self.roles.address)
        if not address or service not in directory.instance_ids:
            return None
        self.consulted.append(address)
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

    def _nearness(self, key: str) -> int:
        """A label that only repeats what its sender says is no nearer than that."""
        while (outer := self.roles.outer.get(key)) and self.labels[outer] == self.labels[key]:
            key = outer
        return self.roles.nearness.get(key, 0)

    def _value(self, key: str) -> str | None:
        return self.labels[key] if key else None

    def _host(self, name: str) -> str:
        if name in self._directory.hosts:
            self.consulted.append(name)
            return name
        self.consulted += name, without_port(name)
        return self._directory.host(name)

    def _is_host(self, name: str) -> bool:
        return self.known_host(name) is not None


def first(keys: Sequence[str], labels: Mapping[str, str]) -> str | None:
    """The value of the first of the keys that has one."""
    for key in keys:
        if value := labels.get(key):
            return value
    return None
