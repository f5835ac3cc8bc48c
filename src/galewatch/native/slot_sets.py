"""Sets of slots, with no object for any slot."""

from array import array
from collections.abc import Iterable, Sequence

import numpy as np

from galewatch.native.arenas import lengthened_in_place


class SlotSet:
    """It takes a byte for each slot."""

    def __init__(self) -> None:
        self.flags, self._count = np.zeros(0, np.bool_), 0
        self.lengthen(0)

    def lengthen(self, size: int) -> None:
        self.flags = lengthened_in_place(self.flags, size)
        self._has = self.flags.data

    def __contains__(self, slot: int | None) -> bool:
        return slot is not None and slot >= 0 and bool(self._has[slot])

    def __len__(self) -> int:
        return self._count

    def put(self, slot: int, is_member: bool) -> None:
        self._count += is_member - self._has[slot]
        self._has[slot] = is_member

    def add_all(self, slots: Sequence[int]) -> None:
        self.flags[np.array(slots, np.int64)] = True
        self._count = int(np.count_nonzero(self.flags))


class SlotSets:
    """Named sets that do not overlap, such as racks of hosts, in 12 bytes for each slot.

    The empty name is for the slots that are in no set. A set is forgotten when its last slot leaves."""

    def __init__(self) -> None:
        self._names, self._numbers, self._members = [""], {"": 0}, [array("i")]
        self._free_numbers: list[int] = []
        self._number_of, self._index_of = array("I"), array("I")
        """By slot: its set's number, and its index among that set's members."""

    def add_slots(self, count: int) -> None:
        self._number_of.extend(more := array("I", [0]) * count)
        self._index_of.extend(more)

    def set_of(self, slot: int) -> str:
        return self._names[self._number_of[slot]]

    def sets_of(self, slots: Iterable[int]) -> list[str]:
        return list(map(self._names.__getitem__, map(self._number_of.__getitem__, slots)))

    def members_of(self, name: str) -> Iterable[int]:
        return self._members[self._numbers.get(name, 0)]

    def size_of(self, name: str) -> int:
        return len(self._members[self._numbers.get(name, 0)])

    def put(self, slot: int, name: str) -> None:
        if (number := self._numbers.get(name)) is None:
            number = self._add_set(name)
        if number == (former := self._number_of[slot]):
            return
        if former:
            self._take_out(slot, former)
        self._number_of[slot] = number
        if number:
            self._index_of[slot] = len(self._members[number])
            self._members[number].append(slot)

    def _add_set(self, name: str) -> int:
        if self._free_numbers:
            number = self._free_numbers.pop()
            self._names[number] = name
        else:
            number = len(self._names)
            self._names.append(name)
            self._members.append(array("i"))
        self._numbers[name] = number
        return number

    def _take_out(self, slot: int, number: int) -> None:
        members = self._members[number]
        if (last := members.pop()) != slot:
            index = self._index_of[last] = self._index_of[slot]
            members[index] = last
        if not members:
            del self._numbers[self._names[number]]
            self._names[number], self._members[number] = "", array("i")
            self._free_numbers.append(number)
