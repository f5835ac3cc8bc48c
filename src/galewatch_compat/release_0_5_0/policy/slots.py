"""Gives subjects their slots in the catalog, and takes them back.

    blank ──▶ live ◀──▶ retired ──a new epoch──▶ blank

A retired slot keeps its name, so that late events are still named and a subject that returns gets it back.
"""

from collections.abc import Iterable
from itertools import islice

import msgspec
import numpy as np

from galewatch_compat.release_0_5_0.policy.catalog import BLANK, SUBJECTS, Catalog, Naming
from galewatch_compat.release_0_5_0.policy.inventory import Inventory
from galewatch_compat.release_0_5_0.policy.schema import Subject

Name = str | tuple[int, int]

SPARE_MIN: dict[Subject, int] = {"host": 256, "tenant": 256, "service": 256, "instance": 1024}
"""The least that a table grows by. It keeps a small fleet's epochs from being only a few changes long."""
GROWTH = 0.25
FREED_SHARE = 0.75
"""An epoch frees only the older retired slots, since a gateway that lags may still be using the newer."""


class Slots:
    def __init__(self, catalog: Catalog, retired: Iterable[tuple[Subject, int]]) -> None:
        self.catalog = catalog
        self.retired = {(of, self.name_of(of, slot)): slot for of, slot in retired}
        """The oldest first. An instance comes before its service and its host."""
        self._find_blanks()

    def _find_blanks(self) -> None:
        self._blank = {of: np.flatnonzero(~self.catalog.is_named(of))[::-1].tolist() for of in SUBJECTS}

    def name_of(self, of: Subject, slot: int) -> Name:
        catalog = self.catalog
        if of == "instance":
            return catalog.instance_services[slot], catalog.instance_hosts[slot]
        return catalog.names(of)[slot]

    def take(self, of: Subject, name: Name, named: list[Naming]) -> int:
        slot = self.retired.pop((of, name), None)
        if slot is None:
            named.append(Naming(of, slot := self._blank[of].pop(), name))
            self.catalog.assign(named[-1])
        return slot

    def retire(self, of: Subject, slot: int) -> None:
        self.retired[of, self.name_of(of, slot)] = slot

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
                (slot(("service", one.id), BLANK), slot(("host", host), BLANK))
                for one in services
                for host in one.hosts
            ),
        }
        wanted = {of: sum((of, name) not in self.retired for name in names[of]) for of in SUBJECTS}
        return {of: lack for of, count in wanted.items() if (lack := count - len(self._blank[of])) > 0}

    def _step(self, of: Subject) -> int:
        return max(SPARE_MIN[of], int(GROWTH * self.catalog.subjects(of)))

    def close_epoch(self, freed: list[tuple[Subject, int]]) -> bytes:
        """Frees the oldest retired slots, as planned. Returns the epoch's last catalog, as JSON."""
        closed = msgspec.json.encode(msgspec.structs.asdict(self.catalog) | {"freed": {}})
        self.retired = dict(islice(self.retired.items(), len(freed), None))
        self.catalog.version += 1
        self.catalog.begin_epoch(freed)
        self._find_blanks()
        return closed

    def follow_growth(self) -> None:
        self._find_blanks()
