"""Keeps the whole fleet's `Leavers` up to date. A slice keeps none."""

from galewatch.policy.leavers import Leaver
from galewatch.policy.topology import Topology, Touched


def follow_departures(topology: Topology, touched: Touched, time: float) -> None:
    """For a patch that has just been applied. It fills in `Touched.leavers` and `Touched.displaced`."""
    leavers, catalog, owners = topology.leavers, topology.catalog, topology.aliases.of_services.owner_of
    leavers.expire(time)
    slots: dict[str, int | None] = {}
    for slot in touched.left["instance"]:
        if id_ := catalog.instance_ids[slot]:
            service = catalog.services[service_slot := catalog.instance_services[slot]]
            slots[service], aliases = service_slot, tuple(touched.old_aliases.get(slot, ()))
            if old := leavers.called(id_, service):
                _displace(old, topology, touched)
            for alias in aliases:  # One patch may pass a name on, and then remove its new owner too.
                if old := leavers.called(alias, service) or leavers.called(alias):
                    _displace(old, topology, touched)
            leavers.add(
                Leaver(service, id_, catalog.hosts[catalog.instance_hosts[slot]], aliases, float(time))
            )
            touched.leavers.append((service, id_))
    for service, name in touched.renamed if leavers.all else ():
        if old := leavers.called(name, service):
            found = slots[service] if service in slots else topology.targets["service"].get(service)
            if found is not None and topology.has_name(found, service, name):
                _displace(old, topology, touched)
        if name in owners and (old := leavers.called(name)):
            _displace(old, topology, touched)


def _displace(old: Leaver, topology: Topology, touched: Touched) -> None:
    topology.leavers.forget(whose := (old.service, old.id))
    touched.leavers.append(whose)
    if old.aliases and old.service in topology:
        touched.displaced.append(whose)
