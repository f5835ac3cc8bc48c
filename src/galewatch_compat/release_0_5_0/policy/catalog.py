"""Numbers for series: one for each declared signal of each subject.

A subject (a host, tenant, service or instance) has a *slot*, and a signal's series are blocks over the slots.
Number 0 is every event that belongs to no known series.

Slots are reused, or a fleet that never stands still would grow the tables for ever. That happens only between
*epochs*. Within one, a slot has at most one name, so an epoch's last catalog reads every frame of that epoch.
"""

from collections.abc import Collection, Iterator, Mapping
from functools import cached_property
from typing import Any, NamedTuple, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.policy.schema import Policy, Subject, Target

Key = tuple[str, str | None, str | None, str | None]
"""A series as an event names it: signal, service, host and tenant."""

Numbers = NDArray[np.int64]

STRAY = 0
BLANK = -1
"""In place of an instance's service and host. Any other subject's blank slot has an empty name."""
SUBJECTS: tuple[Subject, ...] = get_args(Subject)
_NAMED_AT_ONCE = 4096


def needed_names(key: Key, of: Subject | None) -> Key:
    """An event may name more than its signal needs, such as the tenant of a service."""
    signal, service, host, tenant = key
    return (
        signal,
        service if of in ("service", "instance") else None,
        host if of in ("host", "instance") else None,
        tenant if of == "tenant" else None,
    )


