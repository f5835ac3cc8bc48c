"""Deals samples to their readers."""

from collections.abc import Sequence
from ctypes import c_int64, c_void_p
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.library import Integers, address, kernel

READERS_MAX = 32

_look_up = kernel("look_up_readers", c_void_p, c_int64, c_void_p, c_int64, c_void_p, c_void_p)
_deal = kernel("deal", c_void_p, c_int64, c_int64, c_void_p, c_void_p, c_void_p)


def deal(
    columns: Sequence[NDArray[Any]], series: Integers, table: NDArray[np.uint32]
) -> tuple[list[NDArray[Any]], list[int]]:
    """The first reader's rows in order, then the second's, and so on, with how many each has.
    The table has a bit for each reader of each series."""
    count, pointers = len(columns[0]), c_void_p * len(columns)
    sources = pointers(*(address(column.view(np.int64), np.int64, count) for column in columns))
    at, readers, counts = (
        address(table, np.uint32, len(table)),
        np.empty(count, np.uint32),
        np.zeros(READERS_MAX, np.int64),
    )
    if (
        _look_up(
            at, len(table), address(series, np.int64, count), count, readers.ctypes.data, counts.ctypes.data
        )
        < 0
    ):
        raise Malformed(f"a sample names a series beyond the catalog's {len(table)}")
    block, places = np.empty((len(columns), counts.sum()), np.int64), counts.cumsum() - counts
    targets = pointers(*(column.ctypes.data for column in block))
    _deal(readers.ctypes.data, count, len(columns), sources, targets, places.ctypes.data)
    return [dealt.view(column.dtype) for dealt, column in zip(block, columns, strict=True)], counts.tolist()
