"""Makes the arbiter's inventory summary, and its changes, where the whole `World` is."""

from collections.abc import Iterator, Sequence
from itertools import islice

import msgspec
import numpy as np
from msgspec import UNSET

from galewatch.gate.messages import InstancesMoved, InventorySummaryChange, TargetSummary, Trait
from galewatch.gate.rulebook.inventory_summary import Details, FleetSummary, InventorySummary
from galewatch.gate.state.clock import Clock
from galewatch.policy.catalog import Numbers
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Target
from galewatch.policy.source_labels import is_unsure, other_values
from galewatch.policy.topology import TARGETS, Topology, Touched, distinct
from galewatch.policy.world import World

TARGETS_PER_PIECE = 10_000
_OWNERS = {"host": "host owner", "tenant": "tenant owner"}


def inventory_summary_of(world: World) -> InventorySummary:
    return InventorySummary(world.policy, FleetSummary(pieces(world)))


def pieces(world: World) -> Iterator[InventorySummaryChange]:
    """The whole fleet. The world must not change until the last has been taken."""
    topology = world.topology
    for of, slots in topology.targets.items():
        left = iter(slots)
        while some := list(islice(left, TARGETS_PER_PIECE)):
            details = [_details(topology, of, name) for name in some]
            yield InventorySummaryChange([_outlined(topology, of, name) for name in some], details)


class MovedInstances:
    """Gathers what patches do to instances, so that the arbiter hears of a whole round's at once."""

    def __init__(self) -> None:
        self._instances, self._left, self._services = list[int](), list[int](), list[int]()

    def add(self, touched: Touched, also_left: Sequence[int] = ()) -> None:
        """`also_left` has instances that left, and may have come back."""
        if touched.is_first and touched.grew:  # `change` tells of all its targets.
            return
        self._instances += touched.instances()
        self._left += *touched.left["instance"], *also_left
        self._services += touched.rollouts

    def take(self, topology: Topology, clock: Clock) -> InstancesMoved | None:
        """Call it before an epoch closes, since the instances that left must still have their names."""
        if not (self._instances or self._services):
            return None
        owners = topology.catalog.instances

        def owners_of(of: Target, instances: list[int], more: Sequence[int] = ()) -> Numbers:
            slots = distinct(np.append(owners[of].take(instances), np.array(more, np.int64)))
            return slots.compress(topology.are_live(of, slots))

        services, hosts = (
            owners_of("service", self._instances, self._services),
            owners_of("host", self._instances),
        )
        columns = (
            *(
                services,
                topology.serving_hosts.take(services),
                hosts,
                topology.instances["host"].counts.take(hosts),
            ),
            *(owners_of("service", self._left), owners_of("host", self._left)),
        )
        self._instances, self._left, self._services = [], [], []
        packed = [column.astype(np.intc).tobytes() for column in columns]
        return InstancesMoved(clock.position, clock.now, topology.placement.on_hosts(hosts.tolist()), *packed)


def change(world: World, patch: Patch, touched: Touched, clock: Clock) -> InventorySummaryChange:
    """Tells of the targets that a patch has changed in themselves. Call it as soon as the world has it."""
    topology, targets, details = world.topology, touched.described, []
    for of, items in patch.items().items():
        for item in items:
            if item.id in topology.targets[of]:
                details.append(_details(topology, of, item.id))
    for update in patch.updates:
        if update.templates is not UNSET and update.service in topology.targets["service"]:
            details.append(_details(topology, "service", update.service))
    if patch.tenants:  # A tenant's `by_label` bears on no action, so a change of it alone touches nothing.
        targets = targets | {("tenant", tenant.id): None for tenant in patch.tenants}
    resized = [of for of in TARGETS if touched.joined[of] or of in touched.relisted]
    racks, when = list(touched.racks | _racks_with_new_doubts(topology, touched)), (clock.position, clock.now)
    if len(targets) <= TARGETS_PER_PIECE:
        whole = [_outlined(topology, *target) for target in targets]
        return InventorySummaryChange(whole, details, racks, resized, *when)
    outlined, left, packed = (_outlined(topology, *one) for one in targets), iter(details), []
    while some := list(islice(outlined, TARGETS_PER_PIECE)):
        packed.append(_encode(InventorySummaryChange(some, [], [], resized, *when)))
    while more := list(islice(left, TARGETS_PER_PIECE)):
        packed.append(_encode(InventorySummaryChange([], more)))
    return InventorySummaryChange([], [], racks, resized, *when, packed)


def _racks_with_new_doubts(topology: Topology, touched: Touched) -> dict[str, None]:
    """Returns the racks whose budgets change because a host has become unsure, or has ceased to be."""
    return {
        topology.rack_of(name): None
        for (of, name), old_labels in touched.relabelled.items()
        if of == "host" and is_unsure(old_labels) != is_unsure(topology.labels[of].get(name, {}))
    }


def _outlined(topology: Topology, of: Target, name: str) -> TargetSummary:
    if (slot := topology.targets[of].get(name)) is None:
        return TargetSummary(of, name, None)
    traits: tuple[Trait, ...] = ("protected",) if name in topology.protected[of] else ()
    if (labels := topology.labels[of].get(name)) and is_unsure(labels):
        traits += ("unsure",)
    if labels and other_values(labels):
        traits += ("labels_in_doubt",)
    if name in topology.unlisted[of] or (of == "host" and "unsure" in traits):
        traits += ("unlisted",)
    if of == "service":
        if slot in topology.unconfirmed:
            traits += ("unconfirmed",)
        if slot in topology.redundant:
            traits += ("redundant",)
        owner = topology.groups[topology.service_groups[slot]]
        pool = topology.pools.get(slot, "")
        return TargetSummary(of, name, slot, owner, traits, topology.serving_hosts.item(slot), pool=pool)
    owner = topology.groups[topology.columns[_OWNERS[of]].item(slot)]
    if of == "tenant":
        if name in topology.tenants_by_label:
            traits += ("by_label",)
        services = (2 * topology.tenants_services.of(slot)).astype(np.intc).tobytes()
        return TargetSummary(of, name, slot, owner, traits, 0, services)
    if name in topology.unready_hosts:
        traits += ("unready",)
    return TargetSummary(
        of, name, slot, owner, traits, 0, topology.placement.on_hosts([slot]), topology.racks[slot]
    )


def _details(topology: Topology, of: Target, name: str) -> tuple[Target, int, bytes]:
    slot, labels = topology.targets[of][name], topology.labels[of].get(name, {})
    if of != "service":
        return of, slot, _encode(Details(labels)) if labels else b""
    tenant = topology.catalog.tenants[topology.service_tenants[slot]]
    details = Details(labels, tenant, topology.depends_on.get(slot, ()), topology.templates.get(slot, {}))
    return of, slot, _encode(details)


_encode = msgspec.msgpack.Encoder().encode
