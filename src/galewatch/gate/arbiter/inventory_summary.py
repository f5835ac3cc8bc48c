"""All that the arbiter knows of the fleet: the targets, and the few facts about them that rules ask for.

It knows no series, instance or alias. The dealer makes its changes from the whole `World`. A change gives
the present facts of each target that a patch touched, so the inventory summary never works out what a patch
means.

Nothing here is stored. A gate that starts summarizes its world again.
"""

import sys
from array import array
from collections import Counter
from collections.abc import Collection, Iterable
from functools import cache
from itertools import chain
from typing import get_args

import msgspec

from galewatch.errors import InvalidInput
from galewatch.evidence.causes import Culprit
from galewatch.gate.messages import InstancesMoved, InventorySummaryChange, TargetSummary, Trait, open_piece
from galewatch.native import fleet_columns
from galewatch.native.fleet_columns import NO_STAND_IN, PRESENT, Blobs, FleetColumns, SortColumns
from galewatch.native.reach import NO_REACH, Reach, reach_of, reach_of_service, services_in
from galewatch.policy.schema import Policy, Target
from galewatch.policy.source_labels import SITE
from galewatch.policy.topology import TARGETS
from galewatch.policy.world import Need, Needs

DEPENDENCY_DEPTH_MAX = 3
SPARE_SLOTS = 256
_IMPLIED_LABELS = "id", "tenant", "group"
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


class Followed(msgspec.Struct, gc=False):
    """The targets that the last change touched, for those who keep counts by slot."""

    reshaped: list[tuple[Target, str]] = []
    """Those that joined, left, or have other labels, and so may have another slot or pool."""
    reshaped_slots: "dict[Target, array[int]]" = {}
    other_slots: "dict[Target, array[int]]" = {}
    left_hosts: dict[str, int] = {}
    """Each with the slot that it had."""