class Block(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive series: one signal of the slots numbered `start` to `stop`."""

    signal: str
    of: Subject
    start: int
    stop: int


class Naming(NamedTuple):
    """A blank slot gets a name. An instance's is the slots of its service and its host."""

    of: Subject
    slot: int
    name: str | tuple[int, int]


class Catalog(msgspec.Struct, dict=True):
    version: int = 0
    """Rises whenever anything here changes. A frame says under which version it was packed."""
    hosts: list[str] = []
    tenants: list[str] = []
    services: list[str] = []
    instance_services: list[int] = []
    instance_hosts: list[int] = []
    blocks: list[Block] = []
    epoch_start: int = 0
    """The first version of the present epoch."""
    freed: dict[Subject, bytes] = {}
    """See `freed_at`."""

    def __post_init__(self) -> None:
        """Equal numbers share one object, which saves 50 MB at a million instances."""
        shared = [*range(max(len(self.services), len(self.hosts))), BLANK].__getitem__
        self.instance_services = list(map(shared, self.instance_services))
        self.instance_hosts = list(map(shared, self.instance_hosts))

    def names(self, of: Subject) -> list[str]:
        return {"host": self.hosts, "tenant": self.tenants, "service": self.services}[of]

    def subjects(self, of: Subject) -> int:
        """How many slots it has, blank ones too."""
        return len(self.instance_hosts if of == "instance" else self.names(of))

    def is_named(self, of: Subject) -> NDArray[np.bool_]:
        return self.instances["host"] != BLANK if of == "instance" else self._names[of].astype(np.bool_)

    @cached_property
    def instances(self) -> dict[Target, Numbers]:
        """Each instance's service and host, as columns."""
        return {
            "service": np.array(self.instance_services, np.int64),
            "host": np.array(self.instance_hosts, np.int64),
        }

    @cached_property
    def _names(self) -> dict[Subject, NDArray[np.object_]]:
        return {of: np.array(self.names(of), object) for of in get_args(Target)}

    @cached_property
    def starts(self) -> Numbers:
        """Each block's first series, and then the number of series."""
        return np.cumsum([1] + [block.stop - block.start for block in self.blocks])

    @property
    def size(self) -> int:
        return int(self.starts[-1])

    # Series

    def names_of(self, series: Numbers) -> list[list[Any]]:
        """The four parts of their keys, as columns, with no Python step for each. A stray's are all None."""
        names = np.full((4, len(series)), None, object)
        for block, rows, slots in self._by_block(series):
            names[0, rows] = block.signal
            if block.of == "instance":
                names[1, rows] = self._names["service"].take(self.instances["service"].take(slots))
                names[2, rows] = self._names["host"].take(self.instances["host"].take(slots))
            else:
                names[1 + ("service", "host", "tenant").index(block.of), rows] = self._names[block.of].take(
                    slots
                )
        return [column.tolist() for column in names]

    def keys_of(self, series: Numbers) -> list[Key | None]:
        return [None if key[0] is None else key for key in zip(*self.names_of(series), strict=True)]

    def freed_at(self, series: Numbers) -> Numbers:
        """The version at which each one's slot was last blanked, or 0. In an older frame it meant another."""
        versions = np.zeros(len(series), np.int64)
        for block, rows, slots in self._by_block(series):
            versions[rows] = self._freed(block.of).take(slots)
        return versions

    def _freed(self, of: Subject) -> Numbers:
        stored = np.frombuffer(self.freed.get(of, b""), "<i8")
        return np.pad(stored, (0, self.subjects(of) - len(stored)))

    def _by_block(self, series: Numbers) -> Iterator[tuple[Block, Numbers, Numbers]]:
        blocks = np.searchsorted(self.starts, series, side="right") - 1
        for number in set(blocks[series != STRAY].tolist()):
            block, rows = self.blocks[number], np.flatnonzero(blocks == number)
            yield block, rows, series[rows] - self.starts[number] + block.start

    def series_of(self, of: Subject, slot: int) -> list[int]:
        """One for each signal that was ever declared of such a subject while the slot existed."""
        return [
            first + slot - block.start
            for block, first in zip(self.blocks, self.starts.tolist(), strict=False)
            if block.of == of and block.start <= slot < block.stop
        ]

    def series_among(self, signal: str, of: Subject, names: Mapping[Target, Collection[str]]) -> Numbers:
        """Those of a signal whose subject has one of these names in each respect, retired or not."""
        chosen = self.is_named(of)
        for target, wanted in names.items():
            matches = np.fromiter(map(wanted.__contains__, self.names(target)), np.bool_)
            chosen &= matches.take(self.instances[target]) if of == "instance" else matches
        found = [
            first + np.flatnonzero(chosen[block.start : block.stop])
            for block, first in zip(self.blocks, self.starts.tolist(), strict=False)
            if (block.signal, block.of) == (signal, of)
        ]
        return np.concatenate([np.zeros(0, np.int64), *found])

    def named_series(self) -> Iterator[Numbers]:
        """All whose slot has a name, some thousands at a time."""
        named = {of: self.is_named(of) for of in SUBJECTS}
        for block, first in zip(self.blocks, self.starts.tolist(), strict=False):
            series = first + np.flatnonzero(named[block.of][block.start : block.stop])
            yield from (series[at : at + _NAMED_AT_ONCE] for at in range(0, len(series), _NAMED_AT_ONCE))

    # Changes. Whoever makes them raises the version.

    def assign(self, naming: Naming) -> None:
        of, slot, name = naming
        if isinstance(name, str):
            self.names(of)[slot] = self._names[of][slot] = name
        else:
            self.instance_services[slot], self.instance_hosts[slot] = name
            self.instances["service"][slot], self.instances["host"][slot] = name

    def begin_epoch(self, blanked: list[tuple[Subject, int]]) -> None:
        self.epoch_start = self.version
        freed = {of: self._freed(of) for of in SUBJECTS}
        for of in SUBJECTS:
            slots = [slot for its, slot in blanked if its == of]
            freed[of][slots] = self.version
            if of == "instance":
                self.instances["service"][slots] = self.instances["host"][slots] = BLANK
                for slot in slots:
                    self.instance_services[slot] = self.instance_hosts[slot] = BLANK
            else:
                for slot in slots:
                    self.assign(Naming(of, slot, ""))
        self.freed = {of: versions.astype("<i8").tobytes() for of, versions in freed.items()}

    def size_with(self, policy: Policy, more: dict[Subject, int]) -> int:
        """How many series `extend` would leave."""
        return self.size + sum(block.stop - block.start for block in self._new_blocks(policy, more))

    def extend(self, policy: Policy, more: dict[Subject, int]) -> None:
        """Adds so many blank slots, and a series for each of the policy's signals wherever one is missing."""
        self.blocks += self._new_blocks(policy, more)
        for of, count in more.items():
            if of == "instance":
                self.instance_services += [BLANK] * count
                self.instance_hosts += [BLANK] * count
            else:
                self.names(of).extend([""] * count)
        self.__dict__.clear()

    def _new_blocks(self, policy: Policy, more: dict[Subject, int]) -> list[Block]:
        covered = {(block.signal, block.of): block.stop for block in self.blocks}
        blocks = (
            Block(name, one.of, covered.get((name, one.of), 0), self.subjects(one.of) + more.get(one.of, 0))
            for name, one in policy.signals.items()
        )
        return [block for block in blocks if block.start < block.stop]
