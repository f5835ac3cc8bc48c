"""A host whose id becomes another's alias is that other host, as when an address is given a name.

Its samples soon come again under the new name. A fact may be stated only once, so it is handed on: when the
alias is given, and again when the old host leaves, if that is later.
"""

from collections.abc import Iterator

from galewatch.policy.catalog import STRAY, Key
from galewatch.policy.topology import Touched
from galewatch.policy.world import World


def series_of_facts(touched: Touched, world: World) -> Iterator[tuple[int, int]]:
    """After a patch: each such series of an old host and its instances, with the one that takes its place."""
    hosts = _hosts(touched, world)
    for signal, declared in world.policy.signals.items() if hosts else ():
        if declared.role == "fact" and declared.of in ("host", "instance"):
            pairs = hosts.items() if declared.of == "host" else _instances(hosts, touched, world)
            series = world.series[signal]
            yield from ((series.item(old), series.item(new)) for old, new in pairs)


def series_by_alias(key: Key, world: World) -> int:
    """For a host's fact that comes as a plain event, whose sender may go on using the old id. Or `STRAY`."""
    signal, _, host, _ = key
    owner = world.topology.aliases.of_hosts.owner_of.get(host or "")
    is_of_host = world.policy.signals[signal].of == "host"
    return world.series_named(signal, None, owner, None) if owner and is_of_host else STRAY


def realiased_hosts(touched: Touched, world: World) -> set[int]:
    """The slots of the hosts that were listed before a patch, and may have a new alias."""
    live = world.targets["host"]
    return {live[host] for _, host in touched.realiased if host in live} - set(touched.joined["host"])


def _hosts(touched: Touched, world: World) -> dict[int, int]:
    live, owners = world.targets["host"], world.topology.aliases.of_hosts
    left = {world.catalog.hosts[slot]: slot for slot in touched.left["host"]}
    given = (alias for _, host in touched.realiased for alias in owners.held.get(host, ()) if alias in live)
    old = left | {alias: live[alias] for alias in given}
    return {
        slot: live[owner]
        for name, slot in sorted(old.items())
        if (owner := owners.owner_of.get(name, name)) != name
    }


def _instances(hosts: dict[int, int], touched: Touched, world: World) -> Iterator[tuple[int, int]]:
    catalog = world.catalog
    for old in touched.left["instance"]:
        if (host := hosts.get(catalog.instance_hosts[old])) is not None:
            service, id_ = catalog.services[catalog.instance_services[old]], catalog.instance_ids[old]
            if (new := world.topology.instance(service, catalog.hosts[host], id_)) is not None:
                yield old, new
