"""Deals samples to their readers."""

from ctypes import c_int64, c_void_p

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.library import Columns, address, addresses, kernel, new_columns

READERS_MAX = 32

_look_up = kernel("look_up_readers", c_void_p, c_int64, c_void_p, c_int64, c_void_p, c_void_p)
_deal = kernel("deal", c_void_p, c_int64, c_void_p, c_void_p, c_void_p)
_Four = c_void_p * 4


def deal(run: Columns, table: NDArray[np.uint32]) -> tuple[Columns, list[int]]:
    """The first reader's rows in order, then the second's, and so on, with how many each has.
    The table has a bit for each reader of each series."""
    at, rows = address(table, np.uint32, len(table)), _Four(*addresses(run))
    readers, counts = np.empty(len(run[0]), np.uint32), np.zeros(READERS_MAX, np.int64)
    if _look_up(at, len(table), rows[1], len(readers), readers.ctypes.data, counts.ctypes.data) < 0:
        raise Malformed(f"a sample names a series beyond the catalog's {len(table)}")
    dealt, places = new_columns(int(counts.sum())), counts.cumsum() - counts
    _deal(readers.ctypes.data, len(readers), rows, _Four(*addresses(dealt)), places.ctypes.data)
    return dealt, counts.tolist()
