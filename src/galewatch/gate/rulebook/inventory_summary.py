"""All that deciders and the commons know of the fleet: the targets, and the few facts that rules ask for.

It knows no series, instance or alias. The dealer makes its changes from the whole `World`. A change gives
the present facts of each target that a patch touched, so the inventory summary never works out what a patch
means. Nearly all targets are calm, so the facts are packed in columns by slot, and no target has an object.

Nothing here is stored. A gate that starts summarizes its world again.
"""

from array import array
from collections import deque
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import chain, compress, filterfalse, repeat
from typing import NamedTuple, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.errors import InvalidInput
from galewatch.evidence.causes import Culprit
from galewatch.gate.messages import (
    InstancesMoved,
    InventorySummaryChange,
    TargetColumns,
    TargetSummary,
    Trait,
    open_piece,
)
from galewatch.native import fleet_columns
from galewatch.native.fleet_columns import PRESENT, Blobs, FleetColumns, SortColumns
from galewatch.native.slot_index import SlotIndex
from galewatch.native.slot_sets import SlotSets
from galewatch.policy.schema import Policy, Target
from galewatch.policy.source_labels import SITE
from galewatch.policy.topology import TARGETS
from galewatch.policy.world import Need, Needs

DEPENDENCY_DEPTH_MAX = 3
SPARE_SLOTS = 256
_SEARCHED_AT_ONCE_MIN = 5000
"""For more targets, one search of all details for a label is quicker than a look at each one's."""
_IMPLIED_LABELS = "id", "rack", "tenant", "group"
_TRAIT_BITS = {
    "unlisted": fleet_columns.UNLISTED,
    "unready": fleet_columns.UNREADY,
    "unconfirmed": fleet_columns.UNCONFIRMED,
    "unsure": fleet_columns.UNSURE,
    "redundant": fleet_columns.REDUNDANT,
}


