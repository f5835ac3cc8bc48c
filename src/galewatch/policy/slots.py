"""Gives subjects their slots in the catalog, and takes them back.

    blank ──▶ live ◀──▶ retired ──a new epoch──▶ blank

A retired slot keeps its name, so that late events are still named and a subject that returns gets it back.
"""

from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec
import numpy as np

from galewatch.native.adjacency import Adjacency
from galewatch.policy.catalog import BLANK, SUBJECTS, Catalog, Name, Naming, Numbers
from galewatch.policy.inventory import Inventory, Patch, Service
from galewatch.policy.retired import NONE, RetiredQueue
from galewatch.policy.schema import Subject

SPARE_MIN: dict[Subject, int] = {"host": 256, "tenant": 256, "service": 256, "instance": 1024}
"""The least that a table grows by. It keeps a small fleet's epochs from being only a few changes long."""
GROWTH = 0.25
FREED_SHARE = 0.75
"""An epoch frees only the older retired slots, since a gateway that lags may still be using the newer."""


class Numbering(msgspec.Struct, frozen=True, omit_defaults=True):
    """All the choices that one patch made about slots. Whoever repeats them can read the same frames."""

    freed: dict[Subject, list[int]] = {}
    added: dict[Subject, int] = {}
    named: tuple[Naming, ...] = ()
    """A catalog's first patch has none. In every release its subjects get slots from 0 up, in its order."""


NO_CHOICES = Numbering()


def by_subject(slots: Iterable[tuple[Subject, int]]) -> dict[Subject, list[int]]:
    found = defaultdict[Subject, list[int]](list)
    for of, slot in slots:
        found[of].append(slot)
    return dict(found)


_CODES = {of: code for code, of in enumerate(SUBJECTS)}
_INSTANCE = _CODES["instance"]
_CODE_BITS, _CODE_MASK = 2, 3


def _split(numbers: Numbers) -> tuple[Numbers, Numbers]:
    """The slots, and the codes of their sorts."""
    return numbers >> _CODE_BITS, numbers & _CODE_MASK


def _pairs(slots: Numbers, codes: Numbers) -> Iterator[tuple[Subject, int]]:
    return zip(map(SUBJECTS.__getitem__, codes.data), slots.data, strict=True)


def _stack(slots: Numbers) -> "array[int]":
    """With the lowest on top, which is at the end."""
    return array("q", np.sort(slots)[::-1].tobytes())


