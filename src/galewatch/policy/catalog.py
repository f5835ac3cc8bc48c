"""Numbers for series: one for each declared signal of each subject.

A subject (a host, tenant, service or instance) has a *slot*, and a signal's series are blocks over the slots.
Number 0 is every event that belongs to no known series.

Slots are reused, or a fleet that never stands still would grow the tables for ever. So are the blocks of
signals that the policy has dropped. Either is freed only between *epochs*. Within one, a number has at most
one meaning, so an epoch's last catalog reads every frame of that epoch.
"""

import copy
from collections import Counter, deque
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import cached_property
from typing import TYPE_CHECKING, Any, NamedTuple, get_args

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace
from numpy.typing import NDArray

from galewatch.capture import Captured, Parts, array_header, bytes_header
from galewatch.native.arenas import lengthened as lengthened
from galewatch.native.arenas import lengthened_in_place, with_room
from galewatch.native.texts import Texts
from galewatch.policy.schema import Policy, Subject, Target

Key = tuple[str, str | None, str | None, str | None]
"""A series as an event names it: signal, service, host and tenant."""

Names = tuple[str | None, str | None, str | None, str | None]
"""A subject as an event names it: service, host, tenant and instance."""

Name = str | tuple[int, int, str]
"""A slot's. An instance's is the slots of its service and its host, and its id if it has one."""

Numbers = NDArray[np.int64]

# A column is stored as bytes, or as a list by earlier releases. `Catalog` makes either a view.
# A column of texts is stored as an array of them, which is never decoded into objects.
if TYPE_CHECKING:
    Column = memoryview
    TextColumn = Texts[str]
    Buffer = bytes | memoryview
else:
    Column, TextColumn, Buffer = bytes | list[int], msgspec.Raw, bytes
NO_TEXTS: Any = msgspec.Raw(msgspec.msgpack.encode([]))

STRAY = 0
BLANK = -1
"""In place of an instance's service and host. Any other subject's blank slot has an empty name."""
SUBJECTS: tuple[Subject, ...] = get_args(Subject)
TEXT_COLUMNS = "hosts", "tenants", "services", "instance_ids"
"""The fields of a catalog that have a text for each slot."""
_NAMED_AT_ONCE, _CLOSED_AT_ONCE, _CLOSING_THREADS = 4096, 1 << 18, 4


def needed_names(key: Key, of: Subject | None) -> Key:
    """An event may name more than its signal needs, such as the tenant of a service."""
    signal, service, host, tenant = key
    return (
        signal,
        service if of in ("service", "instance") else None,
        host if of in ("host", "instance") else None,
        tenant if of == "tenant" else None,
    )


def target_names(of: Subject, name: str) -> Names:
    return *needed_names(("", name, name, name), of)[1:], None


def _as_array(stored: Sequence[int], count: int) -> Numbers:
    """Bytes hold `count` numbers, of any one width."""
    if isinstance(stored, bytes):
        return with_room(np.frombuffer(stored, f"<i{len(stored) // count if count else 8}"), np.int64)
    return np.array(stored, np.int64)


def as_texts(stored: Any, blank: Any = "") -> Texts[Any]:
    return stored if isinstance(stored, Texts) else Texts(stored, blank)


def encode_stored(state: object) -> bytes:
    """Returns the MessagePack of something that holds columns of texts."""
    return msgspec.msgpack.encode(state, enc_hook=Texts.encoded)


def _texts_in_pieces(texts: Texts[str]) -> Parts:
    yield (header := array_header(len(texts)))
    for start in range(0, len(texts), _CLOSED_AT_ONCE):
        yield memoryview(texts.picked(slice(start, start + _CLOSED_AT_ONCE)).encoded())[len(header) :]


def _narrowed_in_pieces(column: Numbers) -> Parts:
    yield bytes_header(4 * len(column))
    for start in range(0, len(column), _CLOSED_AT_ONCE):
        yield column[start : start + _CLOSED_AT_ONCE].astype("<i4").data


