"""Applies a run of consecutive patches that only move instances, at a fraction of `World.apply`'s cost.

Nearly all patches are such *moves*. They cannot be refused, they need no new slots, and they are of different
services, so each step can be taken for the whole run before the next step begins. The steps are those of
`instances.py`. Any other patch is declined, and goes to `World.apply`.

Invariant: the world comes out as if `World.apply` had taken the patches one by one.
"""

from collections.abc import Iterator

from msgspec import UNSET

from galewatch.policy.catalog import Naming
from galewatch.policy.inventory import Patch, Removed, Service, Update
from galewatch.policy.patching import instances
from galewatch.policy.patching.departures import follow_departures
from galewatch.policy.patching.patcher import NO_EXTRAS, Patcher, extras_of
from galewatch.policy.topology import Topology, Touched
from galewatch.policy.world import World

_NOTHING_REMOVED = Removed()

Moved = tuple[int, Patch, int, list[int], list[Naming], Touched | None]
"""A patch's position, the patch, its last service, the instances that joined, and those that were named. It
has a `Touched` of its own only if it bears on several services."""


class Mover:
    """It serves a brief topology. Nobody may read or change that between `stage` and the end of `commit`."""

    def __init__(self, world: World, position: int, time: float) -> None:
        """The run begins at this position."""
        self._world, self._topology, self._first_position, self.time = world, world.topology, position, time
        self.next_position = position
        self.patches: list[Patch] = []
        self.touched = Touched()
        """What the whole run did, once it is committed."""
        self._requests: list[int] = []
        self._items: dict[int, Service | Update] = {}
        """By the service's slot."""
        self._room = world.topology.slots.instances.blank_count

    def stage(self, patch: Patch) -> bool:
        """Takes the patch at `next_position`, or declines it and changes nothing."""
        if patch.hosts or patch.tenants or patch.remove != _NOTHING_REMOVED:
            return False
        topology, items, requests = self._topology, self._items, self._requests
        slots, item_count, length, room = topology.targets["service"], len(items), len(requests), self._room
        try:
            for service in patch.services:
                if (slot := slots[service.id]) in items or not _is_described(topology, slot, service):
                    raise KeyError
                requests += instances.request_for_service(topology, slot, service, 0)
                items[slot], room = service, room - len(service.instances or service.hosts)
            for update in patch.updates:
                if (slot := slots[update.service]) in items or not _may_update(topology, slot, update):
                    raise KeyError
                requests += instances.request_for_update(topology, slot, update, 0)
                items[slot], room = update, room - len(update.instances) - len(update.remove)
            if room < 0 or len(items) == item_count or not topology.slots.has_blank(len(patch.services), 0):
                raise KeyError
        except KeyError:
            del requests[length:]
            while len(items) > item_count:
                items.popitem()
            return False
        self.patches.append(patch)
        self._room, self.next_position = room, self.next_position + 1
        return True

    def commit(self) -> Iterator[Moved]:
        """Yields each patch as soon as its aliases are in place. The caller must take them all."""
        topology, run, catalog = self._topology, self.touched, self._topology.catalog
        (left, joined, readied, named, given), ends = topology.slots.instances.place_all(self._requests)
        topology.former.expire(self.time)
        for slot in joined:
            topology.instance_versions[slot] = None
        run.left["instance"], run.joined["instance"], run.readiness = left, joined, readied
        items, censuses = zip(self._items.items(), ends, strict=True), topology.censuses
        hosts, ids = catalog.instance_hosts, catalog.instance_ids
        left_at = joined_at = named_at = given_at = 0
        for position, patch in enumerate(self.patches, self._first_position):
            first_left, first_joined, namings, touched = left_at, joined_at, [], None
            for _ in range(count := len(patch.services) + len(patch.updates)):
                (service, item), (left_end, joined_end, _, named_end, given_end) = next(items)
                censuses[service] = None
                if item.instances is not None or service in topology.listed:
                    touched = touched or Touched()
                    placed = left[left_at:left_end], joined[joined_at:joined_end], given[given_at:given_end]
                    _follow_texts(topology, service, item, *placed, touched)
                for slot in named[named_at:named_end]:
                    namings.append(Naming("instance", slot, (service, hosts[slot], ids[slot])))
                left_at, joined_at, named_at, given_at = left_end, joined_end, named_end, given_end
            newcomers = joined[first_joined:joined_at]
            if newcomers or (touched and any(map(topology.is_listed, left[first_left:left_at]))):
                catalog.version += 1
            run.named += namings
            if touched or count > 1:
                touched = touched or Touched()
                touched.left["instance"], touched.joined["instance"] = left[first_left:left_at], newcomers
                self._finish(touched)
                touched = touched if count > 1 or touched.lost_aliases or touched.displaced else None
            yield position, patch, service, newcomers, namings, touched
        self._world.follow_presence(run)

    def _finish(self, touched: Touched) -> None:
        run = self.touched
        if touched.renamed:
            follow_departures(self._topology, touched, self.time)
            run.renamed |= touched.renamed
            run.leavers += touched.leavers
        if touched.reversioned or touched.rollouts:
            run.reversioned |= touched.reversioned
            run.rollouts += touched.rollouts


def _is_described(topology: Topology, slot: int, service: Service) -> bool:
    """Whether all but its instances are as the topology has them."""
    if (
        topology.groups[topology.service_groups[slot]] != service.group
        or topology.catalog.tenants[topology.service_tenants[slot]] != service.tenant
        or topology.versions[slot] != service.version
    ):
        return False
    if not topology.may_have_extras[slot]:
        return bool(extras_of(service) == NO_EXTRAS)
    # Dictionaries may be equal in another order, which a patch would change.
    is_in_order = not service.aliases and list(service.templates) == list(topology.templates.get(slot, ()))
    return is_in_order and extras_of(service) == topology.extras(slot)


def _may_update(topology: Topology, slot: int, update: Update) -> bool:
    has_aliases = topology.may_have_extras[slot] and update.service in topology.aliases.of_services.held
    return slot in topology.listed and update.templates is UNSET and not has_aliases


def _follow_texts(
    topology: Topology,
    service: int,
    item: Service | Update,
    left: list[int],
    joined: list[int],
    given: list[int],
    touched: Touched,
) -> None:
    if isinstance(item, Service):
        instances.set_listed(topology, service, item)
    elif item.version is not UNSET or item.rollout is not UNSET:
        Patcher(topology, touched).update_description(service, item)
    instances.follow_texts(topology, service, item.instances or (), left, joined, given, touched)
