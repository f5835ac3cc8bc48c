"""Turns Nodes, namespaces, workloads and Pods into an inventory and deploys. No IO.

Each kind is watched apart, so any of them may be ahead of the others. Only services that something has
touched are worked out again.
"""

import sys
from collections import defaultdict
from typing import NamedTuple

from galewatch.actuators.kubernetes.api import FIELD_MANAGER
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.objects import Node, Object, Pod, Workload
from galewatch.discovery.kubernetes.succession import WAIT_S, Succession
from galewatch.discovery.source import DEFAULT, Deploy, Found
from galewatch.ingest.subjects import first
from galewatch.policy.inventory import Host, Inventory, Service, Tenant

WORKLOAD_KINDS = "Deployment", "StatefulSet"
"""If one of each has the same name, the first is the service."""
NAME_CHARACTERS_MAX = 1024
HOST_ALIASES_MAX = 64
DEPENDENCIES_MAX = 1000


class _Pod(NamedTuple):
    workload: tuple[str, str]
    node: str
    aliases: tuple[str, ...]


class _Workload(NamedTuple):
    group: str | None
    version: str
    replicas: int
    paused: bool
    depends_on: tuple[str, ...]
    deployed: float | None
    """None if its version is no deploy: the agent restored it, or could not roll it back."""