class SeriesBlock(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Consecutive series: one signal of the slots numbered `start` to `stop`."""

    signal: str
    """Empty if the block is blank."""
    of: Subject
    start: int
    stop: int
    freed: int = 0
    """The version at which its numbers were last taken from a dropped signal."""

    @property
    def size(self) -> int:
        return self.stop - self.start

    def is_declared_in(self, policy: Policy) -> bool:
        return self.signal in policy.signals and policy.signals[self.signal].of == self.of


class Naming(NamedTuple):
    """A blank slot gets a name."""

    of: Subject
    slot: int
    name: Name


class _Closed(msgspec.Struct):
    packed: bytes = b""


class Catalog(msgspec.Struct, dict=True):
    version: int = 0
    """Rises whenever anything here changes. A frame says under which version it was packed."""
    hosts: TextColumn = NO_TEXTS
    tenants: TextColumn = NO_TEXTS
    services: TextColumn = NO_TEXTS
    instance_services: Column = memoryview(b"")
    instance_hosts: Column = memoryview(b"")
    """These two are views of `instances`, and quicker than those for one item."""
    blocks: list[SeriesBlock] = []
    epoch_start: int = 0
    """The first version of the present epoch."""
    freed: dict[Subject, Buffer] = {}
    """These are views of `freed_versions`."""
    instance_ids: TextColumn = NO_TEXTS
    """Empty for an entry of a service's `hosts`."""

    def __post_init__(self) -> None:
        for name in TEXT_COLUMNS:
            setattr(self, name, as_texts(getattr(self, name)))
        count = len(self.instance_ids)
        self._set_instances(_as_array(self.instance_services, count), _as_array(self.instance_hosts, count))
        self.instance_ids.lengthen(len(self.instance_hosts))
        self._set_freed(
            {of: with_room(np.frombuffer(stored, "<i8"), np.int64) for of, stored in self.freed.items()}
        )

    def _set_freed(self, freed: dict[Subject, Numbers]) -> None:
        self._freed, self.freed = freed, {of: versions.data for of, versions in freed.items()}

    def _set_instances(self, services: Numbers, hosts: Numbers) -> None:
        self.instances: dict[Target, Numbers] = {"service": services, "host": hosts}
        """Each instance's service and host."""
        self.instance_services, self.instance_hosts = services.data, hosts.data

    def copy(self) -> "Catalog":
        new = copy.copy(self)
        for name in TEXT_COLUMNS:
            setattr(new, name, getattr(self, name).copy())
        vars(new).clear()
        new._set_instances(*(column.copy() for column in self.instances.values()))
        new._set_freed({of: versions.copy() for of, versions in self._freed.items()})
        return new

    def __deepcopy__(self, _: object) -> "Catalog":
        return self.copy()

    def as_closed(self) -> bytes:
        """Returns one line of JSON, with only what it takes to name the series of this epoch's frames."""
        fields: dict[str, Parts] = {
            name: [msgspec.msgpack.encode(getattr(self, name))]
            for name in ("version", "blocks", "epoch_start")
        }
        fields |= {name: _texts_in_pieces(getattr(self, name)) for name in TEXT_COLUMNS}
        fields |= {f"instance_{of}s": _narrowed_in_pieces(column) for of, column in self.instances.items()}
        # Patches wait meanwhile, so other threads compress each piece while this one makes the next.
        compressor = zstandard.ZstdCompressor(1, threads=_CLOSING_THREADS).compressobj()
        packed = b"".join([*map(compressor.compress, Captured(fields.items())), compressor.flush()])
        return msgspec.json.encode(_Closed(packed))

    @staticmethod
    def of_closed(line: bytes) -> "Catalog":
        """Earlier releases wrote the catalog itself as JSON, which for a large fleet fits no message."""
        if packed := msgspec.json.decode(line, type=_Closed).packed:
            return msgspec.msgpack.decode(
                zstandard.ZstdDecompressor().decompressobj().decompress(packed), type=Catalog
            )
        return Catalog(**msgspec.structs.asdict(msgspec.json.decode(line, type=_CatalogAsJson)))

    def names(self, of: Subject) -> Texts[str]:
        if of == "instance":
            raise KeyError("an instance has no name of its own")
        return self.services if of == "service" else self.hosts if of == "host" else self.tenants

    def _texts(self, of: Subject) -> Texts[str]:
        return self.instance_ids if of == "instance" else self.names(of)

    def subjects(self, of: Subject) -> int:
        """How many slots it has, blank ones too."""
        return len(self.instance_hosts if of == "instance" else self.names(of))

    def subject_names(self, of: Subject, slot: int) -> Names:
        if of == "instance":
            service, host = self.services[self.instance_services[slot]], self.hosts[self.instance_hosts[slot]]
            return service, host, None, self.instance_ids[slot] or None
        return target_names(of, self.names(of)[slot])

    def names_of_instances(self, slots: Numbers) -> tuple[list[str], list[str], list[str]]:
        """Their services, their hosts and their ids."""
        services, hosts = (self.names(of).take(owners.take(slots)) for of, owners in self.instances.items())
        return services, hosts, self.instance_ids.take(slots)

    def is_blank(self, of: Subject, slot: int) -> bool:
        return self.instance_hosts[slot] == BLANK if of == "instance" else not self.names(of)[slot]

    def is_named(self, of: Subject) -> NDArray[np.bool_]:
        if of == "instance":
            return np.not_equal(self.instances["host"], BLANK)
        return self.names(of).are_set()

    @cached_property
    def starts(self) -> Numbers:
        """Each block's first series, and then the number of series."""
        return np.cumsum([1] + [block.size for block in self.blocks])

    @property
    def size(self) -> int:
        return self.starts.item(-1)

    @property
    def is_empty(self) -> bool:
        """It has no slots at all, since every service has a tenant."""
        return not (self.hosts or self.tenants)

    # Series

    def names_of(self, series: Numbers) -> list[list[Any]]:
        """The four parts of their keys, as columns, with no Python step for each. A stray's are all None."""
        names = np.full((4, len(series)), None, object)
        for block, rows, slots in self._by_block(series):
            names[0, rows] = block.signal
            if block.of == "instance":
                names[1, rows] = self.services.take(self.instances["service"].take(slots))
                names[2, rows] = self.hosts.take(self.instances["host"].take(slots))
            else:
                names[1 + ("service", "host", "tenant").index(block.of), rows] = self.names(block.of).take(
                    slots
                )
        return [column.tolist() for column in names]

    def instance_ids_of(self, series: Numbers) -> list[str | None]:
        """None for each that is not a listed instance's."""
        ids = np.full(len(series), None, object)
        for block, rows, slots in self._by_block(series):
            if block.of == "instance":
                are_listed = self.instance_ids.spans.take(slots) != 0
                ids[rows[are_listed]] = self.instance_ids.take(slots[are_listed])
        return ids.tolist()  # type: ignore[no-any-return]

    def keys_of(self, series: Numbers) -> list[Key | None]:
        return [None if key[0] is None else key for key in zip(*self.names_of(series), strict=True)]

    def freed_at(self, series: Numbers) -> Numbers:
        """The version at which each one's slot or block was last blanked, or 0. Before, it meant another."""
        versions = np.zeros(len(series), np.int64)
        for block, rows, slots in self._by_block(series):
            versions[rows] = block.freed
            are_old = slots < len(freed := self.freed_versions(block.of))
            versions[rows[are_old]] = np.maximum(freed[slots[are_old]], block.freed)
        return versions

    def freed_by_block(self) -> Iterator[Numbers]:
        """`freed_at` of each block's series, at a fiftieth of the cost."""
        for block in self.blocks:
            versions = np.maximum(self.freed_versions(block.of)[block.start : block.stop], block.freed)
            yield np.pad(versions, (0, block.size - len(versions)), constant_values=block.freed)

    def block_of(self, series: int) -> SeriesBlock:
        return self.blocks[int(self.starts.searchsorted(series, side="right")) - 1]

    def freed_versions(self, of: Subject) -> Numbers:
        """Returns the version at which each slot was last blanked, for those that there were when the epoch
        began."""
        return self._freed.get(of, np.zeros(0, np.int64))

    def count_by_signal(self, series: Numbers) -> Iterator[tuple[str, int]]:
        """A signal comes once for each of its blocks. Strays are left out."""
        counts = np.bincount(self.starts.searchsorted(series, side="right"))[1:].tolist()
        return ((block.signal, count) for block, count in zip(self.blocks, counts, strict=False))

    def _by_block(self, series: Numbers) -> Iterator[tuple[SeriesBlock, Numbers, Numbers]]:
        blocks = np.searchsorted(self.starts, series, side="right") - 1
        for number in set(blocks[series != STRAY].tolist()):
            block, rows = self.blocks[number], np.flatnonzero(blocks == number)
            yield block, rows, series[rows] - self.starts[number] + block.start

    def _blocks_in_use(self) -> Iterator[tuple[SeriesBlock, int]]:
        """Each with its first series."""
        return (pair for pair in zip(self.blocks, self.starts.tolist(), strict=False) if pair[0].signal)

    def series_of(self, of: Subject, slots: Sequence[int]) -> Numbers:
        """For each slot: one for each signal of such a subject, and for each dropped one that has a block."""
        numbers, found = np.array(slots, np.int64), [np.zeros(0, np.int64)]
        for block, first in self._blocks_in_use() if slots else ():
            if block.of == of:
                found.append(numbers[(block.start <= numbers) & (numbers < block.stop)] + first - block.start)
        return np.concatenate(found)

    def series_among(self, signal: str, of: Subject, names: Mapping[Target, Collection[str]]) -> Numbers:
        """Those of a signal whose subject has one of these names in each respect, retired or not."""
        chosen = self.is_named(of)
        for target, wanted in names.items():
            matches = np.fromiter(map(wanted.__contains__, self.names(target)), np.bool_)
            chosen &= matches.take(self.instances[target]) if of == "instance" else matches
        found = [
            first + np.flatnonzero(chosen[block.start : block.stop])
            for block, first in self._blocks_in_use()
            if (block.signal, block.of) == (signal, of)
        ]
        return np.concatenate([np.zeros(0, np.int64), *found])

    def named_series(self) -> Iterator[Numbers]:
        """All whose slot has a name, some thousands at a time."""
        named = {of: self.is_named(of) for of in SUBJECTS}
        for block, first in self._blocks_in_use():
            series = first + np.flatnonzero(named[block.of][block.start : block.stop])
            yield from (series[at : at + _NAMED_AT_ONCE] for at in range(0, len(series), _NAMED_AT_ONCE))

    def ever_named(self) -> tuple[int, ...]:
        """The series that have or had a meaning, as the first of each run and the first after it."""
        had = self.freed_at(np.arange(self.size)) > 0
        for series in self.named_series():
            had[series] = True
        return tuple(np.flatnonzero(np.diff(had, prepend=False, append=False)).tolist())

    # Changes. Whoever makes them raises the version.

    def assign(self, naming: Naming) -> None:
        of, slot, name = naming
        if isinstance(name, str):
            self.names(of)[slot] = name
        else:
            self.instance_services[slot], self.instance_hosts[slot], self.instance_ids[slot] = name

    def assign_next(self, of: Subject, first: int, names: list[str]) -> None:
        """Names consecutive slots. For instances these are the ids, and the caller fills `instances`."""
        self._texts(of).put_all(first, names)

    def blank(self, of: Subject, slots: Numbers) -> None:
        self._texts(of).clear(slots)
        if of == "instance":
            self.instances["service"][slots] = self.instances["host"][slots] = BLANK

    def begin_epoch(self, blanked: Mapping[Subject, Numbers | list[int]]) -> None:
        self.epoch_start = self.version
        freed = {of: lengthened_in_place(self.freed_versions(of), self.subjects(of)) for of in SUBJECTS}
        for of, slots in blanked.items():
            freed[of][slots] = self.version
        self._set_freed(freed)

    def free_blocks(self, blocks: Collection[SeriesBlock]) -> None:
        """Call it as an epoch begins."""
        self.blocks = [
            replace(block, signal="", freed=self.version) if block in blocks else block
            for block in self.blocks
        ]

    def size_with(self, policy: Policy, more: dict[Subject, int]) -> int:
        """How many series `extend` would leave."""
        return 1 + sum(block.size for block in self._blocks_with(policy, more))

    def extend(self, policy: Policy, more: dict[Subject, int]) -> None:
        """Adds so many blank slots, and a series for each of the policy's signals wherever one is missing."""
        self.blocks = self._blocks_with(policy, more)
        for of, count in more.items():
            size = self.subjects(of) + count
            if of == "instance":
                self._set_instances(
                    *(lengthened_in_place(column, size, BLANK) for column in self.instances.values())
                )
            self._texts(of).lengthen(size)
        self.__dict__.pop("starts", None)

    def _blocks_with(self, policy: Policy, more: dict[Subject, int]) -> list[SeriesBlock]:
        """New series take the place of blank blocks, and then go at the end."""
        covered = Counter[tuple[str, Subject]]()
        for block in self.blocks:
            covered[block.signal, block.of] += block.size
        new = deque(
            SeriesBlock(name, one.of, start, stop)
            for name, one in policy.signals.items()
            if (start := covered[name, one.of]) < (stop := self.subjects(one.of) + more.get(one.of, 0))
        )
        blocks = []
        for block in self.blocks:
            while new and not block.signal and block.size:
                first = new.popleft()
                size = min(first.size, block.size)
                blocks.append(replace(first, stop=first.start + size, freed=block.freed))
                if size < first.size:
                    new.appendleft(replace(first, start=first.start + size))
                block = replace(block, start=block.start + size)
            if block.size:
                blocks.append(block)
        return [*blocks, *new]


class _CatalogAsJson(Catalog, dict=True):
    hosts: Any = []
    tenants: Any = []
    services: Any = []
    instance_ids: Any = []
