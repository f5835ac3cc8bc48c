"""Keeps the whole fleet's `Leavers` up to date. A slice keeps none."""

from galewatch.policy.leavers import Leaver
from galewatch.policy.topology import Topology, Touched


def follow_departures(topology: Topology, touched: Touched, time: float) -> None:
    """For a patch that has just been applied. It fills in `Touched.leavers` and `Touched.displaced`."""
    leavers, catalog, owners = topology.leavers, topology.catalog, topology.aliases.of_services.owner_of
    leavers.expire(time)
    for slot in touched.left["instance"]:
        if id_ := catalog.instance_ids[slot]:
            service, host = topology.service_owning(slot), catalog.hosts[catalog.instance_hosts[slot]]
            aliases = tuple(touched.old_aliases.get(slot, ()))
            _displace(leavers.called(id_, service), topology, touched)
            for alias in aliases:  # One patch may pass a name on, and then remove its new owner too.
                _displace(leavers.called(alias, service) or leavers.called(alias), topology, touched)
            leavers.add(Leaver(service, id_, host, aliases, float(time)))
            touched.leavers.append((service, id_))
    for service, name in touched.renamed if leavers.all else ():
        if (own := leavers.called(name, service)) and service in topology:
            is_listed = topology.instance_called(service, name)[0]
            _displace(own if is_listed else None, topology, touched)
        if name in owners:
            _displace(leavers.called(name), topology, touched)


def _displace(old: Leaver | None, topology: Topology, touched: Touched) -> None:
    if old:
        topology.leavers.forget(whose := (old.service, old.id))
        touched.leavers.append(whose)
        if old.aliases and old.service in topology:
            touched.displaced.append(whose)
