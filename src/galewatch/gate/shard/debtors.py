"""The variants that owed a healthy run when their target, or their instance, left the inventory.

The evidence forgets whatever leaves, and a person's veto does not. So these are kept beside the need,
and once their subject is back, no other variant's health ends that veto. An instance that is away owes
nothing, since it may have been replaced for good. If it returns, it was not: a veto that ended meanwhile
stands again.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from typing import NamedTuple

import msgspec

from galewatch.evidence import symptom
from galewatch.evidence.conditions.conditions import CLEAR, FIRING
from galewatch.evidence.conditions.labels import Variant
from galewatch.evidence.frames.variants import family_of, labels_of
from galewatch.evidence.observations import Observations
from galewatch.gate.levels import AWAY_S_MAX
from galewatch.native.succession import Handover, Succession
from galewatch.policy.inventory import Patch
from galewatch.policy.items import WHOLE, Item
from galewatch.policy.schema import Subject
from galewatch.policy.topology import Topology
from galewatch.policy.world import Need, World

EARLIER_MAX = 256
"""How many debtors a need keeps from earlier departures of instances. Most pods' names never come back."""
UNNOTED = ""
"""The signal of a debtor that stands for whichever of its target's series had fired."""


class InstanceName(NamedTuple):
    """What an instance is known by when it returns. One of another version is a replacement."""

    service: str
    id: str
    host: str
    """Only if it has no id."""
    version: str

    @classmethod
    def of(cls, slot: int, topology: Topology) -> "InstanceName":
        catalog = topology.catalog
        service, id_ = catalog.services[catalog.instance_services[slot]], catalog.instance_ids[slot]
        host = "" if id_ else catalog.hosts[catalog.instance_hosts[slot]]
        return cls(service, id_, host, topology.instance_version(slot) or topology.version_of(service))

    def slot(self, topology: Topology) -> int | None:
        slot = topology.instance(self.service, self.host, self.id)
        return slot if slot is not None and self.of(slot, topology) == self else None


class Debtor(msgspec.Struct, frozen=True, array_like=True, gc=False):
    signal: str
    labels: int
    family: int
    siblings: tuple[int, ...]
    """The labels of the others of its family that were beside it."""
    left_at: int
    """The position of the patch that took it away."""
    items: tuple[Item, ...]
    """The need's items that were not well then."""
    instance: InstanceName | None = None
    """None for a series of the target itself."""
    pod: int = 0

    def may_be_paid_by(self, other: Variant, follows_moves: bool) -> bool:
        """The absence is where it stopped, as if it had a stale marker."""
        labels = labels_of(other.variant)
        handover = Handover(
            are_kin=0 != self.family == _family(other, self.instance),
            were_side_by_side=labels in self.siblings,
            holds=True,
            may_move=follows_moves,
            is_carried_on=True,
        )
        return labels == self.labels or handover.judge() is Succession.SAME

    def is_back(self, need: Need, world: World) -> bool:
        """An instance that has returned to another host says nothing of this one."""
        if not (world.knows(need) and self.instance):
            return world.knows(need)
        slot, of = self.instance.slot(world.topology), world.policy.actions[need.kind].target
        signal = world.policy.signals.get(self.signal)
        if slot is None or signal is None or signal.of != "instance":
            return False
        return world.subject_name(world.series[self.signal].item(slot), of) == need.target

    def has_paid(self, need: Need, seen: Observations, since: float) -> bool:
        """One whose signal the symptom no longer reads owes nothing."""
        if self.signal == UNNOTED:
            return _shows_a_recovery(need, seen, since)
        world = seen.world
        of: Subject = "instance" if self.instance else world.policy.actions[need.kind].target
        slot = self.instance.slot(world.topology) if self.instance else _slot_of(need, seen)
        if slot is None or (variants := _variants(need.kind, of, slot, seen).get(self.signal)) is None:
            return True
        follows_moves = of == "instance" or (of == "host" and world.policy.follow_exporters)
        return any(
            one.reading.state is CLEAR
            and one.reading.dated >= since
            and self.may_be_paid_by(one, follows_moves)
            for one in [one for one in variants if 0 != self.pod == one.reading.pod] or variants
        )


class Debtors(msgspec.Struct, frozen=True, array_like=True, gc=False):
    since: float
    """The log time of the last departure, or of an instance's return. Later vetoes do not wait for these."""
    each: tuple[Debtor, ...]

    def unpaid(self, need: Need, seen: Observations) -> Iterator[Debtor]:
        """None is, once they are as long gone as a veto can outlast."""
        if seen.time <= self.since + AWAY_S_MAX:
            yield from (one for one in self.each if not one.has_paid(need, seen, self.since))

    def have_paid(self, need: Need, seen: Observations) -> bool:
        return not any(self.unpaid(need, seen))

    def by_instance(self, need: Need, seen: Observations) -> dict[int, float]:
        """`since`, for the slot of each instance that is back and has yet to pay."""
        slots = (one.instance.slot(seen.world.topology) for one in self.unpaid(need, seen) if one.instance)
        return {slot: self.since for slot in slots if slot is not None}

    def absences(self) -> dict[Item, int]:
        """As `Level.absent_from`."""
        latest_first = sorted(self.each, key=lambda one: -one.left_at)
        return {item: one.left_at for one in latest_first if one.instance for item in (WHOLE, *one.items)}

    def only(self, is_kept: Callable[[Debtor], bool]) -> "Debtors | None":
        each = tuple(filter(is_kept, self.each))
        return Debtors(self.since, each) if each else None


