"""Picks rows out of frames whose columns are still packed."""

from array import array
from collections.abc import Iterable, Sequence
from ctypes import c_char_p, c_int64, c_uint64, c_void_p
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.library import Integers, address, kernel

FRAME = np.dtype(
    [
        (name, "f8" if name == "time" else "i8")
        for name in ("first", "count", "time", "offset", "size", "optional")
    ]
)
"""It is `struct frame`. `optional` has a bit for each optional column that the frame has."""
VARIANTS, PODS, KINSHIPS, TARGETS = range(4)
"""The optional columns."""
_BEYOND_CATALOG = -2
_CELL_BITS = 15

Marks = NDArray[np.bool_]

_FRAMES = c_void_p, c_void_p, c_int64
_check = kernel("check_frames", *_FRAMES, brief=True)
_list_by_bit = kernel("list_by_bit", *_FRAMES, c_void_p, c_uint64, c_void_p)
_mark_by_cell = kernel("mark_by_cell", *_FRAMES, c_void_p, c_uint64, c_uint64, c_void_p, c_int64)
_mark_absent = kernel("mark_absent", *_FRAMES, c_void_p, c_uint64, c_void_p, c_int64)
_mark_matching = kernel("mark_matching", *_FRAMES, c_int64, c_uint64, c_uint64, c_void_p, c_int64)
_gather = kernel("gather_rows", *_FRAMES, c_void_p, c_int64, c_char_p, brief=True)
_follow = kernel(
    "follow_readers", c_void_p, c_char_p, c_int64, c_char_p, c_char_p, c_int64, c_int64, brief=True
)


class Bits:
    def __init__(self, packed: bytes, size: int) -> None:
        """`packed` has eight bits to a byte, the first in the lowest place. Any that it lacks are 0."""
        self._words, self.size = np.zeros((size + 63) // 64, np.uint64), size
        self._words.view(np.uint8)[: len(packed)] = np.frombuffer(packed, np.uint8)
        self.address = address(self._words, np.uint64, 0)

    def packed(self) -> bytes:
        return self._words.tobytes()

    def unpacked(self) -> Marks:
        return np.unpackbits(self._words.view(np.uint8), count=self.size, bitorder="little").view(np.bool_)

    def follow_readers(
        self, ranges: Sequence[tuple[int, int, int]], slots: bytes, readers: bytes, consumer: int
    ) -> None:
        """Gives each slot the consumer's bit of its readers. A slot has four bytes, and its readers eight.
        Each range is a first slot, the slot after the last, and the number of the first one's bit."""
        if not all(first >= 0 and first + stop - start <= self.size for start, stop, first in ranges):
            raise ValueError(f"a range of slots does not fit into {self.size} bits")
        count, native = min(len(slots) // 4, len(readers) // 8), array("q", chain(*ranges)).tobytes()
        _follow(self.address, native, len(ranges), slots, readers, count, consumer)


def packed_bits(marks: Marks) -> bytes:
    return np.packbits(marks, bitorder="little").tobytes()


class SeriesRanges:
    """Some ranges of a catalog's series, rounded outwards so that their table stays in the nearest cache."""

    def __init__(self, ranges: Iterable[tuple[int, int]], size: int) -> None:
        """Each range is a first series and the one after the last."""
        self.size, self.shift = size, max(0, size.bit_length() - _CELL_BITS)
        self.cells = np.zeros((size >> self.shift) + 1, np.bool_)
        for start, stop in ranges:
            self.cells[start >> self.shift : (stop - 1 >> self.shift) + 1] = True


class PackedFrames:
    """Frames in log order, with their columns decompressed but still packed."""

    def __init__(self, content: NDArray[np.uint8], table: NDArray[Any]) -> None:
        """`table` has a `FRAME` for each, which must lie within the content."""
        self.content, self.table = content, table
        self._native = content.ctypes.data, table.ctypes.data, len(table)

    def __len__(self) -> int:
        return len(self.table)

    @property
    def end(self) -> int:
        """The position after its last row. It must have a frame."""
        first, count = self.table.item(-1)[:2]
        return int(first + count)

    def between(self, start: int, end: int) -> "PackedFrames":
        """Returns the frames that begin at these positions."""
        first, stop = self.table["first"].searchsorted((start, end)).tolist()
        return self if stop - first == len(self) else self.select(slice(first, stop))

    def select(self, frames: slice | Marks) -> "PackedFrames":
        return PackedFrames(self.content, self.table[frames])

    def check(self) -> None:
        _raise_if_negative(_check(*self._native))

    def positions_among(self, wanted: Bits) -> Integers:
        """Returns the positions of the rows whose series have their bits set."""
        positions = np.empty(self.end - self.table.item(0)[0] if len(self) else 0, np.int64)
        count = _list_by_bit(*self._native, wanted.address, wanted.size, address(positions, np.int64, 0))
        _raise_if_negative(count, wanted.size)
        return positions[:count]

    def mark_within(self, ranges: SeriesRanges, marks: Marks, base: int) -> None:
        """Marks just the rows whose series are in or near the ranges. `marks` begins at position `base`."""
        cells = address(ranges.cells, np.bool_, 0), ranges.shift, ranges.size
        _raise_if_negative(_mark_by_cell(*self._native, *cells, *self._place(marks, base)), ranges.size)

    def mark_absent(self, present: Marks, marks: Marks, base: int) -> None:
        table = address(present, np.bool_, 0), len(present)
        _raise_if_negative(_mark_absent(*self._native, *table, *self._place(marks, base)), len(present))

    def mark_matching(self, column: int, mask: int, wanted: int, marks: Marks, base: int) -> None:
        """Marks the rows that have `wanted` in these bits of an optional column."""
        _raise_if_negative(_mark_matching(*self._native, column, mask, wanted, *self._place(marks, base)))

    def _place(self, marks: Marks, base: int) -> tuple[int, int]:
        if len(self) and self.table.item(0)[0] < base:
            raise ValueError(f"the marks begin at position {base}, which is after the first row")
        return address(marks, np.bool_, self.end - base if len(self) else 0), base

    def gather(self, positions: Integers, columns: Sequence[NDArray[Any] | None]) -> None:
        """Fills in the rows whose ascending positions lie in these frames. The columns are series, times
        and values, and then the optional ones."""
        count = len(positions)
        places = [0 if column is None else address(column, column.dtype.type, count) for column in columns]
        arguments = address(positions, np.int64, count), count, array("q", places).tobytes()
        _raise_if_negative(_gather(*self._native, *arguments))


def _raise_if_negative(result: int, catalog_size: int = 0) -> None:
    if result == _BEYOND_CATALOG:
        raise Malformed(f"a sample names a series beyond the catalog's {catalog_size}")
    if result < 0:
        raise Malformed("a packed column does not fit its rows")