class _Sort:
    """The hosts, the tenants or the services. A slot keeps its name until it is used again."""

    def __init__(self, columns: SortColumns) -> None:
        self.slots: dict[str, int] = {}
        self.columns, self.owners, self.details = columns, array("I"), Blobs(lambda: None)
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
        self.unlisted = {of: sort.having["unlisted"] for of, sort in sorts.items()}
        """These widen no budget. The hosts that are unsure are among them."""
        self.unsure = {of: sort.having["unsure"] for of, sort in sorts.items()}
        self.labels_in_doubt = {of: sort.having["labels_in_doubt"] for of, sort in sorts.items()}
        self.unready_hosts = sorts["host"].having["unready"]
        self.tenants_by_label = sorts["tenant"].having["by_label"]
        services = sorts["service"]
        self.unconfirmed, self.redundant = services.having["unconfirmed"], services.having["redundant"]
        self.service_names, self.serving_hosts = _ServiceNames(self), self.columns.serving_hosts
        """By slot."""
        self.rack_of: dict[str, str] = {}
        self.ready_in_rack = Counter[str]()
        self._hosts_in: dict[str, set[str]] = {}
        self._changed_racks: set[str] = set()
        self.pool_of: dict[str, str] = {}
        self._services_in: dict[str, set[str]] = {}
        self._owner_names: list[str] = []
        self._owner_numbers: dict[str, int] = {}
        self.followed = Followed()
        for piece in pieces:
            self.follow(piece)

    def follow(self, change: InventorySummaryChange) -> None:
        self.followed = Followed()
        for piece in chain(map(open_piece, change.packed), [change]):
            for target in piece.targets:
                self._follow_target(target)
            for of, slot, details in piece.details:
                if self._sorts[of].details[slot] != details:
                    self._sorts[of].details[slot] = details
                    self._note_reshaped(of, name := self.name_at(of, slot), slot)
                    if of == "host" and (rack := self.rack_of.get(name)):
                        self._changed_racks.add(rack)

    def expand(self, moved: InstancesMoved) -> InventorySummaryChange:
        """Returns the same news, target by target."""
        targets, start = list[TargetSummary](), 0
        for slot, serving_hosts in zip(
            array("i", moved.services), array("i", moved.serving_hosts), strict=True
        ):
            name, owner, traits = self._heading("service", slot)
            pool = self.pool_of.get(name, "")
            targets.append(TargetSummary("service", name, slot, owner, traits, serving_hosts, pool=pool))
        for slot, count in zip(array("i", moved.hosts), array("i", moved.instance_counts), strict=True):
            name, owner, traits = self._heading("host", slot)
            services, start = moved.placed[start : start + 4 * count], start + 4 * count
            targets.append(TargetSummary("host", name, slot, owner, traits, 0, services, self.rack_of[name]))
        sorts: dict[Target, bytes] = {"host": moved.deserted_hosts, "service": moved.deserted_services}
        deserted = [(of, self.name_at(of, slot)) for of, slots in sorts.items() for slot in array("i", slots)]
        return InventorySummaryChange(targets, position=moved.position, now=moved.now, deserted=deserted)

    def _heading(self, of: Target, slot: int) -> tuple[str, str, tuple[Trait, ...]]:
        sort, name = self._sorts[of], self.name_at(of, slot)
        return name, self._owner_names[sort.owners[slot]], sort.traits.get(name, ())

    def _follow_target(self, target: TargetSummary) -> None:
        of, name, slot = target.of, target.name, target.slot
        sort = self._sorts[of]
        former_slot, has_traits = sort.slots.get(name), target.traits or name in sort.traits
        is_reshaped = slot != former_slot
        if of == "host" and (has_traits or self.rack_of.get(name) != target.rack):
            is_reshaped |= self.rack_of.get(name) != target.rack
            self._place(name, target.rack, slot is not None and "unready" not in target.traits)
        if has_traits:
            sort.set_traits(name, target.traits)
        if slot is None:
            if former_slot is not None:
                self._remove(of, name, former_slot)
            return
        if former_slot is None:
            self._add(of, name, slot)
        if (owner := self._owner_numbers.get(target.owner)) is None:
            owner = self._owner_numbers[target.owner] = len(self._owner_names)
            self._owner_names.append(target.owner)
        is_reshaped |= sort.owners[slot] != owner  # A service's owner is also its label `group`.
        sort.owners[slot], sort.columns.traits[slot] = owner, _trait_bits(target.traits)
        if of == "service":
            self.columns.serving_hosts[slot] = target.serving_hosts
            if target.pool != self.pool_of.get(name, ""):
                self._set_pool(name, target.pool)
        else:
            sort.columns.reaches[slot] = target.services
        if is_reshaped:
            self._note_reshaped(of, name, slot)
        elif of != "service" or has_traits:  # The counts read a service's hosts where they are.
            self.followed.other_slots.setdefault(of, array("i")).append(slot)

    def _add(self, of: Target, name: str, slot: int) -> None:
        sort = self._sorts[of]
        if slot >= len(sort.owners):
            self.columns.add_slots(of, more := slot + SPARE_SLOTS - len(sort.owners))
            sort.details.add_slots(more)
            sort.owners.frombytes(bytes(sort.owners.itemsize * more))
        sort.slots[name], sort.columns.names[slot] = slot, name.encode()

    def _remove(self, of: Target, name: str, slot: int) -> None:
        sort = self._sorts[of]
        if of == "service":
            self._set_pool(name, "")
        else:
            sort.columns.reaches[slot] = b""
        if of == "host":
            self.followed.left_hosts[name] = slot
        del sort.slots[name]
        sort.columns.traits[slot], sort.details[slot] = 0, b""
        self._note_reshaped(of, name, slot)

    def _note_reshaped(self, of: Target, name: str, slot: int) -> None:
        self.followed.reshaped.append((of, name))
        self.followed.reshaped_slots.setdefault(of, array("i")).append(slot)

    def _place(self, host: str, rack: str, is_ready: bool) -> None:
        """A host that is not in the inventory has no rack."""
        old, was_ready = self.rack_of.get(host), host not in self.unready_hosts
        if old == rack and was_ready == is_ready:
            return
        self._changed_racks.update(filter(None, (old, rack)))
        if old:
            del self.rack_of[host]
            self.ready_in_rack[old] -= was_ready
            self._hosts_in[old].remove(host)
            if not self._hosts_in[old]:
                del self._hosts_in[old], self.ready_in_rack[old]
        if rack:
            self.rack_of[host] = rack = sys.intern(rack)
            self.ready_in_rack[rack] += is_ready
            self._hosts_in.setdefault(rack, set()).add(host)

    def _set_pool(self, service: str, pool: str) -> None:
        """Moves a service into the ring of those that stand in for each other, or out of it."""
        slots, ring = self.targets["service"], self.columns.next_stand_in
        slot = before = slots[service]
        if former := self.pool_of.pop(service, ""):
            while ring[before] != slot:
                before = ring[before]
            ring[before] = ring[slot]
            ring[slot] = NO_STAND_IN
            self._services_in[former].remove(service)
            if not self._services_in[former]:
                del self._services_in[former]
        if pool:
            members = self._services_in.setdefault(pool, set())
            before, ring[slot] = slots[next(iter(members), service)], slot
            ring[slot], ring[before] = ring[before], slot
            self.pool_of[service] = pool
            members.add(service)

    def with_pool(self, service: str) -> list[str]:
        """The service, and those that stand in for it."""
        return sorted(self._services_in[self.pool_of[service]]) if service in self.pool_of else [service]

    @property
    def racks(self) -> Collection[str]:
        return self._hosts_in.keys()

    def hosts_in(self, rack: str) -> Collection[str]:
        return self._hosts_in.get(rack, ())

    def take_changed_racks(self) -> set[str]:
        """Returns the racks whose hosts, or their hosts' labels, have changed since the last call."""
        changed, self._changed_racks = self._changed_racks, set()
        return changed

    def slot_of(self, of: Target, target: str) -> int | None:
        return self._sorts[of].slots.get(target)

    def name_at(self, of: Target, slot: int) -> str:
        return self._sorts[of].columns.names[slot].decode()

    def owner(self, of: Target, target: str) -> str:
        sort = self._sorts[of]
        return self._owner_names[sort.owners[sort.slots[target]]]

    def details(self, of: Target, target: str) -> Details:
        sort = self._sorts[of]
        slot = sort.slots.get(target)
        return (
            _decode_details(encoded) if slot is not None and (encoded := sort.details[slot]) else NO_DETAILS
        )

    def label(self, of: Target, target: str, label: str) -> str:
        """Returns the value of one of `labels_of`, or nothing if the target lacks it or has left."""
        if of == "host" and label == "rack":
            return self.rack_of.get(target, "")
        slot = self.slot_of(of, target) if label else None
        return "" if slot is None else self.label_at(of, slot, label)

    def label_at(self, of: Target, slot: int, label: str) -> str:
        sort = self._sorts[of]
        if not sort.columns.traits[slot]:
            return ""
        if of == "host" and label == "rack":
            return self.rack_of[self.name_at(of, slot)]
        if label not in _IMPLIED_LABELS and label.encode() not in sort.details[slot]:
            return ""  # This spares most targets the decoding.
        return self.labels_of(of, self.name_at(of, slot)).get(label, "")

    def labels_of(self, of: Target, target: str) -> dict[str, str]:
        """As `Topology.labels_of`."""
        details = self.details(of, target)
        labels = details.labels | {"id": target}
        if of == "host" and target in self.rack_of:
            labels["rack"] = self.rack_of[target]
        elif details.tenant:
            labels |= {"tenant": details.tenant, "group": self.owner(of, target)}
        return labels

    def reach(self, of: Target, target: str) -> Reach:
        sort = self._sorts[of]
        if (slot := sort.slots.get(target)) is None:
            return NO_REACH
        if of == "service":
            return reach_of_service(slot)
        return reach_of(bytes(sort.columns.reaches[slot]))

    def touches(self, culprit: Culprit, service: str) -> bool:
        """Whether the service is the culprit, depends on it, or runs there."""
        if culprit.kind == "fleet":
            return self.details("service", service).labels.get(SITE, "") == culprit.name
        if culprit.kind != "dependency":
            hosts = [culprit.name] if culprit.kind == "host" else self._hosts_in.get(culprit.name, ())
            slot = self.targets["service"].get(service)
            return any(slot in services_in(self.reach("host", host)) for host in hosts)
        reached = {service}
        for _ in range(DEPENDENCY_DEPTH_MAX):
            reached = reached.union(*[self.details("service", name).depends_on for name in reached])
        return culprit.name in reached


class _ServiceNames:
    def __init__(self, fleet: FleetSummary) -> None:
        self._names = fleet.columns.sorts["service"].names

    def __getitem__(self, slot: int) -> str:
        return self._names[slot].decode()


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
