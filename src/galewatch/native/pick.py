"""Picks rows out of frames whose columns are still packed."""

from array import array
from collections.abc import Sequence
from ctypes import c_char_p, c_int64, c_uint64, c_void_p
from itertools import accumulate
from typing import Any, NamedTuple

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
_COARSE_BITS = 12

Marks = NDArray[np.bool_]
Bits = NDArray[np.uint8]
"""Eight slots to a byte, the first in the lowest bit."""

_FRAMES = c_void_p, c_void_p, c_int64
_check = kernel("check_frames", *_FRAMES, brief=True)
_mark_by_series = kernel("mark_by_series", *_FRAMES, c_void_p, c_void_p, c_int64)
_mark_absent = kernel("mark_absent", *_FRAMES, c_void_p, c_uint64, c_void_p, c_int64)
_mark_matching = kernel("mark_matching", *_FRAMES, c_int64, c_uint64, c_uint64, c_void_p, c_int64)
_gather = kernel("gather_rows", *_FRAMES, c_void_p, c_int64, c_char_p, brief=True)
_follow = kernel("follow_readers", c_void_p, c_uint64, c_char_p, c_char_p, c_int64, c_int64, brief=True)
_SAME_FOR_ALL = np.array([0, 1], np.uint8)


class BlockBits(NamedTuple):
    """The bits of one block of a catalog, whose series are those of the slots from `start` to `stop`."""

    start: int
    stop: int
    bits: Bits | bool
    """They are by slot, or the same for all. An array may go on changing in place."""


class SeriesBits:
    """One bit for each series of a catalog."""

    def __init__(self, of_stray: bool, blocks: Sequence[BlockBits]) -> None:
        self._blocks = blocks = [BlockBits(0, 1, of_stray), *blocks]
        stops, rows = list(accumulate(block.stop - block.start for block in blocks)), []
        for (_, stop, bits), after in zip(blocks, stops, strict=True):
            if isinstance(bits, bool):
                rows.append((after, 0, 0, _SAME_FOR_ALL.ctypes.data + bits))
            else:
                rows.append((after, stop - after, -1, address(bits, np.uint8, (stop + 7) // 8)))
        self.size, shift = stops[-1], max(0, stops[-1].bit_length() - _COARSE_BITS)
        coarse = np.searchsorted(stops, np.arange(0, self.size, 1 << shift), "right").astype(np.int32)
        table = np.array(rows, np.int64)
        native = np.array([table.ctypes.data, coarse.ctypes.data, shift, self.size], np.int64)
        self._arrays, self.address = (table, coarse, native), native.ctypes.data


def follow_readers(bits: Bits, slots: bytes, readers: bytes, consumer: int) -> None:
    """Gives each slot the consumer's bit of its readers. A slot has four bytes, and its readers eight."""
    count = min(len(slots) // 4, len(readers) // 8)
    if _follow(address(bits, np.uint8, 0), len(bits), slots, readers, count, consumer) < 0:
        raise Malformed("the readers of a slot have changed, and the catalog has no such slot")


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

    def mark_by_series(self, bits: SeriesBits, marks: Marks, base: int) -> None:
        """Sets the mark of each row to the bit of its series. `marks` begins at the position `base`."""
        result = _mark_by_series(*self._native, bits.address, *self._place(marks, base))
        _raise_if_negative(result, bits.size)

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
