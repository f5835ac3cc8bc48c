"""The services that one target bears on, and counts by service, through `reach.c`.

A *reach* has a 32-bit number for each service, in order: twice its slot, and one more if it has a ready
instance there. Counts are arrays of type `i`, by slot.
"""

import sys
from array import array
from collections.abc import Iterator
from ctypes import c_char_p, c_int64, c_void_p
from typing import NewType

from galewatch.native.library import kernel

Reach = NewType("Reach", bytes)
NO_REACH = Reach(b"")
NONE, _BEYOND = -1, -2

_sort = kernel("reach_sort", c_void_p, c_int64, brief=True)
_add = kernel("reach_add", c_char_p, c_int64, c_void_p, *[c_int64] * 3, brief=True)
_first_above = kernel("reach_first_above", c_char_p, c_int64, c_void_p, c_int64, c_int64, brief=True)
_next_short = kernel("reach_next_short", c_char_p, c_int64, c_void_p, c_void_p, *[c_int64] * 3, brief=True)


def reach_of(numbers: bytes) -> Reach:
    """They may be in any order, and a service may have several."""
    own = array("i", numbers)
    return Reach(own[: _sort(*own.buffer_info())].tobytes())


def reach_of_service(slot: int) -> Reach:
    return Reach((2 * slot).to_bytes(4, sys.byteorder, signed=True))


def services_in(reach: Reach, only_ready: bool = False) -> list[int]:
    return [number >> 1 for number in array("i", reach) if number & 1 >= only_ready]


def add(reach: Reach, counts: "array[int]", change: int, only_ready: bool = False) -> None:
    if _add(reach, len(reach), *counts.buffer_info(), only_ready, change) == _BEYOND:
        raise _beyond(reach)


def first_above(reach: Reach, counts: "array[int]", most: int) -> int:
    """The first service that has more than so many, or `NONE`."""
    if (service := _first_above(reach, len(reach), *counts.buffer_info(), most)) == _BEYOND:
        raise _beyond(reach)
    return service


def short_of(reach: Reach, had: "array[int]", lost: "array[int]", least: int) -> Iterator[int]:
    """The services with a ready instance there that are left with fewer than `least`."""
    service, size = NONE, min(len(had), len(lost))
    while True:
        tables = had.buffer_info()[0], lost.buffer_info()[0]
        if (service := _next_short(reach, len(reach), *tables, size, least, service)) == NONE:
            return
        if service == _BEYOND:
            raise _beyond(reach)
        yield service


def _beyond(reach: Reach) -> IndexError:
    return IndexError(f"some of the services {services_in(reach)} have no count")
