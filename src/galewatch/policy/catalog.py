"""Numbers for series: one for each declared signal of each subject.

The catalog only grows. A number, once given, means the same series for ever, so the newest catalog reads
every frame ever stored. Number 0 is every event that belongs to no known series.
"""

from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import chain, count
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.policy.inventory import Inventory, Service
from galewatch.policy.schema import Policy, Subject

Key = tuple[str, str | None, str | None, str | None]
"""A series as an event names it: signal, service, host and tenant."""

Numbers = NDArray[np.int64]

STRAY = 0
_NAMED_AT_ONCE = 4096


class Block(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive series: one signal of the subjects numbered `start` to `stop`."""

    signal: str
    of: Subject
    start: int
    stop: int


class Catalog(msgspec.Struct, dict=True):
    version: int = 0
    hosts: list[str] = []
    tenants: list[str] = []
    services: list[str] = []
    instance_services: list[int] = []
    instance_hosts: list[int] = []
    blocks: list[Block] = []

    def __post_init__(self) -> None:
        """Equal numbers share one object, which saves 50 MB at a million instances."""
        shared = list(range(max(len(self.services), len(self.hosts)))).__getitem__
        self.instance_services = list(map(shared, self.instance_services))
        self.instance_hosts = list(map(shared, self.instance_hosts))

    def instances(self) -> tuple[Numbers, Numbers]:
        """The service and the host of each."""
        return np.fromiter(self.instance_services, np.int64), np.fromiter(self.instance_hosts, np.int64)

    def names(self, of: Subject) -> list[str]:
        return {"host": self.hosts, "tenant": self.tenants, "service": self.services}[of]

    def subjects(self, of: Subject) -> int:
        return len(self.instance_hosts if of == "instance" else self.names(of))

    @cached_property
    def starts(self) -> NDArray[np.int64]:
        """Each block's first series, and then the number of series."""
        return np.cumsum([1] + [block.stop - block.start for block in self.blocks])

    @property
    def size(self) -> int:
        return int(self.starts[-1])

    @cached_property
    def _name_columns(self) -> dict[Subject, dict[int, NDArray[np.object_]]]:
        """For each kind of subject: the places that it fills in a `Key`, and every subject's name there."""
        services, hosts, tenants = (np.array(n, object) for n in (self.services, self.hosts, self.tenants))
        return {
            "service": {1: services},
            "host": {2: hosts},
            "tenant": {3: tenants},
            "instance": {1: services.take(self.instance_services), 2: hosts.take(self.instance_hosts)},
        }

    def names_of(self, series: Numbers) -> list[list[Any]]:
        """The four parts of their keys, as columns, with no Python step for each. A stray's are all None."""
        names = np.full((4, len(series)), None, object)
        blocks = np.searchsorted(self.starts, series, side="right") - 1
        for number in set(blocks[series != STRAY].tolist()):
            block, rows = self.blocks[number], np.flatnonzero(blocks == number)
            subjects = series[rows] - self.starts[number] + block.start
            names[0, rows] = block.signal
            for place, column in self._name_columns[block.of].items():
                names[place, rows] = column.take(subjects)
        return [column.tolist() for column in names]

    def keys_of(self, series: Numbers) -> list[Key | None]:
        return [None if key[0] is None else key for key in zip(*self.names_of(series), strict=True)]

    def keys(self) -> Iterator[Key]:
        """Every series from number 1 on."""
        for first in range(1, self.size, _NAMED_AT_ONCE):
            yield from zip(
                *self.names_of(np.arange(first, min(first + _NAMED_AT_ONCE, self.size))), strict=True
            )

    def extended(self, policy: Policy, inventory: Inventory) -> "Catalog":
        """The next version: this one, plus whatever the policy and inventory name for the first time."""
        ids = [service.id for service in inventory.services]
        hosts = _joined(self.hosts, [host.id for host in inventory.hosts])
        tenants = _joined(self.tenants, [tenant.id for tenant in inventory.tenants])
        services = _joined(self.services, ids)
        placed = placements(inventory.services, numbers_of(ids, numbered(services)), numbered(hosts))
        pairs = np.concatenate([self.instances(), placed], axis=1)
        _, firsts = np.unique(pairs[0] << 32 | pairs[1], return_index=True)
        on_services, on_hosts = pairs[:, np.sort(firsts)].tolist()
        grown = Catalog(self.version + 1, hosts, tenants, services, on_services, on_hosts, list(self.blocks))
        covered = {(block.signal, block.of): block.stop for block in self.blocks}
        for name, signal in policy.signals.items():
            start, stop = covered.get((name, signal.of), 0), grown.subjects(signal.of)
            if start < stop:
                grown.blocks.append(Block(name, signal.of, start, stop))
        return grown


def numbered(names: list[str]) -> dict[str, int]:
    return dict(zip(names, count()))


def numbers_of(names: Iterable[str], numbers: dict[str, int]) -> Numbers:
    return np.fromiter(map(numbers.__getitem__, names), np.int64)


def placements(services: list[Service], numbers: Numbers, hosts: dict[str, int]) -> tuple[Numbers, Numbers]:
    """Each instance's service and host, in the inventory's order. `numbers` are those of `services`."""
    on = [service.hosts for service in services]
    return numbers.repeat(np.fromiter(map(len, on), np.int64)), numbers_of(chain.from_iterable(on), hosts)


def copied(names: list[str]) -> list[str]:
    """Names lie scattered through a decoded inventory. Keeping those very objects would pin all its pages."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(names), type=list[str])


def _joined(known: list[str], named: list[str]) -> list[str]:
    return copied(list(dict.fromkeys(known + named)))
