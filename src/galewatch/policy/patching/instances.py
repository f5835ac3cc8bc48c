"""Gives a service the instances that a patch lists.

`native/moves.c` reads them, and `native/map.c` compares them with those that the service has, and numbers
them. Aliases, censuses and changes of version are followed here.
"""

from collections.abc import Mapping, Sequence
from typing import cast

import msgspec

from galewatch.native.map import IS_UPDATE, Placed
from galewatch.native.moves import DECLINED, HAS_OTHER_TEXTS, TEXTS
from galewatch.native.texts import hash_of
from galewatch.policy.catalog import BLANK, Naming
from galewatch.policy.inventory import Instance, Service, Update, decode_patch
from galewatch.policy.topology import Census, Move, Topology, Touched, recounted

_encode = msgspec.msgpack.Encoder().encode


def place_service(topology: Topology, slot: int, service: Service, touched: Touched, is_move: bool) -> None:
    """`is_move` says that the service is in the inventory both before and after the patch."""
    _place(topology, slot, service, touched, is_move)
    topology.listed.put(slot, service.instances is not None)


def place_update(topology: Topology, slot: int, update: Update, touched: Touched) -> None:
    left = _place(
        topology, slot, Update(update.service, update.instances, update.remove), touched, is_move=True
    )
    if left and (aliases := topology.aliases.of_services.held.get(update.service)):
        catalog, running = topology.catalog, topology.instances["service"].of(slot)
        hosts = set(catalog.hosts.take(catalog.instances["host"].take(running)))
        staying = {alias: host for alias, host in aliases.items() if host in hosts}
        give_aliases(topology, update.service, update.service, staying, touched)


def _place(
    topology: Topology, slot: int, item: Service | Update, touched: Touched, is_move: bool
) -> list[int]:
    """Returns the instances that left."""
    census, placed = None if topology.is_brief else topology.census(slot), cast(Placed | int, DECLINED)
    if not (topology.slots.dictated or (isinstance(item, Service) and item.gone)):
        placed = topology.moves.apply(
            _encode({"updates" if isinstance(item, Update) else "services": [item]}), True
        )
    if isinstance(placed, int):  # The kernel reads only short lists of plain names.
        placed = topology.slots.instances.place(_request(topology, slot, item))
        for instance in placed[1]:
            topology.instance_versions[instance] = None
    follow_placed(topology, slot, census, placed, item.instances or (), touched, is_move)
    return placed[0]


def _request(topology: Topology, slot: int, item: Service | Update) -> list[int]:
    """Returns what `map_place` takes."""
    if isinstance(item, Update):
        given, counts = _in_full(topology, slot, item.instances), (len(item.instances), len(item.remove))
        return [slot, IS_UPDATE, *counts, *given, *map(hash_of, item.remove)]
    if (instances := item.instances) is None:
        gone = set(item.gone)
        instances = tuple(Instance("", host, ready=host not in gone) for host in item.hosts)
    return [slot, 0, len(instances), 0, *_in_full(topology, slot, instances)]


def _in_full(topology: Topology, service: int, instances: Sequence[Instance]) -> list[int]:
    """Returns three numbers for each instance, as `map_place` takes them."""
    hosts, numbers = topology.targets["host"], list[int]()
    for instance in instances:
        numbers += hosts[instance.host], hash_of(instance.id), instance.ready
    if dictated := topology.slots.dictated:
        for at, instance in enumerate(instances):
            wanted = dictated.pop(("instance", (service, hosts[instance.host], instance.id)), BLANK)
            numbers[3 * at + 2] += 2 * (wanted + 1)
    return numbers


def listed_if_needed(topology: Topology, patch: bytes, given: list[int]) -> Sequence[Instance]:
    """For a move that the kernel has just placed. It returns the patch's instances only if `follow_texts`
    needs them: if any has or had aliases, or stays with another version."""
    texts, held = topology.moves.last[TEXTS], topology.aliases.of_services.held
    if texts & HAS_OTHER_TEXTS or (texts and held and not held.keys().isdisjoint(given)):
        decoded = decode_patch(patch)
        return (decoded.services or decoded.updates)[0].instances or ()
    return ()


def recount_after_swap(
    topology: Topology, service: int, before: Census, left: list[int], joined: list[int]
) -> None:
    """Keeps the census of a service whose other instances are as they were."""
    if topology.lists_instances(service):
        topology.censuses[service] = _recount(topology, before, left, joined, [], [], {})
    else:
        del topology.censuses[service]


