"""Turns a list of events into columns, and finds their series by a 64-bit hash of their names.

The hash is keyed afresh for each table, and never stored. Known series are checked to be distinct. An
unknown name is taken for a known one with a chance of about 1 in 10^13. The hash is not cryptographic, and
need not be: whoever may send an event may name any series.
"""

import ctypes
import secrets
from collections.abc import Sequence
from ctypes import c_char_p, c_int64, c_void_p, py_object

import numpy as np
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.native.library import address, kernel

WORDED, ODD = 1, 2
"""An event has text or labels. Or, whether it has or not, it has no series or a value of 2^53 or more."""

_FIELDS = "ts", "signal", "service", "host", "tenant", "value", "text", "labels"
_CALLS = (
    "PyList_GetItem",
    "PyObject_IsInstance",
    "PyUnicode_AsUTF8AndSize",
    "PyFloat_AsDouble",
    "PyErr_Occurred",
    "PyErr_Clear",
)
_Bytes = ctypes.c_char * 0

# These two must keep the interpreter's lock, and so are `brief`.
_shared = c_void_p, py_object, c_int64, c_void_p, c_int64
_number = kernel("events_number", *_shared, c_void_p, brief=True)
_to_columns = kernel("events_to_columns", *_shared, c_void_p, brief=True)
_count_lines = kernel("events_count_lines", c_char_p, c_int64, c_int64, brief=True)


class SeriesTable:
    """Numbers the names of at most `size` events. Any other names get 0."""

    def __init__(self, event_type: type, size: int) -> None:
        self._event_type, self._python = event_type, _describe_python(event_type)
        self._slots = np.zeros(2 << (size * 4 // 3).bit_length(), np.uint64)
        self._table = address(self._slots, np.uint64, 2), len(self._slots) // 2 - 1
        self._room = size

    def add(self, events: Sequence[object], numbers: NDArray[np.int64]) -> None:
        self._room -= len(events)
        if self._room < 0:
            raise OverflowError("more series than the table was made for")
        given = address(numbers, np.int64, len(events))
        if _checked(_number(self._python, events, len(events), *self._table, given)) < len(events):
            raise RuntimeError("two series share a hash: start again, which draws a new hash key")

    def columns(self, events: Sequence[object]) -> tuple[NDArray[np.int64], bool]:
        """Four rows: the series, the bits of the times and of the values, and the marks. Then whether any
        event is marked. No value is NaN, and one that no double can hold is infinite."""
        columns = np.empty((4, len(events)), np.int64)
        out = _Bytes.from_buffer(columns.data)  # A lone event would feel the cost of `address`.
        return columns, _checked(_to_columns(self._python, events, len(events), *self._table, out)) > 0


def count_lines(body: bytes, start: int, stop: int) -> int:
    """The lines in that part of the body, or -1 unless each break but the last is between `}` and `{`."""
    if not 0 <= start < stop <= len(body):
        raise IndexError(f"{start} to {stop} is no part of {len(body)} bytes")
    return _count_lines(body, start, stop)


def _describe_python(event_type: type) -> ctypes.Array[c_void_p]:
    """The C's `Python`. Where an event keeps each field is found by making one and looking."""
    fields = {name: object() for name in _FIELDS}
    sample = event_type(**fields)
    size = event_type.__basicsize__ // ctypes.sizeof(c_void_p)
    words = list((c_void_p * size).from_address(id(sample)))
    described = [
        *(ctypes.cast(ctypes.pythonapi[name], c_void_p).value for name in _CALLS),
        id(None),
        id(event_type),
        *(words.index(id(field)) for field in fields.values()),
        *(secrets.randbits(64) for _ in range(2)),
    ]
    return (c_void_p * len(described))(*described)


def _checked(result: int) -> int:
    if result < 0:
        raise TypeError("expected a list of events")
    return result
