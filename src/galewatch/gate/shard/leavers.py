"""The failing instances that a patch may take away. Once one has gone, no sample ends a veto on its need."""

from collections.abc import Collection, Iterator

from galewatch.evidence import symptom
from galewatch.evidence.conditions.conditions import FIRING
from galewatch.evidence.conditions.labels import Variant
from galewatch.evidence.observations import Observations
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Subject
from galewatch.policy.topology import Topology
from galewatch.policy.world import Need


def failing_instances(
    patch: Patch, among: Collection[Need], seen: Observations
) -> Iterator[tuple[Need, int]]:
    world = seen.world
    kinds = [
        kind for kind, one in world.policy.actions.items() if not (one.reverts_deploy_within_s or one.undoes)
    ]
    signals = {name for kind in kinds for name in world.signals_of(kind)}
    signals = {name for name in signals if world.policy.signals[name].of == "instance"}
    for slot in _instances_named(patch, world.topology) if signals else ():
        needs = {need for name in signals for need in world.needs_reading(world.series[name].item(slot))}
        for need in sorted(one for one in needs if one in among and one.kind in kinds):
            variants = _variants(need.kind, "instance", slot, seen).values()
            if any(one.reading.state is FIRING or one.reading.lost for its in variants for one in its):
                yield need, slot


def _instances_named(patch: Patch, topology: Topology) -> Iterator[int]:
    services = topology.targets["service"]
    for name in (*(one.id for one in patch.services), *patch.remove.services):
        if name in services:
            yield from topology.ranked(services[name])
    for update in patch.updates:
        slots = topology.slots_by_id(services[update.service]) if update.service in services else {}
        ids = *update.remove, *(one.id for one in update.instances)
        yield from (slots[one] for one in ids if one in slots)


def _variants(kind: str, of: Subject, slot: int, seen: Observations) -> dict[str, list[Variant]]:
    """By signal, of one subject's series that the kind's symptom reads."""
    policy, found = seen.world.policy, dict[str, list[Variant]]()
    for premise in symptom.premises_of(policy.actions[kind], policy):
        for name in policy.members(premise.condition) if premise.state == "firing" else ():
            if policy.signals[signal := policy.conditions[name].signal].of == of:
                found.setdefault(signal, []).extend(seen.variants(seen.world.series[signal].item(slot), name))
    return found