class SlotAllocator:
    def __init__(self, catalog: Catalog, retired: Sequence[tuple[Subject, int]]) -> None:
        self.catalog = catalog
        self._dictated: dict[tuple[Subject, Name], int] = {}
        self._blank = {of: _stack(np.flatnonzero(~catalog.is_named(of))) for of in SUBJECTS}
        self._queue_up(
            np.array([slot << _CODE_BITS | _CODES[of] for of, slot in retired], np.int64),
            np.array([hash(self.name_of(of, slot)) for of, slot in retired], np.int64),
        )

    def _queue_up(self, numbers: Numbers, hashes: Numbers) -> None:
        self._retired = RetiredQueue(numbers, hashes)
        """Each is a slot and its sort in one number, under the hash of its name. An instance comes before its
        service and its host."""
        self._places_by_service: Adjacency | None = None
        """Where instances are in the queue, but for those after `_indexed`. Only those who hand services over
        ask for it, so a gate never builds it."""
        self._indexed = 0

    def retired(self) -> list[tuple[Subject, int]]:
        """The oldest first."""
        return list(self.retired_later()[1])

    def retired_later(self) -> tuple[int, Iterator[tuple[Subject, int]]]:
        """How many there are now. The pairs are made only as they are read."""
        numbers, _ = self._retired.kept()
        return len(numbers), _pairs(*_split(numbers))

    def all_retired_instances(self) -> Numbers:
        """The oldest first."""
        slots, codes = _split(self._retired.kept()[0])
        return slots.compress(codes == _INSTANCE)

    def name_of(self, of: Subject, slot: int) -> Name:
        catalog = self.catalog
        if of == "instance":
            return catalog.instance_services[slot], catalog.instance_hosts[slot], catalog.instance_ids[slot]
        return catalog.names(of)[slot]

    def dictate(self, named: Iterable[Naming]) -> None:
        """These names will get these blank slots."""
        self._dictated = {(of, name): slot for of, slot, name in named}

    def take(self, of: Subject, name: Name, named: list[Naming]) -> int:
        if (place := self._place_of(of, name)) != NONE:
            slot = self._retired.numbers[place] >> _CODE_BITS
            self._retired.remove(place)
            return slot
        blank = self._blank[of]
        if self._dictated and (slot := self._dictated.pop((of, name), blank[-1])) != blank[-1]:
            blank.remove(slot)
        else:
            slot = blank.pop()
        named.append(naming := Naming(of, slot, name))
        self.catalog.assign(naming)
        return slot

    def take_first(self, of: Subject, names: list[str]) -> None:
        """While all slots are blank: takes them from 0 up."""
        blank = self._blank[of]
        del blank[len(blank) - len(names) :]
        self.catalog.assign_first(of, names)

    def retire(self, of: Subject, slot: int) -> None:
        if self._retired.append(slot << _CODE_BITS | _CODES[of], hash(self.name_of(of, slot))):
            self._queue_up(*self._retired.kept())

    def _place_of(self, of: Subject, name: Name) -> int:
        """In the queue of the retired, or `NONE`."""
        place = self._retired.find(hashed := hash(name))
        while place != NONE:
            number = self._retired.numbers[place]
            if number & _CODE_MASK == _CODES[of] and self.name_of(of, number >> _CODE_BITS) == name:
                break
            place = self._retired.find(hashed, place)
        return place

    def retired_instances(self, service: int) -> list[int]:
        """The oldest first."""
        numbers, index, size = self._retired.numbers, self._places_by_service, len(self.catalog.services)
        if index:
            index.lengthen(size)
        if index is None or self._indexed < len(numbers):
            slots, codes = _split(np.array(numbers[self._indexed :], np.int64))
            places = np.flatnonzero((codes == _INSTANCE) & (slots != NONE))
            services = self.catalog.instances["service"].take(slots.take(places))
            if index:
                index.toggle(list(zip(services.tolist(), (places + self._indexed).tolist(), strict=True)))
            else:
                index = self._places_by_service = Adjacency(places, services, size)
            self._indexed = len(numbers)
        return [numbers[place] >> _CODE_BITS for place in index.list_of(service) if numbers[place] != NONE]

    def release(self, freed: Mapping[Subject, Numbers]) -> None:
        """Makes retired slots blank."""
        count, are_oldest = sum(map(len, freed.values())), False
        if 8 * count > len(self._retired.numbers):
            oldest, codes = _split(self._retired.kept()[0][:count])
            are_oldest = all(np.array_equal(oldest[codes == _CODES[of]], its) for of, its in freed.items())
        if are_oldest:  # This is how an epoch frees them, and it takes no look-up of any name.
            self._queue_up(*self._retired.kept(count))
        else:
            for of, slots in freed.items():
                for slot in slots.tolist():
                    if (place := self._place_of(of, self.name_of(of, slot))) == NONE:
                        raise KeyError(f"the {of} in slot {slot} is not retired")
                    self._retired.remove(place)
        for of, slots in freed.items():
            self.catalog.blank(of, ordered := np.sort(slots))
            self._blank[of] = _stack(np.concatenate([np.array(self._blank[of], np.int64), ordered]))

    def has_room_for(self, patch: Patch) -> bool:
        """Whether there would be enough blank slots even if all that it names were new."""
        blank = self._blank
        return (
            patch.instance_count() <= len(blank["instance"])
            and len(patch.services) <= len(blank["service"])
            and len(patch.hosts) <= len(blank["host"])
            and len(patch.tenants) <= len(blank["tenant"])
        )

    def has_blank(self, services: int, instances: int) -> bool:
        return instances <= len(self._blank["instance"]) and services <= len(self._blank["service"])

    def growth_for(self, wanted: dict[Subject, int]) -> dict[Subject, int]:
        """How many slots to add in order to have so many blank ones, if none may be freed."""
        return {
            of: max(lack, self._step(of))
            for of, count in wanted.items()
            if (lack := count - len(self._blank[of])) > 0
        }

    def plan(self, wanted: dict[Subject, int]) -> Numbering:
        """How to have so many blank slots: which to free, and how many to add."""
        short = {of: lack for of, count in wanted.items() if (lack := count - len(self._blank[of])) > 0}
        if not short:
            return NO_CHOICES
        retired, _ = self._retired.kept()
        slots, codes = _split(retired[: int(FREED_SHARE * len(retired))])
        gains = {of: int((codes == _CODES[of]).sum()) for of in short}
        # An epoch costs a stored catalog, so it must free a good part of some table.
        if not (is_worth_it := any(gains[of] >= self._step(of) / 3 for of in short)):
            gains = dict.fromkeys(short, 0)
        more = {of: lack - gains[of] for of, lack in short.items() if lack > gains[of]}
        freed = {of: slots[codes == code].tolist() for of, code in _CODES.items() if is_worth_it}
        return Numbering(
            {of: its for of, its in freed.items() if its},
            {
                of: max(count, self._step(of)) if self.catalog.subjects(of) else count
                for of, count in more.items()
            },
        )

    def lacking_for(self, inventory: Inventory) -> dict[Subject, int]:
        """How many slots to add, with none freed, for a first inventory. Those it revives need none."""
        services = inventory.services

        def slot(of: Subject, name: str) -> int:
            place = self._place_of(of, name)
            return BLANK if place == NONE else self._retired.numbers[place] >> _CODE_BITS

        names: dict[Subject, Iterable[Name]] = {
            "host": (host.id for host in inventory.hosts),
            "tenant": (tenant.id for tenant in inventory.tenants),
            "service": (service.id for service in services),
            "instance": (
                (slot("service", one.id), slot("host", host), id_)
                for one in services
                for host, id_ in _places(one)
            ),
        }
        wanted = {of: sum(self._place_of(of, name) == NONE for name in names[of]) for of in SUBJECTS}
        return {of: lack for of, count in wanted.items() if (lack := count - len(self._blank[of])) > 0}

    def growth_max(self, patch: Patch) -> dict[Subject, int]:
        """A bound on the slots that a patch adds, which is far cheaper than planning it."""
        given: dict[Subject, int] = {of: len(items) for of, items in patch.items().items()}
        given["instance"] = patch.instance_count()
        return {of: max(count, self._step(of)) for of, count in given.items() if count}

    def _step(self, of: Subject) -> int:
        return max(SPARE_MIN[of], int(GROWTH * self.catalog.subjects(of)))

    def close_epoch(self, freed: Mapping[Subject, Numbers]) -> bytes:
        """Frees some retired slots. Returns the epoch's last catalog, as JSON."""
        closed = self.catalog.as_closed()
        self.catalog.version += 1
        self.release(freed)
        self.catalog.begin_epoch(freed)
        return closed

    def follow_growth(self, added: Mapping[Subject, int]) -> None:
        for of, count in added.items():
            size = self.catalog.subjects(of)
            self._blank[of] = _stack(np.arange(size - count, size)) + self._blank[of]


def _places(service: Service) -> Iterable[tuple[str, str]]:
    """Each instance's host and id."""
    if service.instances is None:
        return ((host, "") for host in service.hosts)
    return ((instance.host, instance.id) for instance in service.instances)
