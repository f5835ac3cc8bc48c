"""Gives subjects their slots in the catalog, and takes them back.

    blank ──▶ live ◀──▶ retired ──a new epoch──▶ blank

A retired slot keeps its name, so that late events are still named and a subject that returns gets it back.
"""

from array import array
from bisect import insort
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from operator import neg
from typing import get_args

import msgspec
import numpy as np

from galewatch.native.arenas import lengthened_in_place
from galewatch.native.map import InstanceMap
from galewatch.native.snapshots import UndoLog
from galewatch.policy.catalog import BLANK, SUBJECTS, Catalog, Name, Naming, Numbers
from galewatch.policy.inventory import Inventory, Patch, Service
from galewatch.policy.schema import Subject, Target

SPARE_MIN: dict[Subject, int] = {"host": 256, "tenant": 256, "service": 256, "instance": 1024}
"""The least that a table grows by. It keeps a small fleet's epochs from being only a few changes long."""
GROWTH = 0.25
_TARGETS: tuple[Subject, ...] = get_args(Target)
FREED_SHARE = 0.75
"""An epoch frees only the older retired slots, since a gateway that lags may still be using the newer."""


class Numbering(msgspec.Struct, frozen=True, omit_defaults=True):
    """All the choices that one patch made about slots. Whoever repeats them can read the same frames."""

    freed: dict[Subject, list[int]] = {}
    added: dict[Subject, int] = {}
    named: tuple[Naming, ...] = ()
    """A catalog's first patch has none. In every release its subjects get slots from 0 up, in its order."""
    groups: tuple[str, ...] = ()
    """Those that a streamed founding begins with, since hosts and tenants are shared out among them."""
    is_founding: bool = False
    """The patch is a piece of the first inventory. Its subjects get the next slots, and none is `named`."""


NO_CHOICES, FOUNDING = Numbering(), Numbering(is_founding=True)


def room_for(inventory: Inventory) -> Numbering:
    """Returns what a streamed founding begins with. The spare slots save the first patch a pause."""
    whole = Patch(inventory.hosts, inventory.tenants, inventory.services)
    counts: dict[Subject, int] = {of: len(items) for of, items in whole.items().items()}
    counts["instance"] = whole.instance_count()
    added = {of: count + max(SPARE_MIN[of], int(GROWTH * count)) for of, count in counts.items()}
    return Numbering(
        added=added, groups=tuple(dict.fromkeys(service.group for service in inventory.services))
    )


def by_subject(slots: Iterable[tuple[Subject, int]]) -> dict[Subject, list[int]]:
    found = defaultdict[Subject, list[int]](list)
    for of, slot in slots:
        found[of].append(slot)
    return dict(found)


def _stack(slots: Numbers) -> "array[int]":
    """The lowest slot is on top, which is at the end."""
    return array("q", np.sort(slots)[::-1].tobytes())


def _retirements(retired_at: Mapping[Subject, Numbers]) -> tuple[dict[Subject, Numbers], Numbers]:
    """Takes each sort's numbers of retirements by slot. Returns its retired slots, and all their numbers."""
    slots = {of: np.flatnonzero(retired_at[of]) for of in SUBJECTS}
    return slots, np.concatenate([retired_at[of].take(some) for of, some in slots.items()])


def stored_retirements(retired_at: Mapping[Subject, Numbers]) -> bytes:
    """Returns 32 bits for each retired slot, the oldest first: four times the slot, and its sort's place in
    `SUBJECTS`."""
    slots, numbers = _retirements(retired_at)
    coded = np.concatenate([4 * slots[of] + sort for sort, of in enumerate(SUBJECTS)])
    return coded.take(numbers.argsort()).astype("<i4").tobytes()


