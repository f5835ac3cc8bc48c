"""A sealed segment: a run of committed entries, in a file that never changes again.

    one record for each entry | a record that lists blocks of about 64 KiB | that record's offset (8 bytes)

Where a segment ends depends only on the entries, so every member seals the very same bytes under the same
name. That is what lets any member's copy, or the archive's, stand in for any other.
"""

import bisect
import contextlib
import re
from collections import Counter
from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import NamedTuple

import msgspec
import xxhash

from galewatch.errors import Malformed
from galewatch.log import records
from galewatch.log.entries import Entry
from galewatch.log.ranges import Ranges

_BLOCK_BYTES = 64 << 10
_TRAILER_BYTES = 8
_SECTOR_BYTES = 512
_NAME = re.compile(
    r"([0-9]{16})-([0-9]{16})-([0-9]{16,})-([0-9]{16,})(?:-([0-9a-f]{16}))?\.(segment|archived)"
)

ENTRY = msgspec.msgpack.Decoder(Entry)


class Segment(NamedTuple):
    """All of this is in the file's name, so that a member starts without opening any sealed file."""

    first_index: int
    last_index: int
    first_position: int
    last_position: int
    archived: bool = False
    """The bytes are in the archive, and the local file is an empty marker."""
    digest: str = ""
    """Of the bytes that a marker stands for. Earlier releases mostly left it out."""

    @property
    def name(self) -> str:
        return self._stem + (".archived" if self.archived else ".segment")

    @property
    def object_name(self) -> str:
        return self._stem + ".segment"

    @property
    def _stem(self) -> str:
        numbers = (self.first_index, self.last_index, self.first_position, self.last_position)
        return "-".join(f"{number:016}" for number in numbers) + (self.digest and f"-{self.digest}")

    @property
    def indexes(self) -> Ranges:
        return [(self.first_index, self.last_index)]

    def marker_for(self, data: bytes) -> "Segment":
        return self._replace(archived=True, digest=xxhash.xxh3_64_hexdigest(data))

    @classmethod
    def of(cls, entries: Sequence[Entry]) -> "Segment":
        return cls(entries[0].first_index, entries[-1].index, entries[0].first, entries[-1].last)

    @classmethod
    def named(cls, name: str) -> "Segment | None":
        match = _NAME.fullmatch(name)
        if match is None:
            return None
        return cls(
            int(match[1]), int(match[2]), int(match[3]), int(match[4]), match[6] == "archived", match[5] or ""
        )


class Span(msgspec.Struct, frozen=True, array_like=True):
    """Which entries a reader wants: from index `start` on, or those that cover `count` positions from
    `start`.
    """

    start: int
    count: int | None
    max_bytes: int

    def select(self, entries: list[Entry]) -> list[Entry]:
        """Returns those of these consecutive entries that the span reaches into."""
        if self.count is None:
            return entries[bisect.bisect_left(entries, self.start, key=attrgetter("index")) :]
        stop = self.start + self.count
        return [entry for entry in entries if entry.last >= self.start and entry.first < stop]


class _Block(NamedTuple):
    first_index: int
    first_position: int
    offset: int


_BLOCKS = msgspec.msgpack.Decoder(list[_Block])


def footer(entries: Sequence[Entry], offsets: Sequence[int]) -> bytes:
    """`offsets` holds where each entry's record starts, and then where the last one ends."""
    blocks: list[_Block] = []
    for entry, offset in zip(entries, offsets, strict=False):
        _begin_block_if_due(blocks, entry, offset)
    return _footer(blocks, offsets[-1])


def _begin_block_if_due(blocks: list[_Block], entry: Entry, offset: int) -> None:
    if not blocks or offset - blocks[-1].offset >= _BLOCK_BYTES:
        blocks.append(_Block(entry.first_index, entry.first, offset))


def _footer(blocks: list[_Block], end: int) -> bytes:
    return records.encode(blocks) + end.to_bytes(_TRAILER_BYTES, "little")


