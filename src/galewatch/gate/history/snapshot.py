"""The files of a seal: a gate's state at one round, and the decision history up to there.

    seal ──names──▶ manifest ──names──▶ files of parts ──hold──▶ sections

A *section* is the state of one owner, such as the commons or one partition. A *part* is one section, or those
of some consecutive partitions. The process that holds a part writes it. A small part lies in the manifest
itself, so a small fleet's seal is one file.

Invariant: the files depend only on the sections and on the fleet's size, and never on which process held
what. The manifest is written last, so a vote for it says that every part is on that member's disk.
"""

import errno
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import chain, groupby

import msgspec
import zstandard

from galewatch.capture import Parts, Section, sections_in
from galewatch.errors import Unavailable
from galewatch.gate.checkpoint import OF_DECIDERS, OF_PARTITION
from galewatch.gate.history.files import Files, in_pieces
from galewatch.gate.history.rows import History
from galewatch.policy.partitions import PARTITIONS

KIND, PART_KIND = "snapshot", "part"
SERIES_PER_PART = 65_536
"""They take about 4 MB on disk. This and the next two shape the files, so all members must agree on them."""
INLINE_BYTES_MAX = 128 << 10
FILE_BYTES_MAX = 32 << 20
"""Before compression. A larger part takes several files."""

_LEVEL = -3
"""Rows come packed. Level 1 would save a tenth of the disk, and take nearly twice as long."""
_MANIFEST = b"galewatch manifest 1\n"
_HISTORY = "history"


class Part(msgspec.Struct, frozen=True):
    sections: dict[str, int]
    """The length of each, in order."""
    files: list[str] = []
    inline: bytes = b""


class Written(msgspec.Struct, frozen=True):
    """What one process gives towards a manifest."""

    parts: list[Part] = []
    loose: dict[str, bytes] = {}
    """Compressed sections of the parts that it shares with other processes."""


# Writing. Each of these blocks until its files are durable.


def write(files: Files, index: int, fleet_series: int, history: History, sections: Iterable[Section]) -> str:
    """For a gate in one process. Returns the manifest's name."""
    written = write_parts(files, index, fleet_series, chain(sections, history_sections(files, history)))
    return write_manifest(files, index, fleet_series, [written])


def history_sections(files: Files, history: History) -> list[Section]:
    """Writes and takes away its full chunks at once. Sections are read under the lock that writing needs."""
    history.write_full_chunks(files)
    return [(_HISTORY, [msgspec.msgpack.encode(history)])]


def write_parts(
    files: Files,
    index: int,
    fleet_series: int,
    sections: Iterable[Section],
    partitions: Collection[int] = range(PARTITIONS),
) -> Written:
    """`fleet_series` is the whole catalog's size. A shard or decider gives its `partitions`, in order."""
    written = Written()
    for (_, numbers), its in groupby(sections, lambda section: _part_of(section[0], fleet_series)):
        if not set(numbers) <= set(partitions):
            written.loose.update((name, zstandard.compress(b"".join(some), _LEVEL)) for name, some in its)
        else:
            written.parts.append(_write_part(files, index, its))
    return written


def write_manifest(files: Files, index: int, fleet_series: int, shares: Collection[Written]) -> str:
    loose = {name: packed for one in shares for name, packed in one.loose.items()}
    sections = ((name, [zstandard.decompress(loose[name])]) for name in sorted(loose, key=_place_of))
    parts = [
        part for one in (*shares, write_parts(files, index, fleet_series, sections)) for part in one.parts
    ]
    parts.sort(key=lambda part: _place_of(next(iter(part.sections))))
    if missing := [name for part in parts for name in part.files if not files.adopt(name)]:
        raise FileNotFoundError(errno.ENOENT, "a part has gone since it was written", missing[0])
    return files.create(KIND, index, [_MANIFEST, msgspec.msgpack.encode(parts)], _LEVEL)


