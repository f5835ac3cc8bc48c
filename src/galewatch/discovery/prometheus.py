"""An inventory from Prometheus's scrape targets.

A target's labels are on every series scraped from it. They are read as telemetry is, so the names agree.

Budgets are shares of the hosts, so a target makes a host only of what is one. A pod, a container and the
object of a probe each have an address too, and there are many more of them than of machines.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from msgspec import field

from galewatch.actuators.kubernetes import is_protected
from galewatch.discovery.source import ALIASES_MAX, DEFAULT, SYSTEM_NAMESPACES_PREFIX
from galewatch.discovery.table import Table
from galewatch.errors import InvalidInput
from galewatch.ingest.subjects import NOTHING_KNOWN, Directory, Subjects, first
from galewatch.policy.inventory import Host, Instance, Inventory, Service, Tenant, hosts_of
from galewatch.policy.schema import Labels

PATH = "/api/v1/targets"
NODE_EXPORTER_PORT = ":9100"

_PROBE_JOB = re.compile("blackbox|probe")
_PROBE_URL = re.compile("[?&]target=")


class _Discovered(msgspec.Struct, gc=False):
    """What service discovery knew of a target, before relabelling."""

    namespace: str = field(default="", name="__meta_kubernetes_namespace")
    node: str = field(default="", name="__meta_kubernetes_node_name")
    pods_node: str = field(default="", name="__meta_kubernetes_pod_node_name")
    pods_node_ip: str = field(default="", name="__meta_kubernetes_pod_host_ip")
    pod_ready: str = field(default="", name="__meta_kubernetes_pod_ready")
    container: str = field(default="", name="__meta_docker_container_id")
    task: str = field(default="", name="__meta_dockerswarm_task_id")


class _Target(msgspec.Struct, rename="camel", gc=False):
    labels: dict[str, str]
    discovered_labels: _Discovered = field(default_factory=_Discovered)
    scrape_url: str = ""
    health: str = ""

    @property
    def is_probe(self) -> bool:
        return bool(_PROBE_URL.search(self.scrape_url) or _PROBE_JOB.search(self.labels.get("job", "")))

    def named_host(self, names: Labels) -> str | None:
        found = self.discovered_labels
        return (
            first(names.host, self.labels) or first(names.node, self.labels) or found.node or found.pods_node
        )

    def machine_address(self, names: Labels) -> str | None:
        """Its address without the port, if that is a machine's own."""
        labels, found = self.labels, self.discovered_labels
        address = first(names.address, labels)
        if not address or "/" in address or self.is_probe:
            return None
        bare = NOTHING_KNOWN.host(address)
        if found.pods_node_ip:
            return bare if bare in (found.pods_node_ip, found.pods_node) else None
        is_contained = first(names.pod, labels) or found.container or found.task
        # The endpoint of a Kubernetes Service may be anything, unless it is said to be a node's.
        is_endpoint = (found.namespace or "endpoint" in labels) and not self.named_host(names)
        return bare if address.endswith(NODE_EXPORTER_PORT) or not (is_contained or is_endpoint) else None


class _Data(msgspec.Struct, rename="camel"):
    active_targets: list[_Target]


class _Answer(msgspec.Struct):
    data: _Data


class _Placed(NamedTuple):
    host: str
    target: _Target


def inventory_of(text: bytes, logged: Table, names: Labels) -> Inventory:
    """A target that is down still counts: it is a part of the fleet that fails."""
    try:
        targets = msgspec.json.decode(text, type=_Answer).data.active_targets
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInput(f"that is not a list of Prometheus's targets: {error}") from None
    directory = Directory()
    directory.update(_aliases_of_hosts(targets, names), {})
    subjects = Subjects(names, directory)
    hosts, services = defaultdict[str, list[_Target]](list), defaultdict[str, list[_Placed]](list)
    for target in targets:
        host = directory.host(target.named_host(names) or first(names.address, target.labels) or "")
        if host in directory.hosts:
            hosts[host].append(target)
            if service := subjects.take("service", dict(target.labels))[0]:
                services[service].append(_Placed(host, target))
    found = [_service(name, services[name], logged, names) for name in sorted(services)]
    up = _up({host: [one for one in its if not one.is_probe] for host, its in hosts.items()})
    return Inventory(
        [_host(name, hosts[name], tuple(directory.hosts[name]), name in up, names) for name in sorted(hosts)],
        _tenants(targets, found, subjects, names),
        found,
    )