def follow_placed(
    topology: Topology,
    service: int,
    census: Census | None,
    placed: Placed,
    listed: Sequence[Instance],
    touched: Touched,
    is_move: bool,
) -> None:
    """Does the rest once a kernel has placed a service's instances. `census` is the one before that."""
    (left, joined, readied, named, given), catalog = placed, topology.catalog
    ids, changed = catalog.instance_ids, readied
    has_ids = listed or service in topology.listed
    if has_ids and (reversioned := follow_texts(topology, service, listed, left, joined, given, touched)):
        changed = list(dict.fromkeys(readied + reversioned))
    if not (left or joined or changed):
        return
    for slot in named:
        touched.named.append(Naming("instance", slot, (service, catalog.instance_hosts[slot], ids[slot])))
    touched.left["instance"] += left
    touched.joined["instance"] += joined
    if readied:
        touched.readiness += readied
    if census is None:
        topology.censuses.pop(service, None)
    else:
        topology.censuses[service] = now = _recount(
            topology, census, left, joined, changed, readied, touched.reversioned
        )
        if now != census:
            touched.old_census[service] = census
        if is_move and (left or joined):
            touched.moves.append(Move(catalog.services[service], left, joined))


def follow_texts(
    topology: Topology,
    service: int,
    listed: Sequence[Instance],
    left: list[int],
    joined: list[int],
    given: list[int],
    touched: Touched,
) -> list[int]:
    """Sets the ids, versions and aliases of instances that have been placed. `given` has the slots of those
    that are `listed`. Returns the instances that stay with another version."""
    versions, held, ids = (
        topology.instance_versions,
        topology.aliases.of_services.held,
        topology.catalog.instance_ids,
    )
    name, newcomers, reversioned = topology.catalog.services[service], set(joined), []
    for slot, instance in zip(given, listed, strict=False):
        if slot in newcomers:
            if not ids.is_set(slot):
                ids[slot] = instance.id
            if instance.version is not None and not versions.is_set(slot):
                versions[slot] = instance.version
        elif (version := versions[slot]) != instance.version:
            touched.reversioned[slot], versions[slot] = version, instance.version
            reversioned.append(slot)
        if instance.aliases or slot in held:
            give_aliases(topology, name, slot, dict.fromkeys(instance.aliases, instance.host), touched)
    for slot in left:
        if slot in held:
            give_aliases(topology, name, slot, {}, touched)
    for slot in left + joined:
        if id_ := ids[slot]:
            touched.renamed[name, id_] = None
    return reversioned


def _recount(
    topology: Topology,
    census: Census,
    left: list[int],
    joined: list[int],
    changed: list[int],
    readied: list[int],
    reversioned: Mapping[int, str | None],
) -> Census:
    """An instance that has changed counts as one that went and one that came."""
    versions, ready = topology.instance_versions, topology.readiness
    changes = [(versions[slot], 1, ready[slot]) for slot in joined + changed]
    for slot in left:
        changes.append((versions[slot], -1, ready[slot]))
    flipped = set(readied)
    for slot in changed:
        changes.append((reversioned.get(slot, versions[slot]), -1, ready[slot] ^ (slot in flipped)))
    return recounted(census, changes)


def give_aliases(
    topology: Topology, service: str, owner: str | int, aliases: dict[str, str], touched: Touched
) -> None:
    """The owner is the service itself, or the slot of one of its instances."""
    owners = topology.aliases.of_services
    names = (*owners.held.get(owner, ()), *aliases)
    former_owners = tuple(map(owners.owner_of.get, names))
    for alias, old in zip(names, former_owners, strict=True) if owners.give(owner, aliases) else ():
        touched.renamed[service, alias] = None
        if isinstance(old, int):
            touched.old_aliases.setdefault(old, {})[alias] = None
        if old is not None and old != owner and (loser := topology.service_owning(old)) != service:
            touched.renamed[loser, alias] = None
            touched.lost_aliases.append((loser, alias))


def list_targets(topology: Topology, touched: Touched) -> None:
    """Fills in `Touched.targets`."""
    catalog, targets = topology.catalog, touched.targets
    targets |= touched.described
    for service in touched.rollouts:
        targets["service", catalog.services[service]] = None
    for slot in () if touched.is_first and touched.grew else touched.instances():  # That has them all.
        targets["service", catalog.services[catalog.instance_services[slot]]] = None
        targets["host", catalog.hosts[catalog.instance_hosts[slot]]] = None
