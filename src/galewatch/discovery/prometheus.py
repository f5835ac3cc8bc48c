"""An inventory from Prometheus's scrape targets.

A target's labels are on every series scraped from it. They are read as telemetry is, so the names agree.
"""

from collections import Counter, defaultdict

import msgspec

from galewatch.discovery.source import DEFAULT
from galewatch.errors import InvalidInput
from galewatch.ingest.subjects import NOTHING_KNOWN, Directory, Subjects, first
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.schema import Labels

PATH = "/api/v1/targets"
HOST_ALIASES_MAX = 64

Target = dict[str, str]


class _Active(msgspec.Struct, gc=False):
    labels: Target


class _Data(msgspec.Struct, rename="camel"):
    active_targets: list[_Active]


class _Answer(msgspec.Struct):
    data: _Data


def inventory_of(text: bytes, logged: Inventory, names: Labels) -> Inventory:
    """A target that is down still counts: it is a part of the fleet that fails."""
    try:
        active = msgspec.json.decode(text, type=_Answer).data.active_targets
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInput(f"that is not a list of Prometheus's targets: {error}") from None
    targets = [one.labels for one in active]
    subjects = Subjects(names, _named_hosts(targets, names))
    hosts, services = defaultdict[str, list[Target]](list), defaultdict[str, list[tuple[str, Target]]](list)
    tenants = {subjects.take("tenant", dict(target))[2] or "" for target in targets} - {""}
    for target in targets:
        service, host, _ = subjects.take("instance", dict(target))
        if host := host or subjects.take("host", dict(target))[1]:
            hosts[host].append(target)
            if service:
                services[service].append((host, target))
    versions = {service.id: service.version for service in logged.services}
    found = [_service(name, services[name], versions.get(name, ""), names) for name in sorted(services)]
    tenants.update(service.tenant for service in found)
    pairs = {(first(names.tenant, target), first(names.namespace, target)) for target in targets}
    by_label = {tenant for tenant, namespace in pairs if namespace and tenant != namespace}
    return Inventory(
        [_host(name, hosts[name], names) for name in sorted(hosts)],
        [Tenant(name, name in by_label) for name in sorted(tenants)],
        found,
    )


def _named_hosts(targets: list[Target], names: Labels) -> Directory:
    """One target may name a host that another gives only by its address."""
    named, directory = defaultdict[str, list[Target]](list), Directory()
    for target in targets:
        if host := first(names.host, target) or first(names.node, target):
            named[host].append(target)
    directory.update({host: _host(host, named[host], names).aliases for host in sorted(named)}, {})
    return directory


def _host(name: str, targets: list[Target], names: Labels) -> Host:
    # A pod's address is its own, and not its host's.
    own = (first(names.address, target) for target in targets if not first(names.pod, target))
    aliases = sorted({NOTHING_KNOWN.host(address) for address in own if address} - {name})
    return Host(name, _commonest(["rack"], targets) or DEFAULT, tuple(aliases[:HOST_ALIASES_MAX]))


def _service(name: str, placed: list[tuple[str, Target]], version: str, names: Labels) -> Service:
    targets = [target for _, target in placed]
    tenant = _commonest(names.tenant + names.namespace, targets) or DEFAULT
    hosts, aliases = sorted({host for host, _ in placed}), {}
    for host, target in placed:
        if pod := first(names.pod, target):
            aliases["/".join(filter(None, [first(names.namespace, target), pod]))] = host
    group = _commonest(["group"], targets) or tenant
    return Service(
        name, group, tenant, tuple(hosts), _commonest(["version"], targets) or version, (), aliases
    )


def _commonest(keys: list[str], targets: list[Target]) -> str | None:
    """Prometheus lists targets in no fixed order, so a tie goes by the alphabet."""
    counts = Counter(filter(None, (first(keys, target) for target in targets)))
    return max(sorted(counts), key=counts.__getitem__, default=None)
