"""The slots of a catalog's subjects, by hashes of their names."""

import copy
from typing import Self

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.event import Event
from galewatch.native import events
from galewatch.native.events import (
    BY_HOST,
    BY_ID,
    HOST,
    INSTANCE,
    LISTING,
    SERVICE,
    TENANT,
    Hasher,
    HashTable,
)
from galewatch.native.library import Integers
from galewatch.policy.catalog import Catalog, lengthened
from galewatch.policy.schema import Subject

HASHER = Hasher(Event)
TABLE_OF: dict[Subject, int] = {"service": SERVICE, "host": HOST, "tenant": TENANT, "instance": INSTANCE}
_LACKING = {BY_HOST: INSTANCE, BY_ID: HOST}
_SLOTS_AT_ONCE = 8192


class SubjectTables:
    """A subject's number is one more than its slot."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog, self.tables = catalog, {LISTING: HashTable()}
        """`LISTING` saves an unknown host of any other service from calling for `add_part`, which is slow."""
        self.chains: dict[int, NDArray[np.uint32]] = {}
        """For each table that `add_part` has made, by number: another instance with the same key."""
        self._is_listed = np.zeros(0, np.bool_)
        """For each instance: whether it has an id."""
        for of, table in TABLE_OF.items():
            slots = np.flatnonzero(catalog.is_named(of))
            self.tables[table] = HashTable(len(slots))
            self.add(of, slots)

    def add(self, of: Subject, named: Integers) -> None:
        """Slots that have just been named."""
        for slots in _in_pieces(named):
            names = self._names(of, slots)
            if self.tables[TABLE_OF[of]].put(HASHER.subjects(names), slots + 1).any():
                raise RuntimeError("two subjects share a hash: start again, which draws a new hash key")
            if (is_listed := names[:, INSTANCE] != events.NO_NAME).any():
                self._is_listed = lengthened(self._is_listed, self._catalog.subjects(of))
                self._is_listed[slots] = is_listed
                for part in self.chains:
                    self._chain(part, names[is_listed], slots[is_listed])
                names[:, [HOST, INSTANCE]] = events.NO_NAME
                services = np.unique(HASHER.subjects(names[is_listed]))
                self.tables[LISTING].put(services, np.ones_like(services))

    def add_part(self, part: int) -> None:
        """From now on, listed instances can also be found without their ids, or without their hosts."""
        listed = np.flatnonzero(self._is_listed)
        self.tables[part], self.chains[part] = HashTable(len(listed)), np.zeros(1, np.uint32)
        for slots in _in_pieces(listed):
            self._chain(part, self._names("instance", slots), slots)

    def copy_for(self, catalog: Catalog) -> Self:
        """For the same catalog or a copy of it, in which some slots may have become blank."""
        new = copy.copy(self)
        new._catalog, new.tables, new.chains = catalog, {}, {}
        new.tables[LISTING] = self.tables[LISTING].keeping(np.array([False, True]))
        new._is_listed = self._is_listed & catalog.is_named("instance")[: len(self._is_listed)]
        for of, table in TABLE_OF.items():
            new.tables[table] = self.tables[table].keeping(np.append(False, catalog.is_named(of)))
        for part in list(self.chains):
            new.add_part(part)
        return new

    def _chain(self, part: int, names: Integers, slots: Integers) -> None:
        names[:, _LACKING[part]] = events.NO_NAME
        chain = self.chains[part] = lengthened(self.chains[part], self._catalog.subjects("instance") + 1)
        chain[slots + 1] = self.tables[part].put(HASHER.subjects(names), slots + 1)

    def _names(self, of: Subject, slots: Integers) -> Integers:
        names = np.zeros((len(slots), events.NAMES), np.int64)
        if of == "instance":
            services, hosts, ids = map(HASHER.names, self._catalog.names_of_instances(slots))
            ids[ids == events.EMPTY_NAME] = events.NO_NAME
            names[:, SERVICE], names[:, HOST], names[:, INSTANCE] = services, hosts, ids
        else:
            names[:, TABLE_OF[of]] = HASHER.names(
                list(map(self._catalog.names(of).__getitem__, slots.tolist()))
            )
        return names


def _in_pieces(slots: Integers) -> list[Integers]:
    """So that a whole fleet takes little memory, and leaves other threads their turns."""
    return [slots[at : at + _SLOTS_AT_ONCE] for at in range(0, len(slots), _SLOTS_AT_ONCE)]
