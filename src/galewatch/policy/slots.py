"""Gives subjects their slots in the catalog, and takes them back.

    blank ──▶ live ◀──▶ retired ──a new epoch──▶ blank

A retired slot keeps its name, so that late events are still named and a subject that returns gets it back.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import islice

import msgspec
import numpy as np

from galewatch.policy.catalog import BLANK, SUBJECTS, Catalog, Name, Naming
from galewatch.policy.inventory import Inventory, Patch, Service
from galewatch.policy.schema import Subject

SPARE_MIN: dict[Subject, int] = {"host": 256, "tenant": 256, "service": 256, "instance": 1024}
"""The least that a table grows by. It keeps a small fleet's epochs from being only a few changes long."""
GROWTH = 0.25
FREED_SHARE = 0.75
"""An epoch frees only the older retired slots, since a gateway that lags may still be using the newer."""


class Numbering(msgspec.Struct, frozen=True, omit_defaults=True):
    """All the choices that one patch made about slots. Whoever repeats them can read the same frames."""

    freed: tuple[tuple[Subject, int], ...] = ()
    added: dict[Subject, int] = {}
    named: tuple[Naming, ...] = ()


def by_subject(slots: Iterable[tuple[Subject, int]]) -> dict[Subject, list[int]]:
    found = defaultdict[Subject, list[int]](list)
    for of, slot in slots:
        found[of].append(slot)
    return dict(found)


class Slots:
    def __init__(self, catalog: Catalog, retired: Iterable[tuple[Subject, int]]) -> None:
        self.catalog = catalog
        self.retired = {(of, self.name_of(of, slot)): slot for of, slot in retired}
        """The oldest first. An instance comes before its service and its host."""
        self._retired_by_service: dict[int, list[int]] | None = None
        """Instances. Only those who hand services over ask for it, so a gate never builds it."""
        self._dictated: dict[tuple[Subject, Name], int] = {}
        self._find_blanks()

    def _find_blanks(self) -> None:
        self._blank = {of: np.flatnonzero(~self.catalog.is_named(of))[::-1].tolist() for of in SUBJECTS}

    def name_of(self, of: Subject, slot: int) -> Name:
        catalog = self.catalog
        if of == "instance":
            return catalog.instance_services[slot], catalog.instance_hosts[slot], catalog.instance_ids[slot]
        return catalog.names(of)[slot]

    def dictate(self, named: Iterable[Naming]) -> None:
        """These names will get these blank slots."""
        self._dictated = {(of, name): slot for of, slot, name in named}

    def take(self, of: Subject, name: Name, named: list[Naming]) -> int:
        slot, blank = self.retired.pop((of, name), None), self._blank[of]
        if slot is None:
            slot = self._dictated.pop((of, name), blank[-1])
            del blank[-1 if slot == blank[-1] else blank.index(slot)]
            named.append(Naming(of, slot, name))
            self.catalog.assign(named[-1])
        elif of == "instance":
            self._unindex([slot])
        return slot

    def retire(self, of: Subject, slot: int) -> None:
        self.retired[of, self.name_of(of, slot)] = slot
        if of == "instance" and self._retired_by_service is not None:
            self._retired_by_service.setdefault(self.catalog.instance_services[slot], []).append(slot)

    def retired_instances(self, service: int) -> list[int]:
        """The oldest first."""
        if self._retired_by_service is None:
            self._retired_by_service, services = {}, self.catalog.instance_services
            for (of, _), slot in self.retired.items():
                if of == "instance":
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
        for of, slots in freed.items():
            for slot in slots:
                del self.retired[of, self.name_of(of, slot)]
            self.catalog.blank(of, slots)
            self._blank[of] = sorted(self._blank[of] + slots, reverse=True)

    def growth_for(self, wanted: dict[Subject, int]) -> dict[Subject, int]:
        """How many slots to add in order to have so many blank ones, if none may be freed."""
        return {
            of: max(lack, self._step(of))
            for of, count in wanted.items()
            if (lack := count - len(self._blank[of])) > 0
        }

    def plan(self, wanted: dict[Subject, int]) -> tuple[list[tuple[Subject, int]], dict[Subject, int]]:
        """How to have so many blank slots: which to free, and how many to add."""
        short = {of: lack for of, count in wanted.items() if (lack := count - len(self._blank[of])) > 0}
        if not short:
            return [], {}
        oldest = islice(self.retired.items(), int(FREED_SHARE * len(self.retired)))
        freed = [(of, slot) for (of, _), slot in oldest]
        gains = {of: sum(of == its for its, _ in freed) for of in short}
        # An epoch costs a stored catalog, so it must free a good part of some table.
        if not any(gains[of] >= self._step(of) / 3 for of in short):
            freed, gains = [], dict.fromkeys(short, 0)
        more = {of: lack - gains[of] for of, lack in short.items() if lack > gains[of]}
        return freed, {
            of: max(count, self._step(of)) if self.catalog.subjects(of) else count
            for of, count in more.items()
        }

    def lacking_for(self, inventory: Inventory) -> dict[Subject, int]:
        """How many slots to add, with none freed, for a first inventory. Those it revives need none."""
        slot, services = self.retired.get, inventory.services
        names: dict[Subject, Iterable[Name]] = {
            "host": (host.id for host in inventory.hosts),
            "tenant": (tenant.id for tenant in inventory.tenants),
            "service": (service.id for service in services),
            "instance": (
                (slot(("service", one.id), BLANK), slot(("host", host), BLANK), id_)
                for one in services
                for host, id_ in _places(one)
            ),
        }
        wanted = {of: sum((of, name) not in self.retired for name in names[of]) for of in SUBJECTS}
        return {of: lack for of, count in wanted.items() if (lack := count - len(self._blank[of])) > 0}

    def growth_max(self, patch: Patch) -> dict[Subject, int]:
        """A bound on the slots that a patch adds, which is far cheaper than planning it."""
        given: dict[Subject, int] = {of: len(items) for of, items in patch.items().items()}
        given["instance"] = patch.instance_count()
        return {of: max(count, self._step(of)) for of, count in given.items() if count}

    def _step(self, of: Subject) -> int:
        return max(SPARE_MIN[of], int(GROWTH * self.catalog.subjects(of)))

    def close_epoch(self, freed: list[tuple[Subject, int]]) -> bytes:
        """Frees some retired slots. Returns the epoch's last catalog, as JSON."""
        closed = msgspec.json.encode(msgspec.structs.asdict(self.catalog) | {"freed": {}})
        self.catalog.version += 1
        self.release(blanked := by_subject(freed))
        self.catalog.begin_epoch(blanked)
        return closed

    def follow_growth(self) -> None:
        self._find_blanks()


def _places(service: Service) -> Iterable[tuple[str, str]]:
    """Each instance's host and id."""
    if service.instances is None:
        return ((host, "") for host in service.hosts)
    return ((instance.host, instance.id) for instance in service.instances)