def _part_of(section: str, fleet_series: int) -> tuple[str, range]:
    """Returns what the sections of its part are called, and their partitions if they have any."""
    stem, number = _place_of(section)
    if number < 0:
        return stem, range(0)
    width = max(1, PARTITIONS >> (fleet_series // SERIES_PER_PART).bit_length())
    first = number // width * width
    return stem, range(first, first + width)


def _place_of(section: str) -> tuple[str, int]:
    stem, _, number = section.partition(".")
    return (stem, int(number)) if section.startswith((OF_PARTITION, OF_DECIDERS)) else (section, -1)


def _write_part(files: Files, index: int, sections: Iterable[Section]) -> Part:
    lengths = defaultdict[str, int](int)

    def counted() -> Iterator[memoryview]:
        for name, content in sections:
            for piece in in_pieces(content):
                lengths[name] += len(piece)
                yield piece

    content = _Stream(counted())
    if len(start := b"".join(content.take(INLINE_BYTES_MAX + 1))) <= INLINE_BYTES_MAX:
        return Part(lengths, inline=start)
    first: Parts = chain([start], content.take(FILE_BYTES_MAX - len(start)))
    names = [files.create(PART_KIND, index, first, _LEVEL)]
    while content.has_more():
        names.append(files.create(PART_KIND, index, content.take(FILE_BYTES_MAX), _LEVEL))
    return Part(lengths, names)


class _Stream:
    def __init__(self, pieces: Iterator[memoryview]) -> None:
        self._pieces, self._rest = pieces, memoryview(b"")

    def has_more(self) -> bool:
        self._rest = self._rest or next(self._pieces, self._rest)
        return bool(self._rest)

    def take(self, size: int) -> Iterator[memoryview]:
        while size > 0 and self.has_more():
            piece, self._rest = self._rest[:size], self._rest[size:]
            size -= len(piece)
            yield piece


# Reading


def parts_named_by(content: bytes) -> list[str]:
    """The files. A snapshot of 0.7.0 or earlier is whole, and names none."""
    return list(dict.fromkeys(name for part in _parts_in(content) for name in part.files))


def _parts_in(content: bytes) -> list[Part]:
    if not content.startswith(_MANIFEST):
        return []
    return msgspec.msgpack.decode(content[len(_MANIFEST) :], type=list[Part])


class Sealed(Mapping[str, memoryview]):
    """A seal's sections, but for the history. It blocks, and holds only the part that was last asked for."""

    def __init__(self, name: str, content_of: Callable[[str], bytes | None]) -> None:
        """Raises `Unavailable`, now or later, for a file of which there is no content."""
        self._content_of = content_of
        content = self._read(name)
        self._parts = {section: part for part in _parts_in(content) for section in part.sections}
        self._held: dict[str, memoryview] = {}
        if not self._parts:
            history, checkpoint = parse(content)
            self._held = {**sections_in(checkpoint), _HISTORY: memoryview(msgspec.msgpack.encode(history))}
        self._names = [section for section in self._parts or self._held if section != _HISTORY]

    def history(self) -> History:
        return msgspec.msgpack.decode(self[_HISTORY], type=History)

    def __getitem__(self, section: str) -> memoryview:
        if section not in self._held:
            part, self._held = self._parts[section], {}
            rest = memoryview(part.inline or b"".join(map(self._read, part.files)))
            for name, length in part.sections.items():
                self._held[name], rest = rest[:length], rest[length:]
        return self._held[section]

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)

    def _read(self, name: str) -> bytes:
        if (content := self._content_of(name)) is None:
            raise Unavailable(f"{name} is missing or damaged")
        return content


class _Header(msgspec.Struct, frozen=True):
    history: History


def parse(content: bytes) -> tuple[History, bytes]:
    """The history and the checkpoint, which up to 0.7.0 were one file."""
    end = 8 + int.from_bytes(content[:8])
    return msgspec.msgpack.decode(content[8:end], type=_Header).history, content[end:]
