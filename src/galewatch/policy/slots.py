"""Gives subjects their slots in the catalog, and takes them back.

    blank ──▶ live ◀──▶ retired ──a new epoch──▶ blank

A retired slot keeps its name, so that late events are still named and a subject that returns gets it back.
"""

from array import array
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping
from itertools import islice

import msgspec
import numpy as np

from galewatch.policy.catalog import BLANK, SUBJECTS, Catalog, Name, Naming, Numbers
from galewatch.policy.inventory import Inventory, Patch, Service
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


NO_CHOICES = Numbering()


def by_subject(slots: Iterable[tuple[Subject, int]]) -> dict[Subject, list[int]]:
    found = defaultdict[Subject, list[int]](list)
    for of, slot in slots:
        found[of].append(slot)
    return dict(found)


_CODES = {of: code for code, of in enumerate(SUBJECTS)}
_INSTANCE = _CODES["instance"]


def _key(of: Subject, name: Name) -> Hashable:
    return name if of == "instance" else (of, name)


def _numbers(places: Iterable[int]) -> tuple[Numbers, Numbers]:
    """The slots, and the codes of their sorts."""
    return np.divmod(np.fromiter(places, np.int64), len(SUBJECTS))


def _pairs(slots: Numbers, codes: Numbers) -> Iterator[tuple[Subject, int]]:
    return zip(np.array(SUBJECTS, object).take(codes).tolist(), slots.tolist(), strict=True)


def _stack(slots: Numbers) -> "array[int]":
    """With the lowest on top, which is at the end."""
    return array("q", np.sort(slots)[::-1].tobytes())


class Slots:
    def __init__(self, catalog: Catalog, retired: Iterable[tuple[Subject, int]]) -> None:
        self.catalog = catalog
        self._retired: dict[Hashable, int] = {}
        """By name, a slot and its sort in one number. The oldest come first, and an instance comes before its
        service and its host."""
        self._retired_by_service: dict[int, list[int]] | None = None
        """Instances. Only those who hand services over ask for it, so a gate never builds it."""
        self._dictated: dict[tuple[Subject, Name], int] = {}
        self._blank = {of: _stack(np.flatnonzero(~catalog.is_named(of))) for of in SUBJECTS}
        for of, slot in retired:
            self.retire(of, slot)

    def retired(self) -> list[tuple[Subject, int]]:
        """The oldest first."""
        return list(self.retired_later()[1])

    def retired_later(self) -> tuple[int, Iterator[tuple[Subject, int]]]:
        """How many there are now. The pairs are made only as they are read."""
        return len(self._retired), _pairs(*_numbers(self._retired.values()))

    def all_retired_instances(self) -> Numbers:
        """The oldest first."""
        slots, codes = _numbers(self._retired.values())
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
        if (place := self._retired.pop(_key(of, name), None)) is not None:
            slot = place // len(SUBJECTS)
            if of == "instance":
                self._unindex([slot])
            return slot
        blank = self._blank[of]
        slot = self._dictated.pop((of, name), blank[-1]) if self._dictated else blank[-1]
        del blank[-1 if slot == blank[-1] else blank.index(slot)]
        named.append(naming := Naming(of, slot, name))
        self.catalog.assign(naming)
        return slot

    def retire(self, of: Subject, slot: int) -> None:
        self._retired[_key(of, self.name_of(of, slot))] = slot * len(SUBJECTS) + _CODES[of]
        if of == "instance" and self._retired_by_service is not None:
            self._retired_by_service.setdefault(self.catalog.instance_services[slot], []).append(slot)

    def retired_instances(self, service: int) -> list[int]:
        """The oldest first."""
        if self._retired_by_service is None:
            self._retired_by_service, services = {}, self.catalog.instance_services
            for slot in self.all_retired_instances().tolist():
                self._retired_by_service.setdefault(services[slot], []).append(slot)
        return list(self._retired_by_service.get(service, ()))

    def _unindex(self, instances: list[int]) -> None:
        """They cease to be retired."""
        if index := self._retired_by_service:
            for slot in instances:
                (its := index[service := self.catalog.instance_services[slot]]).remove(slot)
                if not its:
                    del index[service]

    def release(self, freed: Mapping[Subject, list[int]]) -> None:
        """Makes retired slots blank."""
        self._unindex(freed.get("instance", []))
        count = sum(map(len, freed.values()))
        oldest, codes = _numbers(islice(self._retired.values(), count))
        if 2 * count > len(self._retired) and all(
            np.array_equal(oldest[codes == _CODES[of]], slots) for of, slots in freed.items()
        ):  # This is how an epoch frees them, and it takes no look-up of any name.
            self._retired = dict(islice(self._retired.items(), count, None))
        else:
            for of, slots in freed.items():
                for slot in slots:
                    del self._retired[_key(of, self.name_of(of, slot))]
        for of, slots in freed.items():
            self.catalog.blank(of, ordered := np.sort(np.array(slots, np.int64)))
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
        slots, codes = _numbers(islice(self._retired.values(), int(FREED_SHARE * len(self._retired))))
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
            return self._retired.get(_key(of, name), BLANK) // len(SUBJECTS)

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
        wanted = {of: sum(_key(of, name) not in self._retired for name in names[of]) for of in SUBJECTS}
        return {of: lack for of, count in wanted.items() if (lack := count - len(self._blank[of])) > 0}

    def growth_max(self, patch: Patch) -> dict[Subject, int]:
        """A bound on the slots that a patch adds, which is far cheaper than planning it."""
        given: dict[Subject, int] = {of: len(items) for of, items in patch.items().items()}
        given["instance"] = patch.instance_count()
        return {of: max(count, self._step(of)) for of, count in given.items() if count}

    def _step(self, of: Subject) -> int:
        return max(SPARE_MIN[of], int(GROWTH * self.catalog.subjects(of)))

    def close_epoch(self, freed: Mapping[Subject, list[int]]) -> bytes:
        """Frees some retired slots. Returns the epoch's last catalog, as JSON."""
        closed = msgspec.json.encode(msgspec.structs.asdict(self.catalog) | {"freed": {}})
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