class SlotAllocator:
    """Instances are many, so `instances` keeps theirs in C. An instance retires before its service and its
    host do, so it is also freed before them."""

    def __init__(self, catalog: Catalog, retired: bytes | Sequence[tuple[Subject, int]]) -> None:
        """`retired` is from `stored_retirements`. Earlier releases stored pairs, in the same order."""
        self.catalog, self.instances = catalog, InstanceMap()
        self.undo_logs = {of: UndoLog() for of in _TARGETS}
        self.undo_logs["instance"] = self.instances.undo_log
        self.dictated: dict[tuple[Subject, Name], int] = {}
        self._blank = {of: _stack(np.flatnonzero(~catalog.is_named(of))) for of in _TARGETS}
        owners = catalog.instances
        self.instances.index(owners["service"], owners["host"], catalog.instance_ids, len(catalog.services))
        self.retired_at = {of: np.zeros(0, np.int64) for of in SUBJECTS}
        """By slot: the number of its retirement, or 0 if it is not retired."""
        self._lengthen_retirements()
        self._retired: dict[Subject, dict[str, int]] = {}
        """The slot of each retired target, by its name."""
        if isinstance(retired, bytes):
            coded = np.frombuffer(retired, "<i4").astype(np.int64)
        else:
            coded = np.array([4 * slot + SUBJECTS.index(of) for of, slot in retired], np.int64)
        first = self.instances.count_retirements(len(coded))
        for sort, of in enumerate(SUBJECTS):
            slots = coded.take(places := np.flatnonzero(coded & 3 == sort)) >> 2
            self.retired_at[of][slots] = first + places
            if of != "instance":
                self._retired[of] = dict(zip(catalog.names(of).take(slots), slots.data, strict=True))

    def _lengthen_retirements(self) -> None:
        for of in _TARGETS:
            self.retired_at[of] = lengthened_in_place(self.retired_at[of], self.catalog.subjects(of))
        self.retired_at["instance"] = self.instances.retired_at

    def all_retired_instances(self) -> Numbers:
        """The oldest first."""
        slots = np.flatnonzero(retired_at := self.instances.retired_at)
        return slots.take(retired_at.take(slots).argsort())

    def dictate(self, named: Iterable[Naming]) -> None:
        """These names will get these blank slots."""
        self.dictated = {(of, name): slot for of, slot, name in named}

    def namings_for(
        self, patch: Patch, live: Mapping[Target, Mapping[str, int]], slots: list[int]
    ) -> list[Naming]:
        """Says which names a patch gave these blank slots elsewhere. They are in the order in which it lists
        its tenants, its hosts, each service with its instances, and its updates' instances."""
        unused, named = iter(slots), dict[tuple[Subject, Name], int]()

        def slot_of(of: Target, name: str) -> int:
            slot = live[of].get(name, self._retired[of].get(name, named.get((of, name))))
            return named.setdefault((of, name), next(unused)) if slot is None else slot

        for tenant in patch.tenants:
            slot_of("tenant", tenant.id)
        for host in patch.hosts:
            slot_of("host", host.id)
        placed = [(service.id, _places(service)) for service in patch.services]
        placed += [
            (update.service, [(pod.host, pod.id) for pod in update.instances]) for update in patch.updates
        ]
        for service_name, places in placed:
            service = slot_of("service", service_name)
            for name in ((service, slot_of("host", host), id_) for host, id_ in places):
                if self.instances.find(*name) is None:
                    named["instance", name] = next(unused)
        return [Naming(of, slot, name) for (of, name), slot in named.items()]

    def take(self, of: Target, name: str, named: list[Naming]) -> int:
        """Returns the retired slot that has this name, or else names a blank one and adds it to `named`."""
        if (slot := self._retired[of].pop(name, BLANK)) != BLANK:
            self.undo_logs[of].keep(slot)
            self.retired_at[of][slot] = 0
            return slot
        blank = self._blank[of]
        if self.dictated and (slot := self.dictated.pop((of, name), blank[-1])) != blank[-1]:
            blank.remove(slot)
        else:
            slot = blank.pop()
        self.undo_logs[of].keep(slot)
        named.append(naming := Naming(of, slot, name))
        self.catalog.assign(naming)
        return slot

    def take_next(self, of: Target, names: list[str]) -> range:
        """While no slot has ever been retired, this takes the lowest blank ones."""
        blank, first = self._blank[of], self.catalog.subjects(of) - len(self._blank[of])
        del blank[len(blank) - len(names) :]
        self.catalog.assign_next(of, first, names)
        return range(first, first + len(names))

    def take_next_instances(self, services: Numbers, hosts: Numbers, ids: list[str]) -> range:
        """The same, for instances."""
        first = self.catalog.subjects("instance") - self.instances.blank_count
        self.instances.name_all(services, hosts, ids)
        self.catalog.assign_next("instance", first, ids)
        return range(first, first + len(ids))

    def retire(self, of: Target, slot: int) -> None:
        self._retired[of][self.catalog.names(of)[slot]] = slot
        self.retired_at[of][slot] = self.instances.count_retirements(1)

    def add_retired_instance(self, name: tuple[int, int, str], named: list[Naming]) -> int:
        """Makes an instance that is not live the newest of the retired, and returns its slot."""
        if (slot := self.instances.find(*name)) is None:
            named.append(naming := Naming("instance", slot := self.instances.name(*name), name))
            self.catalog.assign(naming)
        self.instances.retired_at[slot] = self.instances.count_retirements(1)
        return slot

    def release(self, freed: Mapping[Subject, Numbers]) -> None:
        """Makes retired slots blank."""
        for of, slots in freed.items():
            if of == "instance":
                self.instances.release(slots)
            else:
                if not self.retired_at[of].take(slots).all():
                    raise KeyError(f"a {of} that is to be freed is not retired")
                for name in self.catalog.names(of).take(slots):
                    del self._retired[of][name]
                self.retired_at[of][slots] = 0
                self._put_back(of, slots)
            self.catalog.blank(of, slots)

    def _put_back(self, of: Subject, slots: Numbers) -> None:
        """A slice frees a slot whenever a service returns to another, so one must not cost a sort of all."""
        if len(slots) == 1:
            insort(self._blank[of], slots.item(), key=neg)
        else:
            self._blank[of] = _stack(np.concatenate([np.array(self._blank[of], np.int64), slots]))

    def _blank_count(self, of: Subject) -> int:
        return self.instances.blank_count if of == "instance" else len(self._blank[of])

    def has_room_for(self, patch: Patch) -> bool:
        """Whether there would be enough blank slots even if all that it names were new."""
        blank = self._blank
        return (
            patch.instance_count() <= self.instances.blank_count
            and len(patch.services) <= len(blank["service"])
            and len(patch.hosts) <= len(blank["host"])
            and len(patch.tenants) <= len(blank["tenant"])
        )

    def has_blank(self, services: int, instances: int) -> bool:
        return instances <= self.instances.blank_count and services <= len(self._blank["service"])

    def growth_for(self, wanted: dict[Subject, int]) -> dict[Subject, int]:
        """How many slots to add in order to have so many blank ones, if none may be freed."""
        return {
            of: max(lack, self._step(of))
            for of, count in wanted.items()
            if (lack := count - self._blank_count(of)) > 0
        }

    def plan(self, wanted: dict[Subject, int]) -> Numbering:
        """How to have so many blank slots: which to free, and how many to add."""
        short = {of: lack for of, count in wanted.items() if (lack := count - self._blank_count(of)) > 0}
        if not short:
            return NO_CHOICES
        slots, numbers = _retirements(self.retired_at)
        newest_freed = (
            np.partition(numbers, count - 1)[count - 1] if (count := int(FREED_SHARE * len(numbers))) else 0
        )
        slots = {
            of: some.compress(self.retired_at[of].take(some) <= newest_freed) for of, some in slots.items()
        }
        gains = {of: len(slots[of]) for of in short}
        # An epoch costs a stored catalog, so it must free a good part of some table.
        if not (is_worth_it := any(gains[of] >= self._step(of) / 3 for of in short)):
            gains = dict.fromkeys(short, 0)
        more = {of: lack - gains[of] for of, lack in short.items() if lack > gains[of]}
        return Numbering(
            {of: some.tolist() for of, some in slots.items() if len(some) and is_worth_it},
            {
                of: max(count, self._step(of)) if self.catalog.subjects(of) else count
                for of, count in more.items()
            },
        )

    def lacking_for(self, inventory: Inventory) -> dict[Subject, int]:
        """How many slots to add, with none freed, for a first inventory. Those it revives need none."""
        retired, items = self._retired, Patch(inventory.hosts, inventory.tenants, inventory.services).items()

        def slot(of: Subject, name: str) -> int:
            return retired[of].get(name, BLANK)

        wanted: dict[Subject, int] = {
            of: sum(item.id not in retired[of] for item in items[of]) for of in items
        }
        wanted["instance"] = sum(
            service.id not in retired["service"]
            or self.instances.find(slot("service", service.id), slot("host", host), id_) is None
            for service in inventory.services
            for host, id_ in _places(service)
        )
        wanted = {of: wanted[of] for of in SUBJECTS}
        return {of: lack for of, count in wanted.items() if (lack := count - self._blank_count(of)) > 0}

    def growth_max(self, patch: Patch) -> dict[Subject, int]:
        """A bound on the slots that a patch adds, which is far cheaper than planning it."""
        given: dict[Subject, int] = {of: len(items) for of, items in patch.items().items()}
        given["instance"] = patch.instance_count()
        return {of: max(count, self._step(of)) for of, count in given.items() if count}

    def _step(self, of: Subject) -> int:
        return max(SPARE_MIN[of], int(GROWTH * self.catalog.subjects(of)))

    def close_epoch(self, freed: Mapping[Subject, Numbers]) -> None:
        """Frees some retired slots."""
        self.catalog.version += 1
        self.release(freed)
        self.catalog.begin_epoch(freed)

    def follow_growth(self, added: Mapping[Subject, int]) -> None:
        catalog = self.catalog
        for of in self._blank.keys() & added.keys():
            size = catalog.subjects(of)
            self._blank[of] = _stack(np.arange(size - added[of], size)) + self._blank[of]
        owners = catalog.instances
        self.instances.follow_growth(owners["service"], owners["host"], catalog.subjects("service"))
        self._lengthen_retirements()


def _places(service: Service) -> Iterable[tuple[str, str]]:
    """Each instance's host and id."""
    if service.instances is None:
        return ((host, "") for host in service.hosts)
    return ((instance.host, instance.id) for instance in service.instances)
