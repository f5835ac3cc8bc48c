"""Makes the arbiter's outline, and its changes, where the whole `World` is."""

from collections.abc import Iterator
from itertools import islice

import msgspec
import numpy as np
from msgspec import UNSET

from galewatch.gate.arbiter.outline import Details, Fleet, Outline
from galewatch.gate.messages import OutlineChange, Outlined, Trait
from galewatch.gate.state.clock import Clock
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Target
from galewatch.policy.topology import TARGETS, Topology, Touched
from galewatch.policy.world import World

TARGETS_PER_PIECE = 10_000


def outline_of(world: World) -> Outline:
    return Outline(world.policy, Fleet(pieces(world)))


def pieces(world: World) -> Iterator[OutlineChange]:
    """The whole fleet. The world must not change until the last has been taken."""
    topology = world.topology
    for of, slots in topology.targets.items():
        left = iter(slots)
        while some := list(islice(left, TARGETS_PER_PIECE)):
            details = [_details(topology, of, name) for name in some]
            yield OutlineChange([_outlined(topology, of, name) for name in some], details)


def change(world: World, patch: Patch, touched: Touched, clock: Clock) -> OutlineChange:
    """Call it as soon as the world has applied the patch."""
    topology = world.topology
    described = [(of, item.id) for of, items in patch.items().items() for item in items]
    described += [("service", update.service) for update in patch.updates if update.templates is not UNSET]
    # A tenant's `by_label` bears on no action, so a change of it alone touches nothing.
    targets = touched.targets | {one: None for one in described if one[0] == "tenant"}
    return OutlineChange(
        [_outlined(topology, of, name) for of, name in targets],
        [_details(topology, of, name) for of, name in described if name in topology.targets[of]],
        list(touched.racks),
        [of for of in TARGETS if touched.joined[of] or of in touched.relisted],
        clock.position,
        clock.now,
    )


def _outlined(topology: Topology, of: Target, name: str) -> Outlined:
    if (slot := topology.targets[of].get(name)) is None:
        return Outlined(of, name, None)
    owner, traits = topology.groups[topology.deciders(of)[0].item(slot)], _traits(topology, of, name, slot)
    if of == "service":
        return Outlined(of, name, slot, owner, traits, topology.serving_hosts.item(slot))
    if of == "tenant":
        services, rack = 2 * topology.tenants_services.of(slot), ""
    else:
        instances, rack = topology.instances["host"].of(slot), topology.racks[slot]
        services = topology.catalog.instances["service"].take(instances)
        services = services + services + topology.columns["ready"].take(instances)
    return Outlined(of, name, slot, owner, traits, 0, services.astype(np.intc).tobytes(), rack)


def _traits(topology: Topology, of: Target, name: str, slot: int) -> tuple[Trait, ...]:
    traits: tuple[Trait, ...] = ()
    if name in topology.protected[of]:
        traits += ("protected",)
    if name in topology.unlisted[of]:
        traits += ("unlisted",)
    if of == "host" and name in topology.unready_hosts:
        traits += ("unready",)
    if of == "tenant" and name in topology.tenants_by_label:
        traits += ("by_label",)
    if of == "service" and slot in topology.unconfirmed:
        traits += ("unconfirmed",)
    if of == "service" and slot in topology.redundant:
        traits += ("redundant",)
    return traits


def _details(topology: Topology, of: Target, name: str) -> tuple[Target, int, bytes]:
    slot, labels = topology.targets[of][name], topology.labels[of].get(name, {})
    if of != "service":
        return of, slot, _encode(Details(labels)) if labels else b""
    tenant = topology.catalog.tenants[topology.columns["tenant"].item(slot)]
    details = Details(labels, tenant, topology.depends_on.get(slot, ()), topology.templates.get(slot, {}))
    return of, slot, _encode(details)


_encode = msgspec.msgpack.Encoder().encode