def with_debtors(earlier: Debtors | None, new: Iterable[Debtor], time: float) -> Debtors | None:
    old = earlier.each if earlier else ()
    own, of_instances = [one for one in old if not one.instance], [one for one in old if one.instance]
    each = tuple(dict.fromkeys((*own, *of_instances[-EARLIER_MAX:], *new)))
    return Debtors(time, each) if each else None


def own_debtors(need: Need, seen: Observations) -> list[Debtor]:
    """Of a target that is about to leave."""
    return _debtors(need.kind, seen.world.policy.actions[need.kind].target, _slot_of(need, seen), seen)


def unnoted_debtors(since: float) -> Debtors:
    """Of a target that was away when an upgrade dropped the working state."""
    return Debtors(since, (Debtor(UNNOTED, 0, 0, (), 0, ()),))


def _shows_a_recovery(need: Need, seen: Observations, since: float) -> bool:
    """Whether one of the target's own series has fired and recovered. One that has only been well may be a
    sibling of the one that fired, unless it has no labels. An item's recovery ends only its own veto."""
    of = seen.world.policy.actions[need.kind].target
    well = [
        [one for one in its if one.reading.state is CLEAR and one.reading.dated >= since]
        for its in _variants(need.kind, of, _slot_of(need, seen), seen).values()
    ]
    has_recovered = need.kind not in seen.world.sources and any(
        one.reading.proof[1] for its in well for one in its
    )
    return has_recovered or all(any(not labels_of(one.variant) for one in its) for its in well)


def instances_debtors(
    patch: Patch, among: Collection[Need], seen: Observations
) -> Iterator[tuple[Need, int, list[Debtor]]]:
    """Of each instance that a patch may take away, with its slot. A rollback's veto awaits no recovery."""
    world = seen.world
    kinds = [
        kind for kind, one in world.policy.actions.items() if not (one.reverts_deploy_within_s or one.undoes)
    ]
    signals = {name for kind in kinds for name in world.signals_of(kind)}
    signals = {name for name in signals if world.policy.signals[name].of == "instance"}
    for slot in _instances_named(patch, world.topology) if signals else ():
        needs = {need for name in signals for need in world.needs_reading(world.series[name].item(slot))}
        for need in sorted(needs):
            if (
                need in among
                and need.kind in kinds
                and (found := _debtors(need.kind, "instance", slot, seen))
            ):
                yield need, slot, found


def _instances_named(patch: Patch, topology: Topology) -> Iterator[int]:
    services = topology.targets["service"]
    for name in (*(one.id for one in patch.services), *patch.remove.services):
        if name in services:
            yield from topology.ranked(services[name])
    for update in patch.updates:
        slots = topology.slots_by_id(services[update.service]) if update.service in services else {}
        ids = *update.remove, *(one.id for one in update.instances)
        yield from (slots[one] for one in ids if one in slots)


def _debtors(kind: str, of: Subject, slot: int, seen: Observations) -> list[Debtor]:
    """They get their `left_at` and `items` once the patch has been accepted."""
    found = []
    for signal, variants in _variants(kind, of, slot, seen).items():
        for one in (one for one in variants if one.reading.state is FIRING or one.reading.lost):
            name = InstanceName.of(slot, seen.world.topology) if of == "instance" else None
            family = _family(one, name)
            kin = sorted(
                {labels_of(other.variant) for other in variants if 0 != family == _family(other, name)}
            )
            found.append(
                Debtor(signal, labels_of(one.variant), family, tuple(kin), 0, (), name, one.reading.pod)
            )
    return found


def _family(one: Variant, instance: InstanceName | None) -> int:
    """An instance has few series, so it needs no kinship to tell their families apart."""
    return family_of(one.variant) if instance else one.family


def _slot_of(need: Need, seen: Observations) -> int:
    return seen.world.targets[seen.world.policy.actions[need.kind].target][need.target]


def _variants(kind: str, of: Subject, slot: int, seen: Observations) -> dict[str, list[Variant]]:
    """By signal, of one subject's series that the kind's symptom reads."""
    policy, found = seen.world.policy, dict[str, list[Variant]]()
    for premise in symptom.premises_of(policy.actions[kind], policy):
        for name in policy.members(premise.condition) if premise.state == "firing" else ():
            if policy.signals[signal := policy.conditions[name].signal].of == of:
                found.setdefault(signal, []).extend(seen.variants(seen.world.series[signal].item(slot), name))
    return found