class Details(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """What is seldom asked about a target. It is kept encoded, which takes a fraction of the memory."""

    labels: dict[str, str] = {}
    tenant: str = ""
    depends_on: tuple[str, ...] = ()
    templates: dict[str, str] = {}


class Described(NamedTuple):
    """All that a target's labels follow from."""

    details: bytearray
    rack: str
    owner: str

    def labels(self, target: str) -> dict[str, str]:
        """Returns the same as `Topology.labels_of`."""
        details = _decode_details(self.details) if self.details else NO_DETAILS
        labels = details.labels | {"id": target}
        if self.rack:
            labels["rack"] = self.rack
        elif details.tenant:
            labels |= {"tenant": details.tenant, "group": self.owner}
        return labels


class Followed(msgspec.Struct, gc=False):
    """The targets that the last change touched, for those who keep counts."""

    relabelled: dict[tuple[Target, str], Described | None] = {}
    """Those that joined, left or have other labels, each as it was before. One that joined has None."""
    relabelled_slots: dict[Target, set[int]] = {}
    slots: "dict[Target, array[int]]" = {}
    """Of all that are still in the inventory."""
    left_hosts: dict[str, int] = {}
    """Each with the slot that it had."""


class _Sort:
    """The hosts, the tenants or the services. A slot keeps its name until it is used again."""

    def __init__(self, columns: SortColumns) -> None:
        self.columns, self.slots = columns, SlotIndex(columns.names)
        self.owners, self.details = array("I"), Blobs(lambda: None)
        self.traits: dict[str, tuple[Trait, ...]] = {}
        self.having: dict[Trait, set[str]] = {trait: set() for trait in get_args(Trait)}

    def set_traits(self, name: str, traits: tuple[Trait, ...]) -> None:
        for trait in self.traits.pop(name, ()):
            self.having[trait].remove(name)
        for trait in traits:
            self.having[trait].add(name)
            self.traits[name] = traits


class FleetSummary:
    """The part of an inventory summary that no policy changes."""

    def __init__(self, pieces: Iterable[InventorySummaryChange]) -> None:
        self.columns = FleetColumns()
        self._sorts = sorts = {of: _Sort(self.columns.sorts[of]) for of in TARGETS}
        self.targets = {of: sort.slots for of, sort in sorts.items()}
        self.protected = {of: sort.having["protected"] for of, sort in sorts.items()}
        self.labels_in_doubt = {of: sort.having["labels_in_doubt"] for of, sort in sorts.items()}
        self.missing = {of: sort.having["missing"] for of, sort in sorts.items()}
        self.tenants_by_label = sorts["tenant"].having["by_label"]
        self._racks, self._stand_in_pools = SlotSets(), dict[int, str]()
        self._first_stand_in: dict[str, int] = {}
        self._owner_names: list[str] = []
        self._owner_numbers: dict[str, int] = {}
        self.followed = Followed()
        for piece in pieces:
            self.follow(piece)
        self.followed = Followed()

    # Changes

    def follow(self, change: InventorySummaryChange) -> None:
        self.followed = Followed({}, {of: set() for of in TARGETS}, {of: array("i") for of in TARGETS}, {})
        for piece in chain(map(open_piece, change.packed), [change]):
            if piece.columns:
                self._follow_columns(piece.columns)
            for target in piece.targets:
                if target.slot is None:
                    self._remove(target.of, target.name)
            for of in TARGETS:
                if targets := [(t.slot, t) for t in piece.targets if t.of == of and t.slot is not None]:
                    self._follow_targets(of, targets)
                if details := {slot: encoded for sort, slot, encoded in piece.details if sort == of}:
                    self._follow_details(of, details)

    def follow_moves(self, moved: InstancesMoved) -> None:
        """Copies the new columns. No target joins, leaves or is relabelled, and `followed` stays as it is."""
        self.columns.set_serving_hosts(moved.services, moved.serving_hosts)
        self.columns.sorts["host"].reaches.put_joined(moved.hosts, moved.instance_counts, moved.placed, 4)

    def _follow_columns(self, given: TargetColumns) -> None:
        of, sort, followed, slots = given.of, self._sorts[given.of], self.followed, _numbers(given.slots)
        self._make_room(of, int(slots.max()))
        are_new = np.frombuffer(sort.columns.traits, np.uint8).take(slots) == 0
        new_slots, new_names = array("i", slots[are_new].tobytes()), list(compress(given.names, are_new.data))
        for group in filterfalse(self._owner_numbers.__contains__, given.groups):
            self._number_of_owner(group)
        owners = np.fromiter(map(self._owner_numbers.__getitem__, given.groups), np.int64)
        np.frombuffer(sort.owners, np.uint32)[slots] = owners.take(_numbers(given.owners))
        np.frombuffer(sort.columns.traits, np.uint8)[slots[are_new]] = PRESENT
        sort.details.put_all(array("i", given.slots), given.details)
        if of == "service":
            self.columns.set_serving_hosts(given.slots, given.counts)
        else:
            sort.columns.reaches.put_joined(given.slots, given.counts, given.services, 4)
        for slot, rack in zip(slots.data, given.racks, strict=False):
            self._racks.put(slot, rack)
        followed.slots[of].frombytes(given.slots)
        self._add_names(of, new_names, new_slots)

    def _number_of_owner(self, group: str) -> int:
        if (number := self._owner_numbers.get(group)) is None:
            number = self._owner_numbers[group] = len(self._owner_names)
            self._owner_names.append(group)
        return number

    def _follow_targets(self, of: Target, targets: list[tuple[int, TargetSummary]]) -> None:
        """Each comes after its slot. A target in a free slot is new."""
        sort, followed, slots = self._sorts[of], self.followed, array("i", [slot for slot, _ in targets])
        self._make_room(of, max(slots))
        owners, traits, new_names, new_slots = sort.owners, sort.columns.traits, [], array("i")
        for slot, target in targets:
            owner = self._number_of_owner(target.owner)
            if not traits[slot]:
                new_names.append(target.name)
                new_slots.append(slot)
            elif owners[slot] != owner or (of == "host" and self._racks.set_of(slot) != target.rack):
                self._note_relabelled(of, target.name, slot)  # A service's owner is its label `group`.
            if target.traits or target.name in sort.traits:
                sort.set_traits(target.name, target.traits)
            owners[slot], traits[slot] = owner, _trait_bits(target.traits) if target.traits else PRESENT
            if of == "host":
                self._racks.put(slot, target.rack)
            elif of == "service":
                self.columns.serving_hosts[slot] = target.serving_hosts
                if target.pool or slot in self._stand_in_pools:
                    self._set_stand_in_pool(slot, target.pool)
        if of != "service":
            sort.columns.reaches.put_all(slots, [target.services for _, target in targets])
        followed.slots[of] += slots
        self._add_names(of, new_names, new_slots)

    def _add_names(self, of: Target, names: list[str], slots: "array[int]") -> None:
        if not names:
            return
        sort, followed = self._sorts[of], self.followed
        sort.columns.names.put_all(slots, list(map(str.encode, names)))
        sort.slots.add_all(slots)
        followed.relabelled_slots[of].update(slots)
        deque(map(followed.relabelled.setdefault, zip(repeat(of), names), repeat(None)), maxlen=0)

    def _follow_details(self, of: Target, details: dict[int, bytes]) -> None:
        stored = self._sorts[of].details
        for slot in sorted(details.keys() - self.followed.relabelled_slots[of]):
            if stored[slot] != details[slot]:
                self._note_relabelled(of, self.name_at(of, slot), slot)
        stored.put_all(array("i", details), list(details.values()))

    def _make_room(self, of: Target, last_slot: int) -> None:
        if last_slot < len((sort := self._sorts[of]).owners):
            return
        count = last_slot + SPARE_SLOTS - len(sort.owners)
        self.columns.add_slots(of, count)
        sort.slots.lengthen(len(sort.owners) + count)
        sort.details.add_slots(count)
        sort.owners.extend(array("I", [0]) * count)
        if of == "host":
            self._racks.add_slots(count)

    def _remove(self, of: Target, name: str) -> None:
        sort = self._sorts[of]
        if (slot := sort.slots.get(name)) is None:
            return
        self._note_relabelled(of, name, slot)
        sort.set_traits(name, ())
        if of == "service":
            self._set_stand_in_pool(slot, "")
        else:
            sort.columns.reaches[slot] = b""
        if of == "host":
            self.followed.left_hosts[name] = slot
            self._racks.put(slot, "")
        sort.slots.remove(name)
        sort.columns.traits[slot], sort.details[slot] = 0, b""

    def _note_relabelled(self, of: Target, name: str, slot: int) -> None:
        """Call this before the change is made."""
        self.followed.relabelled.setdefault((of, name), self._described(of, slot))
        self.followed.relabelled_slots[of].add(slot)

    def _set_stand_in_pool(self, slot: int, pool: str) -> None:
        """Moves a service into a ring of those that stand in for each other, or out of one."""
        if pool == (former := self._stand_in_pools.get(slot, "")):
            return
        if former:
            del self._stand_in_pools[slot], self._first_stand_in[former]
            if (other := self.columns.leave_ring(slot)) != slot:
                self._first_stand_in[former] = other
        if pool:
            self._stand_in_pools[slot] = pool
            self.columns.join_ring(slot, self._first_stand_in.setdefault(pool, slot))

    # Questions

    def having(self, of: Target, trait: Trait) -> set[str]:
        return self._sorts[of].having[trait]

    def slot_of(self, of: Target, target: str) -> int | None:
        return self._sorts[of].slots.get(target)

    def name_at(self, of: Target, slot: int) -> str:
        return self._sorts[of].columns.names[slot].decode()

    def names_at(self, of: Target, slots: bytes) -> list[str]:
        """`slots` is a column of 32-bit numbers."""
        names = self._sorts[of].columns.names
        return [names[slot].decode() for slot in array("i", slots)]

    def owner(self, of: Target, target: str) -> str:
        sort = self._sorts[of]
        return self._owner_names[sort.owners[sort.slots[target]]]

    def details(self, of: Target, target: str) -> Details:
        sort = self._sorts[of]
        slot = sort.slots.get(target)
        return (
            _decode_details(encoded) if slot is not None and (encoded := sort.details[slot]) else NO_DETAILS
        )

    def _described(self, of: Target, slot: int) -> Described:
        sort, rack = self._sorts[of], self._racks.set_of(slot) if of == "host" else ""
        return Described(sort.details[slot], rack, self._owner_names[sort.owners[slot]])

    def labels_of(self, of: Target, target: str) -> dict[str, str]:
        """Returns the same as `Topology.labels_of`."""
        slot = self.slot_of(of, target)
        return {"id": target} if slot is None else self._described(of, slot).labels(target)

    def rack_size(self, rack: str) -> int:
        return self._racks.size_of(rack)

    def label(self, of: Target, target: str, label: str) -> str:
        """Returns the value of one of `labels_of`, or nothing if the target lacks it or has left."""
        slot = self.slot_of(of, target) if label else None
        return "" if slot is None else self.label_at(of, slot, label)

    def labels_at(self, of: Target, slots: Sequence[int], label: str) -> list[str]:
        """Returns `label_at` for each slot."""
        sort = self._sorts[of]
        if of == "host" and label == "rack":
            return self._racks.sets_of(slots)
        if (
            len(slots) > _SEARCHED_AT_ONCE_MIN
            and label not in _IMPLIED_LABELS
            and not sort.details.mention(label)
        ):
            return [""] * len(slots)
        return [self.label_at(of, slot, label) for slot in slots]

    def label_at(self, of: Target, slot: int, label: str) -> str:
        sort = self._sorts[of]
        if of == "host" and label == "rack":
            return self._racks.set_of(slot)
        if not sort.columns.traits[slot]:
            return ""
        if label not in _IMPLIED_LABELS and label.encode() not in sort.details[slot]:
            return ""  # This spares most targets the decoding.
        return self._described(of, slot).labels(self.name_at(of, slot)).get(label, "")

    def touches(self, culprit: Culprit, service: str) -> bool:
        """Whether the service is the culprit, depends on it, or runs there."""
        if culprit.kind == "fleet":
            return self.details("service", service).labels.get(SITE, "") == culprit.name
        if culprit.kind != "dependency":
            return self._runs_at(culprit, service)
        reached = {service}
        for _ in range(DEPENDENCY_DEPTH_MAX):
            reached = reached.union(*[self.details("service", name).depends_on for name in reached])
        return culprit.name in reached

    def _runs_at(self, culprit: Culprit, service: str) -> bool:
        if (slot := self.slot_of("service", service)) is None:
            return False
        if culprit.kind == "host":
            hosts: Iterable[int] = [] if (host := self.slot_of("host", culprit.name)) is None else [host]
        else:
            hosts = self._racks.members_of(culprit.name)
        reaches, entries = self.columns.sorts["host"].reaches, {2 * slot, 2 * slot + 1}
        return not all(entries.isdisjoint(array("i", reaches[host])) for host in hosts)


def _numbers(column: bytes) -> NDArray[np.intc]:
    return np.frombuffer(column, np.intc)


@cache
def _trait_bits(traits: tuple[Trait, ...]) -> int:
    return PRESENT + sum(_TRAIT_BITS.get(trait, 0) for trait in traits)


class InventorySummary(Needs):
    """A policy and a fleet. A new policy makes a new inventory summary, which takes over the old one's
    fleet."""

    def __init__(self, policy: Policy, fleet: FleetSummary) -> None:
        super().__init__(policy, fleet.targets)
        self.fleet, self.kinds_on = fleet, self._kinds_on

    def check_kind(self, kind: str) -> None:
        if kind not in self.policy.actions:
            raise InvalidInput(f"{kind!r} is not one of {', '.join(self.policy.actions)}")

    def owner(self, need: Need) -> str:
        """The group whose replicas reason about a need."""
        return self.fleet.owner(self.policy.actions[need.kind].target, need.target)


NO_DETAILS = Details()
_decode_details = msgspec.msgpack.Decoder(Details).decode
