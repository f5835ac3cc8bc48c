"""Finds a target's slot by its name, in 12 bytes for each target where a `dict` takes over a hundred."""

from array import array
from collections.abc import Iterator, Mapping, Sequence
from ctypes import c_char_p, c_int64, c_void_p
from itertools import chain
from typing import Any, Protocol, TypeVar, overload

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.native.arenas import lengthened_in_place
from galewatch.native.library import Integers, address, kernel

RECENT_MAX = 4096
NO_SLOT = -1
_HASH_MASK, _LISTED_AT_ONCE = 2**31 - 1, 8192
_FEW = 8
"""For so many slots a loop is quicker than the calls into NumPy."""

_find = kernel("index_find", c_void_p, c_char_p, c_int64, brief=True)
_find_all = kernel("index_find_all", c_void_p, c_char_p, c_int64, c_void_p, brief=True)
_add_one = kernel("index_add_one", c_void_p, c_int64, brief=True)
_add = kernel("index_add", c_void_p, c_void_p, c_int64, brief=True)
_remove = kernel("index_remove", c_void_p, c_int64, brief=True)

Default = TypeVar("Default")


class NameColumn(Protocol):
    @property
    def address(self) -> int: ...

    @property
    def reader(self) -> int:
        """The address of the C function that reads one slot's name."""

    def take(self, slots: Integers) -> list[str]: ...


class SlotIndex(Mapping[str, int]):
    """A chained hash table over a column of names. It grows by linear hashing, one bucket at a time, so no
    step takes longer in a larger fleet. It lists the names in the order of their slots."""

    def __init__(self, names: NameColumn) -> None:
        self._names, self._count = names, 0
        self._heads, self._links = np.full(1, NO_SLOT, np.int32), np.zeros(0, np.int32)
        self._layout = array("Q", [names.address, names.reader, 0, 0, 0, 1, 1, _HASH_MASK])
        """The `SlotIndex` of `slot_index.c`."""
        self.address = self._layout.buffer_info()[0]
        self._recent: dict[object, int] = {}
        """A target that stirs is asked for many times in a row."""
        self.lengthen(0)

    def lengthen(self, size: int) -> None:
        """Makes room for so many slots."""
        self._heads = lengthened_in_place(self._heads, size + 1, NO_SLOT)
        self._links = lengthened_in_place(self._links, 2 * size, NO_SLOT)
        self._layout[2:4] = array(
            "Q", [address(column, np.int32, 0) for column in (self._heads, self._links)]
        )

    @overload
    def get(self, name: str, /) -> int | None: ...

    @overload
    def get(self, name: str, default: int | Default, /) -> int | Default: ...

    def get(self, name: str, default: Any = None, /) -> Any:
        if (slot := self._recent.get(name)) is None:
            encoded = name.encode("utf-8", "surrogatepass")
            if (slot := _find(self.address, encoded, len(encoded))) == NO_SLOT:
                return default
            if len(self._recent) >= RECENT_MAX:
                self._recent.clear()
            self._recent[name] = slot
        return slot

    def __getitem__(self, name: str) -> int:
        if (slot := self._recent.get(name)) is None and (slot := self.get(name)) is None:
            raise KeyError(name)
        return slot

    def __contains__(self, name: object) -> bool:
        return name in self._recent or (isinstance(name, str) and self.get(name) is not None)

    def slots_of(self, names: Sequence[str]) -> Integers:
        """Returns each name's slot, or `NO_SLOT`, with no step of Python for a name."""
        encoded, slots = msgspec.msgpack.encode(list(names)), np.empty(len(names), np.int64)
        _find_all(self.address, encoded, len(encoded), address(slots, np.int64, 0))
        return slots

    def count_among(self, names: list[str] | tuple[str, ...]) -> int:
        """Returns how many of these names it has."""
        return _find_all(self.address, encoded := msgspec.msgpack.encode(names), len(encoded), None)

    def add(self, slot: int) -> None:
        """The slot must have a name that the index lacks."""
        if not 0 <= 2 * slot < len(self._links):
            raise IndexError(f"there is no slot {slot}")
        self._count = _add_one(self.address, slot)

    def add_all(self, slots: "NDArray[np.integer[Any]] | array[int]") -> None:
        if len(slots) <= _FEW:
            for slot in slots.tolist():
                self.add(slot)
            return
        numbers = np.array(slots, np.int32)
        if not 0 <= 2 * int(numbers.min()) <= 2 * int(numbers.max()) < len(self._links):
            raise IndexError("a slot is beyond the index")
        self._count = _add(self.address, address(numbers, np.int32, 0), len(numbers))

    def remove(self, name: str) -> None:
        self._count = _remove(self.address, self[name])
        del self._recent[name]

    def __iter__(self) -> Iterator[str]:
        slots = np.flatnonzero(self._links[::2] != NO_SLOT)
        starts = range(0, len(slots), _LISTED_AT_ONCE)
        return chain.from_iterable(
            self._names.take(slots[start : start + _LISTED_AT_ONCE]) for start in starts
        )

    def __len__(self) -> int:
        return self._count