class Fleet:
    def __init__(self, keys: LabelKeys) -> None:
        self._keys = keys
        self._hosts: dict[str, Host] = {}
        self._tenants: dict[str, str] = {}
        """By namespace."""
        self._workloads: dict[tuple[str, str], _Workload] = {}
        self._pods: dict[str, _Pod] = {}
        self._pods_of = defaultdict[tuple[str, str], dict[str, _Pod]](dict)
        self._services: dict[str, Service] = {}
        self._deploys: dict[str, Deploy] = {}
        self._succession = Succession()
        self._touched: set[str] = set()
        self._touched_nodes: set[str] = set()
        self._touched_namespaces: set[str] = set()
        self._relisted = True
        self._listing_until: float | None = None
        """What a list lacked may still be waiting to leave until then."""
        self._found: Found | None = None

    def keys(self, kind: str) -> set[str]:
        if kind in WORKLOAD_KINDS:
            return {key for of, key in self._workloads if of == kind}
        return set(self._hosts if kind == "Node" else self._pods if kind == "Pod" else self._tenants)

    def note_listing(self) -> None:
        self._relisted = True

    def put(self, kind: str, found: Object, time: float) -> None:
        """`time` is Unix time."""
        key, labels = found.key, found.metadata.labels
        if isinstance(found, Pod):
            workload, node = found.workload, sys.intern(found.spec.node_name)
            self._set_pod(key, _Pod(workload, node, found.aliases) if workload else None)
        elif isinstance(found, Workload):
            if (workload_now := self._workload(kind, found, time)) != self._workloads.get((kind, key)):
                self._workloads[kind, key] = workload_now
                self._touched.add(key)
        elif isinstance(found, Node):
            addresses = {one.address for one in found.status.addresses} - {key, ""}
            aliases = tuple(sorted(addresses)[:HOST_ALIASES_MAX])
            if (host := Host(key, first(self._keys.rack, labels) or DEFAULT, aliases)) != self._hosts.get(
                key
            ):
                self._hosts[key] = host
                self._touched_nodes.add(key)
        elif (tenant := first(self._keys.tenant, labels) or key) != self._tenants.get(key):
            self._tenants[key] = tenant
            self._touched_namespaces.add(key)

    def remove(self, kind: str, key: str) -> None:
        if kind == "Pod":
            self._set_pod(key, None)
        elif kind == "Node":
            self._hosts.pop(key, None)
            self._touched_nodes.add(key)
        elif kind == "Namespace":
            self._tenants.pop(key, None)
            self._touched_namespaces.add(key)
        else:
            self._workloads.pop((kind, key), None)
            self._touched.add(key)

    def _set_pod(self, key: str, pod: _Pod | None) -> None:
        if pod == self._pods.get(key):
            return
        if old := self._pods.pop(key, None):
            del self._pods_of[old.workload][key]
            if not self._pods_of[old.workload]:
                del self._pods_of[old.workload]
            self._touched.add(old.workload[1])
        if pod:
            self._pods[key] = self._pods_of[pod.workload][key] = pod
            self._touched.add(pod.workload[1])

    def _workload(self, kind: str, found: Workload, time: float) -> _Workload:
        metadata, edit, old = found.metadata, found.version_edit, self._workloads.get((kind, found.key))
        version = found.version[:NAME_CHARACTERS_MAX]
        if kind != "Deployment" or (edit and edit.manager == FIELD_MANAGER):
            deployed = None
        elif old and old.paused:
            deployed = time  # Whatever was edited meanwhile rolls out only when it is resumed.
        elif old and old.version == version:
            deployed = old.deployed
        else:
            deployed = edit.time.timestamp() if edit and edit.time else time
        names = metadata.annotations.depends_on.replace(",", " ").split()[:DEPENDENCIES_MAX]
        depends_on = tuple(
            (n if "/" in n else f"{metadata.namespace}/{n}")[:NAME_CHARACTERS_MAX] for n in names
        )
        group = first(self._keys.group, metadata.labels)
        return _Workload(group, version, found.spec.replicas, found.spec.paused, depends_on, deployed)

    def find(self, logged: Inventory, now: float) -> Found:
        """The same object again if nothing has changed. `now` is a steady clock."""
        if self._relisted:
            self._listing_until = now + WAIT_S
        touched = self._take_touched() | self._succession.due(now)
        is_listing = self._listing_until is not None
        if self._listing_until is not None and now >= self._listing_until:
            self._listing_until = None
        if self._found and not (touched or self._touched_nodes or self._touched_namespaces or self._relisted):
            return self._found
        self._touched_nodes, self._touched_namespaces, self._relisted = set(), set(), False
        before = {service.id: service for service in logged.services} if touched else {}
        for name in touched:
            self._work_out(name, before.get(name), now)
        # A deleted Node stays for as long as an instance on it waits for a successor.
        lingering = self._succession.hosts - self._hosts.keys()
        hosts = [*self._hosts.values(), *(host for host in logged.hosts if host.id in lingering)]
        tenants = [Tenant(name, bool(self._keys.tenant)) for name in dict.fromkeys(self._tenants.values())]
        inventory = Inventory(hosts, tenants, list(self._services.values()))
        self._found = Found(inventory, is_listing, dict(self._deploys))
        return self._found

    def _take_touched(self) -> set[str]:
        touched, self._touched = self._touched, set()
        if nodes := self._touched_nodes:
            touched.update(pod.workload[1] for pod in self._pods.values() if pod.node in nodes)
        if namespaces := self._touched_namespaces:
            touched.update(key for _, key in self._workloads if key.partition("/")[0] in namespaces)
        return touched

    def _work_out(self, name: str, before: Service | None, now: float) -> None:
        self._deploys.pop(name, None)
        namespace = name.partition("/")[0]
        key = next(((kind, name) for kind in WORKLOAD_KINDS if (kind, name) in self._workloads), None)
        if key is None or namespace not in self._tenants:
            self._services.pop(name, None)
            self._succession.forget(name)
            return
        workload = self._workloads[key]
        pods = [pod for pod in self._pods_of.get(key, {}).values() if pod.node in self._hosts]
        running = {pod.node for pod in pods}
        listed = set(before.hosts) if before else running
        hosts = self._succession.place(name, listed, running, len(pods) - workload.replicas, now)
        leaving = hosts - running
        aliases = {a: host for a, host in before.aliases.items() if host in leaving} if before else {}
        aliases |= {alias: pod.node for pod in pods if pod.node in hosts for alias in pod.aliases}
        version = before.version if before and workload.paused else workload.version
        if workload.deployed is not None and not workload.paused:
            self._deploys[name] = Deploy(version, workload.deployed)
        group, tenant = workload.group or namespace, self._tenants[namespace]
        gone = tuple(sorted(leaving))
        self._services[name] = Service(
            name, group, tenant, tuple(sorted(hosts)), version, workload.depends_on, aliases, gone
        )
