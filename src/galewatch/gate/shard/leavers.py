"""Finds the instances that a patch may take away. Once a failing one has left, only a person ends a veto.

One that seems healthy counts too, if its samples are later retracted.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from galewatch.evidence import symptom
from galewatch.evidence.conditions.conditions import FIRING
from galewatch.evidence.observations import Observations
from galewatch.policy.inventory import Patch
from galewatch.policy.items import HOST, INSTANCE, Item, item_of
from galewatch.policy.topology import Topology
from galewatch.policy.world import Need, World


class Leaver(NamedTuple):
    need: Need
    slot: int
    item: Item
    """It overlaps the items of this instance, and all items that name no instance."""
    fails: bool


def instance_symptoms(world: World) -> dict[str, list[str]]:
    """Lists the conditions on instances of each kind whose veto an instance's departure bears on."""
    return {kind: found for kind in world.policy.actions if (found := _instance_conditions(kind, world))}


def possible_leavers(
    patch: Patch, conditions: dict[str, list[str]], is_wanted: Callable[[Need], bool], evidence: Observations
) -> Iterator[Leaver]:
    """Yields each instance that the patch names, once for each wanted need whose symptom it could show.

    `conditions` are the policy's `instance_symptoms`.
    """
    world = evidence.world
    signals = {world.policy.conditions[name].signal for names in conditions.values() for name in names}
    for slot in _instances_named(patch, world.topology):
        needs = {need for name in signals for need in world.needs_reading(world.series[name].item(slot))}
        for need in sorted(needs):
            if need.kind in conditions and is_wanted(need):
                yield Leaver(need, slot, _item_of(slot, world), _fails(slot, conditions[need.kind], evidence))


def _instance_conditions(kind: str, world: World) -> list[str]:
    """Lists the conditions on instances that make up a kind's symptom, if a recovery can end its veto."""
    policy, action = world.policy, world.policy.actions[kind]
    if action.reverts_deploy_within_s or action.undoes:
        return []
    return [
        name
        for premise in symptom.premises_of(action, policy)
        if premise.state == "firing"
        for name in policy.members(premise.condition)
        if policy.signals[policy.conditions[name].signal].of == "instance"
    ]


def _fails(slot: int, conditions: list[str], evidence: Observations) -> bool:
    world = evidence.world
    return any(
        variant.reading.state is FIRING or variant.reading.lost
        for name in conditions
        for variant in evidence.variants(world.series[world.policy.conditions[name].signal].item(slot), name)
    )


def _item_of(slot: int, world: World) -> Item:
    """An instance with no id stands for all of its service's pods on that host."""
    catalog = world.catalog
    labels = {HOST: catalog.hosts[catalog.instance_hosts[slot]], INSTANCE: catalog.instance_ids[slot]}
    return item_of({label: value for label, value in labels.items() if value})


def _instances_named(patch: Patch, topology: Topology) -> Iterator[int]:
    services = topology.targets["service"]
    for name in (*(one.id for one in patch.services), *patch.remove.services):
        if name in services:
            yield from topology.ranked(services[name])
    for update in patch.updates:
        ids = (
            (*update.remove, *(instance.id for instance in update.instances))
            if update.service in services
            else ()
        )
        slots = (topology.with_id(services[update.service], id_) for id_ in ids)
        yield from (slot for slot in slots if slot is not None)
