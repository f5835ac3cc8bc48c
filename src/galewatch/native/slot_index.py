"""Finds a target's slot by its name, in 12 bytes for each target where a `dict` takes over a hundred."""

from array import array
from collections.abc import Iterator, Mapping
from ctypes import c_char_p, c_int64, c_void_p

from galewatch.native.fleet_columns import Blobs
from galewatch.native.library import kernel

RECENT_MAX = 4096
_NO_SLOT, _HASH_MASK = -1, 2**31 - 1

_find = kernel("index_find", c_void_p, c_char_p, c_int64, brief=True)
_add = kernel("index_add", c_void_p, c_void_p, c_int64, brief=True)
_remove = kernel("index_remove", c_void_p, c_int64, brief=True)


class SlotIndex(Mapping[str, int]):
    """A chained hash table over a column of names. It grows by linear hashing, one bucket at a time, so no
    step takes longer in a larger fleet. It lists the names in the order of their slots."""

    def __init__(self, names: Blobs) -> None:
        self._names, self._count = names, 0
        self._heads, self._hashes, self._next = array("i", [_NO_SLOT]), array("i"), array("i")
        self._layout = array("q", [names.address, 0, 0, 0, 0, 1, 1, _HASH_MASK])
        """The `Index` of `slot_index.c`."""
        self._address = self._layout.buffer_info()[0]
        self._recent: dict[str, int] = {}
        """A target that stirs is asked for many times in a row."""
        self.add_slots(0)

    def add_slots(self, count: int) -> None:
        for number, column in enumerate((self._heads, self._hashes, self._next), 1):
            column.extend(array("i", [_NO_SLOT]) * count)
            self._layout[number] = column.buffer_info()[0]

    def find(self, name: str) -> int | None:
        if (slot := self._recent.get(name)) is None:
            if (slot := _find(self._address, encoded := name.encode(), len(encoded))) == _NO_SLOT:
                return None
            if len(self._recent) >= RECENT_MAX:
                self._recent.clear()
            self._recent[name] = slot
        return slot

    def add(self, names: list[str], slots: "array[int]") -> None:
        """The names must be new, and the slots free."""
        self._names.put_all(slots, [name.encode() for name in names])
        self._count = _add(self._address, *slots.buffer_info())

    def remove(self, name: str) -> None:
        self._count = _remove(self._address, self[name])
        del self._recent[name]

    def __getitem__(self, name: str) -> int:
        if (slot := self.find(name)) is None:
            raise KeyError(name)
        return slot

    def __contains__(self, name: object) -> bool:
        return name in self._recent or (isinstance(name, str) and self.find(name) is not None)

    def __iter__(self) -> Iterator[str]:
        return (self._names[slot].decode() for slot, hashed in enumerate(self._hashes) if hashed != _NO_SLOT)

    def __len__(self) -> int:
        return self._count
