"""Each item's owner and each owner's items, through `memberships.c`."""

import ctypes
from array import array
from ctypes import c_char_p, c_int64, c_void_p

import numpy as np
from numpy.typing import NDArray

from galewatch.native.library import Integers, address, kernel

_BLANK = -1

_link = kernel("memberships_link", c_void_p)
_move = kernel("memberships_move", c_void_p, c_char_p, c_char_p, c_int64, c_void_p, brief=True)


class _Native(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("owners", "nexts", "previous", "firsts")),
        *((name, c_int64) for name in ("item_count", "owner_count")),
    )


class Memberships:
    """Each owner's items form a linked list. So a move takes the same few steps however large the table is,
    and nothing is ever sorted or packed again."""

    def __init__(self, owners: NDArray[np.int32], owner_count: int) -> None:
        self.owners = owners
        """By item. It is -1 for an item that has none."""
        self._nexts, self._previous = np.zeros_like(owners), np.zeros_like(owners)
        self._firsts = np.full(owner_count, _BLANK, np.int32)
        self._point_at_arrays()
        if _link(self._address):
            raise IndexError("an owner is beyond the table")

    def _point_at_arrays(self) -> None:
        arrays = self.owners, self._nexts, self._previous, self._firsts
        self._native = _Native(
            *(address(column, np.int32, 0) for column in arrays), len(self.owners), len(self._firsts)
        )
        self._address = ctypes.addressof(self._native)
        self.owner_of, self._next_of, _, self._first_of = (column.data for column in arrays)

    def fit(self, item_count: int, owner_count: int) -> None:
        """Makes room for so many items and owners."""
        self.owners, self._nexts, self._previous = (
            _padded(column, item_count) for column in (self.owners, self._nexts, self._previous)
        )
        self._firsts = _padded(self._firsts, owner_count)
        self._point_at_arrays()

    def of(self, owner: int) -> list[int]:
        """Lists an owner's items in rising order."""
        items, next_of = [], self._next_of
        item = _BLANK if owner == _BLANK else self._first_of[owner]
        while item >= 0:
            items.append(item)
            item = next_of[item]
        items.sort()
        return items

    def move(self, items: Integers, owners: Integers) -> list[int]:
        """Gives each of these items an owner. Returns their former owners and then their new ones."""
        former = array("q", bytes(8 * len(items)))
        columns = items.astype(np.int64, copy=False).tobytes(), owners.astype(np.int64, copy=False).tobytes()
        if len(owners) != len(items) or _move(self._address, *columns, len(items), former.buffer_info()[0]):
            raise IndexError("an item or an owner is beyond the table")
        former.frombytes(columns[1])
        return former.tolist()


def _padded(column: NDArray[np.int32], size: int) -> NDArray[np.int32]:
    more = size - len(column)
    return np.pad(column, (0, more), constant_values=_BLANK) if more > 0 else column
