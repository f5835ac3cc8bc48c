"""What must be known of a patch before any of it is applied."""

from collections.abc import Collection, Iterable, Sequence
from operator import attrgetter

from galewatch.errors import Refusal
from galewatch.policy.catalog import BLANK, SUBJECTS
from galewatch.policy.inventory import Instance, Patch
from galewatch.policy.schema import Subject, Target
from galewatch.policy.topology import TARGETS, Topology

_id = attrgetter("id")


def check_references(topology: Topology, patch: Patch) -> None:
    """Refuses a patch that would leave a reference dangling."""
    targets, remove = topology.targets, patch.remove
    if not (remove.services or remove.hosts or remove.tenants) and _adds_soundly(topology, patch):
        return
    gone, given = patch.removed(), {of: {item.id for item in items} for of, items in patch.items().items()}

    def require(service: str, of: Target, names: Iterable[str]) -> None:
        for name in names:
            if name in gone[of] or (name not in targets[of] and name not in given[of]):
                raise Refusal("conflict", f"service {service!r}: its {of} {name!r} is not in the inventory")

    for service in patch.services:
        require(service.id, "tenant", [service.tenant])
        require(service.id, "host", service.hosts)
    replaced: set[int | None] = set()
    for update in patch.updates:
        slot = targets["service"].get(update.service, BLANK)
        if (
            slot not in topology.listed
            or update.service in given["service"]
            or update.service in gone["service"]
        ):
            cause = "it is not in the inventory with a list of `instances`"
            raise Refusal("conflict", f"service {update.service!r} cannot be updated: {cause}")
        require(update.service, "host", (instance.host for instance in update.instances))
        ids = *update.remove, *(instance.id for instance in update.instances)
        replaced.update(topology.with_id(slot, id_) for id_ in (ids if remove.hosts else ()))
    for of in TARGETS:
        for name in gone[of] if of != "service" else ():
            for user in _users(topology, of, name, replaced):
                if user not in gone["service"] and user not in given["service"]:
                    raise Refusal("conflict", f"the {of} {name!r} cannot be removed: {user!r} still has it")


def check_founding(topology: Topology, patch: Patch) -> None:
    """Refuses a piece of the first inventory that does not fit those before it."""
    is_known = any(
        topology.targets[of].count_among(list(map(_id, items))) for of, items in patch.items().items()
    )
    if is_known or patch.updates or any(patch.removed().values()) or not topology.slots.has_room_for(patch):
        raise Refusal("conflict", "the members' folders do not have the same inventory.json")


def _adds_soundly(topology: Topology, patch: Patch) -> bool:
    """A quick test for a patch that removes nothing. It may fail a sound one."""
    if not (patch.services or patch.updates):
        return True
    targets, tenants = topology.targets, [service.tenant for service in patch.services]
    hosts = [host for service in patch.services for host in service.hosts]
    for update in patch.updates:
        if patch.services or targets["service"].get(update.service) not in topology.listed:
            return False
        hosts += [instance.host for instance in update.instances]
    if patch.hosts and patch.tenants and not targets["host"]:  # It is the first inventory.
        return set(map(_id, patch.hosts)).issuperset(hosts) and set(map(_id, patch.tenants)).issuperset(
            tenants
        )
    return targets["host"].count_among(hosts) + targets["tenant"].count_among(tenants) == len(hosts + tenants)


def slots_wanted(topology: Topology, patch: Patch) -> dict[Subject, int]:
    """How many blank slots a patch may need. It must have passed `check_references`."""
    wanted = dict.fromkeys(SUBJECTS, 0)
    for of, items in patch.items().items():
        if items:
            names = list({item.id for item in items})
            wanted[of] = len(names) - topology.targets[of].count_among(names)
    for service in patch.services:
        wanted["instance"] += _joining(topology, service.id, service.hosts, service.instances)
    for update in patch.updates:
        wanted["instance"] += _joining(topology, update.service, (), update.instances)
    return wanted


def _joining(
    topology: Topology, service: str, hosts: Collection[str], instances: Sequence[Instance] | None
) -> int:
    slot, catalog = topology.targets["service"].get(service), topology.catalog
    if slot is None or (instances is not None) != topology.lists_instances(slot):
        return len(hosts if instances is None else instances)
    if instances is None:
        running = topology.instances["service"].of(slot).tolist()
        return len(set(hosts).difference([catalog.hosts[catalog.instance_hosts[one]] for one in running]))
    return sum(
        (old := topology.with_id(slot, instance.id)) is None
        or catalog.hosts[catalog.instance_hosts[old]] != instance.host
        for instance in instances
    )


def _users(topology: Topology, of: Target, name: str, replaced: set[int | None]) -> Iterable[str]:
    """The services of a tenant, or those with an instance on a host that is not among the `replaced`."""
    catalog, slot = topology.catalog, topology.targets[of].get(name)
    if slot is None:
        return ()
    if of == "tenant":
        return map(catalog.services.__getitem__, topology.tenants_services.list_of(slot))
    running = topology.instances["host"].list_of(slot)
    return (catalog.services[catalog.instance_services[one]] for one in running if one not in replaced)