def verify(data: bytes) -> Segment:
    """Checks every byte of a sealed segment, and says which one it is. It keeps no entries meanwhile."""
    end = int.from_bytes(data[-_TRAILER_BYTES:], "little")
    first_and_last, blocks, offset = list[Entry](), list[_Block](), 0
    while offset < end:
        entry, after = records.decode(ENTRY, data, offset)
        if first_and_last:
            check_follows(first_and_last[-1], entry)
        _begin_block_if_due(blocks, entry, offset)
        first_and_last[1:], offset = [entry], after
    if not first_and_last or data[offset:] != _footer(blocks, offset):
        raise Malformed("the footer does not describe the entries")
    return Segment.of(first_and_last)


def verify_is(expected: Segment, data: bytes) -> None:
    if (found := verify(data)) != expected:
        raise Malformed(f"it holds the entries of {found.name}")


def mend(expected: Segment, copies: Sequence[bytes]) -> bytes:
    """The sound bytes, from copies that are damaged in different places. Raises `Malformed` otherwise.

    Each record comes from a copy in which it is whole, or else from the sectors on which most copies agree.
    """
    sources, mended, blocks = [*copies, by_majority(copies)], bytearray(), list[_Block]()
    index = expected.first_index
    while index <= expected.last_index:
        offset = len(mended)
        for data in sources:
            with contextlib.suppress(Malformed):
                entry, end = records.decode(ENTRY, data, offset)
                if entry.first_index == index:
                    break
        else:
            raise Malformed(f"entry {index} is whole in none of {len(copies)} copies")
        _begin_block_if_due(blocks, entry, offset)
        mended += memoryview(data)[offset:end]
        index = entry.index + 1
    mended += _footer(blocks, len(mended))
    verify_is(expected, whole := bytes(mended))
    return whole


def by_majority(copies: Sequence[bytes]) -> bytes:
    """Each sector as most of the copies have it. Nothing in it is checked."""

    def sector(offset: int) -> bytes:
        versions = Counter(one[offset : offset + _SECTOR_BYTES] for one in copies if offset < len(one))
        return versions.most_common(1)[0][0].ljust(_SECTOR_BYTES, b"\0")

    return b"".join(map(sector, range(0, max(map(len, copies), default=0), _SECTOR_BYTES)))


def check_follows(previous: Entry, entry: Entry) -> None:
    is_next = entry.first_index == previous.index + 1 and entry.first == previous.last + 1
    if not is_next or entry.term < previous.term:
        raise Malformed(
            f"entry {entry.index} at position {entry.first} does not follow entry {previous.index}"
        )


def read(read_range: Callable[[int, int], bytes], size: int, span: Span) -> list[Entry]:
    """Reads the start of `span`, touching only the blocks that it needs.

    `read_range` takes offset and length.
    """
    end = int.from_bytes(read_range(max(0, size - _TRAILER_BYTES), _TRAILER_BYTES), "little")
    if end >= size:
        raise Malformed("the footer is missing")
    blocks, _ = records.decode(_BLOCKS, read_range(end, size - end))
    starts = [block.first_index if span.count is None else block.first_position for block in blocks]
    first = bisect.bisect_right(starts, span.start) - 1
    if first < 0:
        raise Malformed(f"the segment starts after {span.start}")
    offsets = [block.offset for block in blocks] + [end]
    stop = bisect.bisect_left(offsets, offsets[first] + span.max_bytes, first + 1, len(blocks))
    if span.count is not None:
        stop = bisect.bisect_left(starts, span.start + span.count, first + 1, stop)
    data = read_range(offsets[first], offsets[stop] - offsets[first])
    entries: list[Entry] = []
    offset = 0
    while offset < len(data):
        entry, offset = records.decode(ENTRY, data, offset)
        if entry.first_index != (entries[-1].index + 1 if entries else blocks[first].first_index):
            raise Malformed(f"entry {entry.index} is out of place")
        entries.append(entry)
    if not (wanted := span.select(entries)):
        raise Malformed(f"the segment ends before {span.start}")
    return wanted
