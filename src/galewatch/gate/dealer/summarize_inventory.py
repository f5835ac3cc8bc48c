"""Makes the arbiter's inventory summary, and its changes, where the whole `World` is."""

from collections.abc import Collection, Iterator, Sequence
from itertools import compress, islice, repeat

import msgspec
import numpy as np
from msgspec import UNSET

from galewatch.gate.messages import (
    InstancesMoved,
    InventorySummaryChange,
    TargetColumns,
    TargetSummary,
    Trait,
)
from galewatch.gate.rulebook.inventory_summary import NO_DETAILS, Details
from galewatch.gate.state.clock import Clock
from galewatch.policy.catalog import Numbers
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Target
from galewatch.policy.source_labels import is_unsure, other_values
from galewatch.policy.topology import TARGETS, Topology, Touched, distinct
from galewatch.policy.world import World

TARGETS_PER_PIECE = 10_000
_OWNERS = {"host": "host owner", "tenant": "tenant owner"}


def pieces(world: World) -> Iterator[InventorySummaryChange]:
    """The whole fleet. The world must not change until the last has been taken."""
    return (piece for of in TARGETS for piece in _in_columns(world.topology, of, world.topology.live(of)))


def _in_columns(topology: Topology, of: Target, slots: Numbers) -> Iterator[InventorySummaryChange]:
    for start in range(0, len(slots), TARGETS_PER_PIECE):
        columns = _columns(topology, of, some := slots[start : start + TARGETS_PER_PIECE])
        marked = [_outlined(topology, of, name) for name in _with_traits(topology, of, some, columns.names)]
        yield InventorySummaryChange(marked, columns=columns)


def _columns(topology: Topology, of: Target, slots: Numbers) -> TargetColumns:
    names, services, racks = topology.catalog.names(of).take(slots), b"", list[str]()
    labels = map(topology.labels[of].get, names, repeat(NO_DETAILS.labels))
    if of == "service":
        tenants = topology.catalog.tenants.take(topology.columns["tenant"].take(slots))
        depends_on = map(topology.depends_on.get, slots.data, repeat(()))
        templates = map(topology.templates.get, slots.data, repeat(NO_DETAILS.templates))
        details = list(map(_encode, map(Details, labels, tenants, depends_on, templates)))
        counts = topology.serving_hosts.take(slots)
    else:
        details = [_encode(Details(given)) if given else b"" for given in labels]
        if of == "host":
            counts, racks = topology.instances[of].counts.take(slots), topology.racks.take(slots)
            services = topology.placement.on_hosts(slots)
        else:
            counts = topology.tenants_services.counts.take(slots)
            services = _as_column(2 * topology.tenants_services.of_all(slots))
    numbers, places = np.unique(topology.deciders(of)[0].take(slots), return_inverse=True)
    groups, owners = list(map(topology.groups.__getitem__, numbers.data)), _as_column(places)
    return TargetColumns(
        of, _as_column(slots), names, details, groups, owners, _as_column(counts), services, racks
    )


def _with_traits(topology: Topology, of: Target, slots: Numbers, names: list[str]) -> list[str]:
    """Returns those of these targets to which `_outlined` may give traits or a pool."""
    by_name = topology.protected[of], topology.unlisted[of], topology.unready_hosts, topology.tenants_by_label
    found = {name for table in filter(None, by_name) for name in filter(table.__contains__, names)}
    if labels := topology.labels[of]:
        found.update(name for name in names if (given := labels.get(name)) and _label_traits(given))
    by_slot: list[Collection[int]] = [topology.unconfirmed, topology.redundant, topology.pools]
    for marked in filter(None, by_slot) if of == "service" else ():
        found.update(compress(names, map(marked.__contains__, slots.data)))
    return sorted(found)


def _as_column(numbers: Numbers) -> bytes:
    return numbers.astype(np.intc).tobytes()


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
        return InstancesMoved(
            clock.position, clock.now, topology.placement.on_hosts(hosts), *map(_as_column, columns)
        )


def change(world: World, patch: Patch, touched: Touched, clock: Clock) -> InventorySummaryChange:
    """Tells of the targets that a patch has changed in themselves. Call it as soon as the world has it."""
    topology, targets, details = world.topology, touched.described, []
    if touched.is_first and not world.version:
        return _founding_change(topology, touched, clock)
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


def _founding_change(topology: Topology, touched: Touched, clock: Clock) -> InventorySummaryChange:
    """Before the founding no order is taken, so the arbiter holds nothing about these targets."""
    joined = {of: np.array(touched.joined[of], np.int64) for of in TARGETS}
    joined["tenant"] = np.union1d(joined["tenant"], topology.columns["tenant"].take(joined["service"]))
    packed = [_encode(piece) for of, slots in joined.items() for piece in _in_columns(topology, of, slots)]
    resized = [of for of in TARGETS if touched.joined[of]]
    return InventorySummaryChange([], [], list(touched.racks), resized, clock.position, clock.now, packed)


def _label_traits(labels: dict[str, str]) -> tuple[Trait, ...]:
    traits: tuple[Trait, ...] = ("unsure",) if is_unsure(labels) else ()
    return (*traits, "labels_in_doubt") if other_values(labels) else traits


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
    if labels := topology.labels[of].get(name):
        traits += _label_traits(labels)
    if name in topology.unlisted[of] or (of == "host" and "unsure" in traits):
        traits += ("unlisted",)
    if name in topology.unlisted[of]:
        traits += ("missing",)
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
        services = (2 * topology.tenants_services.view_of(slot)).tobytes()
        return TargetSummary(of, name, slot, owner, traits, 0, services)
    if name in topology.unready_hosts:
        traits += ("unready",)
    services = topology.placement.on_hosts(np.array([slot])) if topology.instances[of].counts[slot] else b""
    return TargetSummary(of, name, slot, owner, traits, 0, services, topology.racks[slot])


def _details(topology: Topology, of: Target, name: str) -> tuple[Target, int, bytes]:
    slot, labels = topology.targets[of][name], topology.labels[of].get(name, {})
    if of != "service":
        return of, slot, _encode(Details(labels)) if labels else b""
    tenant = topology.catalog.tenants[topology.service_tenants[slot]]
    details = Details(labels, tenant, topology.depends_on.get(slot, ()), topology.templates.get(slot, {}))
    return of, slot, _encode(details)


_encode = msgspec.msgpack.Encoder().encode