def _aliases_of_hosts(targets: list[_Target], names: Labels) -> dict[str, list[str]]:
    """One target may name a host that another gives only by its address."""
    hosts, claimants = set[str](), defaultdict[str, set[str]](set)
    for target in targets:
        named = NOTHING_KNOWN.host(target.named_host(names) or "")
        hosts.add(named)
        for address in filter(None, (target.machine_address(names), target.discovered_labels.pods_node_ip)):
            claimants[address].update(filter(None, [named]))
    hosts.update(address for address, owners in claimants.items() if not owners)
    aliases: dict[str, list[str]] = {host: [] for host in sorted(hosts - {""})}
    for address, owners in sorted(claimants.items()):
        if len(owners) == 1 and address not in hosts and len(its := aliases[min(owners)]) < ALIASES_MAX:
            its.append(address)
    return aliases


def _host(name: str, targets: list[_Target], aliases: tuple[str, ...], ready: bool, names: Labels) -> Host:
    own = [one for one in targets if not (first(names.pod, one.labels) or first(names.service, one.labels))]
    return Host(name, _commonest(["rack"], targets) or DEFAULT, aliases, ready, _says_protected(own))


def _tenants(
    targets: list[_Target], services: list[Service], subjects: Subjects, names: Labels
) -> list[Tenant]:
    tenants = {subjects.take("tenant", dict(target.labels))[2] or "" for target in targets} - {""}
    tenants.update(service.tenant for service in services)
    pairs = {
        (first(names.tenant, target.labels), first(names.namespace, target.labels)) for target in targets
    }
    by_label = {tenant for tenant, namespace in pairs if namespace and tenant != namespace}
    return [
        Tenant(name, name in by_label, name.startswith(SYSTEM_NAMESPACES_PREFIX)) for name in sorted(tenants)
    ]


def _service(name: str, placed: list[_Placed], logged: Table, names: Labels) -> Service:
    targets = [one.target for one in placed]
    tenant = _commonest(names.tenant + names.namespace, targets) or DEFAULT
    # A label with no digit, such as `canary` or `blue`, is a role.
    version = _commonest(
        ["version"], (one for one in targets if re.search(r"\d", one.labels.get("version", "")))
    )
    service = Service(
        name,
        _commonest(["group"], targets) or tenant,
        tenant,
        (),
        version or (logged.services[name].version if name in logged.services else ""),
        protected=_says_protected(targets, tenant.startswith(SYSTEM_NAMESPACES_PREFIX)),
        version_by_label=True,
    )
    if any(first(names.pod, one.labels) or one.discovered_labels.pods_node for one in targets):
        instances = _instances(placed, names)
        return msgspec.structs.replace(service, hosts=hosts_of(instances), instances=instances)
    on_host = defaultdict[str, list[_Target]](list)
    for host, target in placed:
        on_host[host].append(target)
    gone = tuple(sorted(on_host.keys() - _up(on_host)))
    return msgspec.structs.replace(service, hosts=tuple(sorted(on_host)), gone=gone)


def _instances(placed: list[_Placed], names: Labels) -> tuple[Instance, ...]:
    """A pod has a target for each port. Labels do not say which version it runs."""
    hosts, targets = dict[str, str](), defaultdict[str, list[_Target]](list)
    for host, target in placed:
        labels = target.labels
        if pod := first(names.pod, labels):
            name = "/".join(filter(None, [first(names.namespace, labels), pod]))
        else:
            name = first(names.address, labels) or host
        hosts[name] = min(host, hosts.get(name, host))
        targets[name].append(target)
    up = _up(targets)
    return tuple(Instance(name, hosts[name], ready=name in up) for name in sorted(hosts))


def _up(targets: dict[str, list[_Target]]) -> set[str]:
    """Those with a target that serves. If none has, the scrapes are the likelier fault, and all count."""
    return {
        name
        for name, its in targets.items()
        if not its or any(one.health != "down" and one.discovered_labels.pod_ready != "false" for one in its)
    } or set(targets)


def _says_protected(targets: list[_Target], by_default: bool = False) -> bool:
    labels = {one.labels["protected"] for one in targets if "protected" in one.labels}
    return any(map(is_protected, labels)) if labels else by_default


def _commonest(keys: list[str], targets: Iterable[_Target]) -> str | None:
    """Prometheus lists targets in no fixed order, so a tie goes by the alphabet."""
    counts = Counter(filter(None, (first(keys, target.labels) for target in targets)))
    return max(sorted(counts), key=counts.__getitem__, default=None)
