"""Python's side of `forward.c`, which looks up the names of the rows that a patch may have overtaken."""

from array import array
from collections.abc import Iterable, Sequence
from ctypes import c_char_p, c_int64, c_void_p

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.deal import unfilled_bytes
from galewatch.native.library import Integers, address, kernel
from galewatch.native.map import InstanceMap
from galewatch.native.slot_index import SlotIndex

SIGNAL, SERVICE, HOST, TENANT, ID = range(5)
"""The columns of a table of names, which is a `struct names` for each row."""
NO_SLOT, NOT_GIVEN = -1, -2

_locate = kernel("locate_details", c_char_p, c_int64, c_char_p, c_int64, c_int64, c_char_p, brief=True)
_list_absent = kernel("list_absent", c_void_p, c_int64, c_void_p, c_int64, c_void_p, brief=True)
_read_keys = kernel(
    "read_keys",
    *(c_char_p, c_char_p, c_int64, c_int64, c_void_p, c_int64, c_char_p, c_int64, c_char_p, c_void_p),
    brief=True,
)
_find_names = kernel(
    "find_names", c_char_p, c_char_p, c_int64, c_int64, c_void_p, c_int64, c_void_p, brief=True
)
_write_names = kernel("write_names", *[c_void_p] * 3, c_int64, c_int64, c_char_p, c_int64, brief=True)
_find_instances = kernel("find_instances", c_void_p, c_void_p, c_int64, c_void_p, brief=True)
_NO_NAMES = np.array([[0, NOT_GIVEN, NOT_GIVEN, NOT_GIVEN, 0]], np.int64)


def locate_details(details: bytes, firsts: Sequence[int], rows: int) -> bytes:
    """Where each row's detail starts and ends, in 32 bits. `firsts` has each batch's first row, or -1."""
    places = unfilled_bytes(None, 8 * rows)
    if _locate(details, len(details), array("q", firsts).tobytes(), len(firsts), rows, places) < 0:
        raise Malformed("a frame's details cannot be read")
    return places


def absent_rows(series: Integers, table: NDArray[np.bool_]) -> Integers:
    """Returns the rows whose series has False in the table."""
    rows = np.empty(len(series), np.int64)
    known = address(table, np.bool_, 0), len(table)
    if (
        count := _list_absent(address(series, np.int64, 0), len(series), *known, address(rows, np.int64, 0))
    ) < 0:
        raise Malformed(f"a sample names a series beyond the catalog's {len(table)}")
    return rows[:count]


def no_names(count: int) -> Integers:
    return _NO_NAMES.repeat(count, axis=0)


class KeyReader:
    """Fills a table of names from the keys among frames' details."""

    def __init__(self, positions: Integers, signals: Iterable[str], indexes: Sequence[SlotIndex]) -> None:
        """The table has a row for each position. `indexes` has those of services, hosts and tenants."""
        self.names, self._positions = no_names(len(positions)), positions
        self._addresses = address(positions, np.int64, 0), address(self.names, np.int64, 0)
        encoded = msgspec.msgpack.encode(list(signals))
        self._world = encoded, len(encoded), array("Q", [index.address for index in indexes]).tobytes()

    def read(self, start: int, stop: int, first_position: int, details: bytes, places: bytes) -> None:
        """Reads these rows of the table, which are of one frame."""
        (positions, names), count = self._addresses, min(stop, len(self.names)) - start
        frame = details, places, len(places) // 8, first_position
        if (
            _read_keys(*frame, positions + 8 * start, count, *self._world, names + _NO_NAMES.nbytes * start)
            < 0
        ):
            raise Malformed("a frame's details cannot be read")


class WrittenNames:
    """Passes on the keys and the ids among frames' details, without decoding them."""

    def __init__(self, positions: Integers, frames: Iterable[tuple[int, int, int, bytes, bytes]]) -> None:
        """Each of `frames` is as for `KeyReader.read`. Together they must cover the positions in order."""
        self._positions, self._frames = positions, list(frames)
        self._pointers = np.zeros((len(positions), 4), np.int64)
        for start, stop, first_position, details, places in self._frames:
            own, found = positions[start:stop], self._pointers[start:stop]
            rows = address(own, np.int64, 0), len(own), address(found, np.int64, 0)
            if _find_names(details, places, len(places) // 8, first_position, *rows) < 0:
                raise Malformed("a frame's details cannot be read")

    def for_reader(self, reader: int, readers: NDArray[np.uint64]) -> bytes:
        """Returns the MessagePack of a list with the position, the key and the id of each of its rows."""
        count = len(self._positions)
        columns = address(self._pointers, np.int64, 0), address(self._positions, np.int64, 0)
        arguments = *columns, address(readers, np.uint64, count), count, reader
        names = unfilled_bytes(None, _write_names(*arguments, None, 0))
        _write_names(*arguments, names, len(names))
        return names


def instances_named(names: Integers, instances: InstanceMap) -> tuple[Integers, Integers]:
    """Returns two live instances of each row's service, or `NO_SLOT`: the one that has its id, and the only
    one on its host."""
    found, count = np.empty((len(names), 2), np.int64), len(names)
    table = address(names, np.int64, _NO_NAMES.size * count)
    _find_instances(instances.address, table, count, address(found, np.int64, 2 * count))
    return found[:, 0], found[:, 1]
