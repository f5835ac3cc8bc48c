"""Turns a list of events, or lines of JSON, into columns, and finds their series by hashes of their names.

A hash has 64 bits, is keyed afresh in each process, and is never stored. Known subjects are checked to be
distinct. An unknown name is taken for a known one with a chance of about 1 in 10^13. The hash is not
cryptographic, and need not be: whoever may send an event may name any series.
"""

import ctypes
import secrets
import threading
from collections.abc import Callable, Sequence
from ctypes import c_char_p, c_double, c_int64, c_void_p, py_object
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.native.library import Integers, address, kernel

SIGNAL, SERVICE, HOST, TENANT, INSTANCE, BY_HOST, BY_ID, LISTING = range(8)
"""A finder's tables. The first five are also the columns of the hashes of an event's names."""
NAMES = 5
NO_NAME, EMPTY_NAME = 0, 1
"""The hashes of None and of an empty name."""
WORDED, KEYED = 1, 2
"""An event's marks: it has text or labels, and it must carry its names."""
UNLISTED_POD = 3
"""In place of the number of a pod that the inventory does not list."""
DECLARED, STATED, ROUTED, RATE, UNREAD, INTRICATE = 1, 2, 4, 8, 16, 32
"""A signal's flags. It is in the policy. It is a fact or a deploy. Other signals may read its events. It has
`rate_s`. It does not read a plain line of its own name. Only Python can make its rows."""

_FIELDS = "signal", "service", "host", "tenant", "instance", "text", "ts", "value", "labels"
_CALLS = (
    "PyList_GetItem",
    "PyType_IsSubtype",
    "PyUnicode_AsUTF8AndSize",
    "PyFloat_AsDouble",
    "PyErr_Occurred",
    "PyErr_Clear",
)
_Bytes = ctypes.c_char * 0
_LINE_BYTES_MIN = len('{"ts":0,"signal":""}')
_FULL, _ROOMY = 0.75, 0.55
"""The share of a table's cells that may be in use, and the share that is after it has grown."""
_COPIES_MAX = 4
"""For each line of a body. Lines that find no room are left to the full decoder."""
_KEPT_BUFFER_BYTES = 2 << 20

# Those that read Python's objects must keep the interpreter's lock, and so are `brief`.
_hash_names = kernel("events_hash_names", c_void_p, py_object, c_int64, c_void_p, brief=True)
_read = kernel("events_read", c_void_p, py_object, c_int64, c_void_p, c_void_p, brief=True)
_subject_keys = kernel("events_subject_keys", c_void_p, c_void_p, c_int64, c_void_p, brief=True)
_exchange = kernel("events_exchange", c_void_p, c_void_p, c_int64, c_void_p, c_void_p, brief=True)
_carry = kernel("events_carry", c_void_p, c_void_p, c_void_p)
_greatest = kernel("events_greatest", c_void_p, c_void_p, c_int64, c_int64, c_int64, c_void_p, brief=True)
_find_exactly = kernel("events_find_exactly", c_void_p, c_void_p, c_int64, c_void_p, brief=True)
_find = kernel("events_find", c_void_p, c_void_p, c_int64, c_int64, c_void_p, brief=True)
_count_lines = kernel("events_count_lines", c_char_p, c_int64, c_int64, brief=True)
_all_lines = kernel("lines_count", c_char_p, c_int64, brief=True)
_read_lines = kernel("lines_read", c_void_p, c_char_p, c_int64, c_double, c_void_p, brief=True)
_add_prefix = kernel("lines_add_prefix", c_void_p, c_char_p, c_int64, c_char_p, c_int64, c_void_p, brief=True)
_lack_prefixes = kernel("lines_lack_prefixes", c_void_p, c_char_p, c_int64, c_void_p, c_int64, brief=True)


class Hasher:
    def __init__(self, event_type: type) -> None:
        self.python = _describe_python(event_type)

    def names(self, names: Sequence[str | None]) -> Integers:
        hashes = np.empty(len(names), np.int64)
        _checked(_hash_names(self.python, names, len(names), _out(hashes)))
        return hashes

    def events(self, events: Sequence[object]) -> tuple[Integers, Integers]:
        """A row of hashes for each. Then three rows: the bits of the times and of the values, and the marks.

        No value is NaN. One of 2^53 or more is `KEYED`, and one that no double can hold is infinite.
        """
        names, columns = np.empty((len(events), NAMES), np.int64), np.empty((3, len(events)), np.int64)
        _checked(_read(self.python, events, len(events), _out(names), _out(columns)))
        return names, columns

    def subjects(self, names: Integers) -> Integers:
        """The key of each row's subject in a finder's tables."""
        keys = np.empty(len(names), np.int64)
        _subject_keys(self.python, _rows(names), len(names), _out(keys))
        return keys


class HashTable:
    """Numbers from 1 to 2^32 - 1, by keys that are hashes already. Any other key has the number 0."""

    def __init__(self, room: int = 0) -> None:
        self._cells, self._count = np.zeros((int(room / _ROOMY) + 64, 3), np.uint32), 0
        self.described = (c_int64 * 2)(self._cells.ctypes.data, len(self._cells))

    def get(self, keys: Integers) -> Integers:
        return self._exchange(keys, None)

    def put(self, keys: Integers, numbers: Integers) -> Integers:
        """Returns the numbers that they had. The table may move, so `described` must be read again."""
        if (count := self._count + len(keys)) > _FULL * len(self._cells):
            vars(self).update(vars(self._carried(count, None)))
        had = self._exchange(keys, address(numbers, np.int64, len(keys)))
        self._count = count - int(np.count_nonzero(had))
        return had

    def keeping(self, is_kept: NDArray[np.bool_]) -> "HashTable":
        """A copy with only some of the numbers."""
        return self._carried(self._count, address(is_kept, np.bool_, int(self._cells[:, 2].max()) + 1))

    def _carried(self, room: int, is_kept: int | None) -> "HashTable":
        new = HashTable(room)
        new._count = _carry(self.described, is_kept, new.described)
        return new

    def _exchange(self, keys: Integers, numbers: int | None) -> Integers:
        keys, had = np.ascontiguousarray(keys), np.empty(len(keys), np.int64)
        _exchange(self.described, address(keys, np.int64, len(keys)), len(keys), numbers, _out(had))
        return had


class SignalEntry(NamedTuple):
    """What a finder knows of a name that events may give as their signal."""

    of: int
    """The table of its subjects, or `SIGNAL` if it has none."""
    flags: int
    blocks: list[tuple[int, int, int, int]]
    """Each has a table, its first slot and the one after its last, and its first series."""
    copies: list[str]
    """The other signals that read a line of this name that has no text and no labels."""


class ParsedLines(NamedTuple):
    """What `lines.c` made of a body."""

    columns: Integers
    """Series, the bits of the times and of the values, and pods. Copies come after the lines."""
    line_count: int
    others: Integers | None
    """The rows that are left to the full decoder. For a pod each has its line's span: see `cut_out`."""
    detail_count: int
    details: bytes
    """As MessagePack, one after another."""
    unmatched: bytes
    """See `names_in`."""
    pods: bytes
    """The name of each `UNLISTED_POD`, and a zero byte."""


class LackingTableError(Exception):
    """Its argument is `BY_HOST` or `BY_ID`. Most senders never need these, so they are made on demand."""


class _Buffers(threading.local):
    def __init__(self) -> None:
        self.kept = ctypes.create_string_buffer(0)
        """Fresh pages for each body would cost more than reading it."""


_buffers = _Buffers()


class Finder:
    def __init__(self, hasher: Hasher, signals: dict[str, SignalEntry], is_absent: NDArray[np.bool_]) -> None:
        """`is_absent` has an item for each series, and may change in place. Call `use` first."""
        numbers, names = {name: n for n, name in enumerate(signals, 1)}, [name.encode() for name in signals]
        entries, blocks, copies = [(SIGNAL, *[0] * 7)], list[tuple[int, ...]](), list[int]()
        for name, one in zip(names, signals.values(), strict=True):
            spans = len(blocks), len(blocks) + len(one.blocks), len(copies), len(copies) + len(one.copies)
            entries.append(
                (one.of, one.flags, *spans, ctypes.cast(c_char_p(name), c_void_p).value or 0, len(name))
            )
            blocks += one.blocks
            copies += map(numbers.__getitem__, one.copies)
        self._signals = HashTable(4 * len(signals))
        self._signals.put(hasher.names(list(signals)), np.arange(1, len(signals) + 1))
        arrays = [np.array(one, np.int64) for one in (entries, blocks, copies)]
        series_count = max((first + stop - start for _, start, stop, first in blocks), default=1)
        self._head = (
            ctypes.addressof(hasher.python),
            *(one.ctypes.data for one in arrays),
            address(is_absent, np.bool_, series_count),
        )
        self._kept_alive = hasher, names, arrays, is_absent
        self._rows_a_line = 1 + min(
            max((len(one.copies) for one in signals.values()), default=0), _COPIES_MAX
        )

    def use(self, tables: dict[int, HashTable], chains: dict[int, NDArray[np.uint32]]) -> None:
        """Call it again whenever one has grown. For `chains`, see `next` in `events.h`."""
        tables, words = {SIGNAL: self._signals, **tables}, list(self._head)
        for number in range(LISTING + 1):
            words += tables[number].described if number in tables else (0, 0)
        words += (chains[part].ctypes.data if part in chains else 0 for part in (BY_HOST, BY_ID))
        self._described, self._used = (c_int64 * len(words))(*words), (tables, dict(chains))

    def find_exactly(self, names: Integers) -> Integers:
        series = np.empty(len(names), np.int64)
        self._call(_find_exactly, _rows(names), len(names), _out(series))
        return series

    def find(self, names: Integers, keyed_flags: int = 0) -> Integers:
        """Three rows: series, pods and marks. An event is also `KEYED` if its signal has one of the flags."""
        columns = np.empty((3, len(names)), np.int64)
        self._call(_find, _rows(names), len(names), keyed_flags, _out(columns))
        return columns

    def read_lines(self, body: bytes, ts_below: float, spells_out: bool) -> ParsedLines | None:
        """None if nearly all of the first lines need the full decoder. Also if the lines are too short to be
        events, since their columns would dwarf the body."""
        count = _all_lines(body, len(body))
        if not 0 < count * _LINE_BYTES_MIN <= len(body) < 2**31:
            return None
        columns = np.empty((4, room := count * self._rows_a_line), np.int64)
        size, buffer = (len(body) + 1024) * self._rows_a_line, _buffers.kept
        if 3 * size > len(buffer):
            buffer = (ctypes.c_char * (3 * size)).from_buffer(np.empty(3 * size, np.uint8).data)
            if size <= _KEPT_BUFFER_BYTES:
                _buffers.kept = buffer
        a, b, c, end = range(start := ctypes.addressof(buffer), start + 3 * size + 1, size)
        out = (c_int64 * 12)(
            ctypes.addressof(_out(columns)), room, count, spells_out, 0, 0, a, b, b, c, c, end
        )
        if not self._call(_read_lines, body, len(body), ts_below, out):
            return None
        _, _, rows, _, others, detail_count, details_end, _, unmatched_end, _, pods_end, _ = out
        return ParsedLines(
            columns[:, :rows],
            count,
            np.flatnonzero(columns[0, :count] < 0) if others else None,
            detail_count,
            ctypes.string_at(a, details_end - a) if detail_count else b"",
            ctypes.string_at(b, unmatched_end - b) if unmatched_end > b else b"",
            ctypes.string_at(c, pods_end - c) if pods_end > c else b"",
        )

    def _call(self, function: Callable[..., int], *arguments: object) -> int:
        if (result := function(self._described, *arguments)) < 0:
            raise LackingTableError(-result)
        return result


def with_prefix(hasher: Hasher, body: bytes, prefix: bytes) -> bytes | None:
    """Returns the lines with a prefix on each service, host and tenant, or None unless all are plain."""
    lines_max = min(_all_lines(body, len(body)), len(body) // _LINE_BYTES_MIN)
    out = np.empty(len(body) + 3 * len(prefix) * lines_max, np.uint8)
    size = _add_prefix(hasher.python, body, len(body), prefix, len(prefix), out.ctypes.data)
    return out[:size].tobytes() if size >= 0 else None


def lack_prefixes(hasher: Hasher, body: bytes, sorted_hashes: Integers) -> bool:
    """Tells whether all lines are plain, and no subject has one of the hashed names before its first /."""
    hashes = address(sorted_hashes, np.int64, len(sorted_hashes))
    return bool(_lack_prefixes(hasher.python, body, len(body), hashes, len(sorted_hashes)))


def greatest_at(values: Integers, places: NDArray[np.uint32]) -> Integers:
    """As `values.take(places).max(axis=1)`, where each row ends with its zeros, and `values[0]` is 0."""
    greatest = np.empty(len(places), np.int64)
    rows = places.ctypes.data, len(places), places.strides[0], places.shape[1]
    _greatest(address(values, np.int64, 1), *rows, _out(greatest))
    return greatest


def items_in(listed: bytes) -> list[bytes]:
    """Of `ParsedLines.unmatched` or `ParsedLines.pods`."""
    return listed.split(b"\0")[:-1]


def names_in(item: bytes) -> list[str | None]:
    """For an event of a declared signal that has no present subject: its signal, whichever of its service,
    host and tenant that needs, and its instance."""
    return [None if name == "\2" else name for name in item.decode().split("\1")]


def cut_out(body: bytes, spans: Integers) -> list[bytes]:
    return [body[span >> 32 : span & 0xFFFFFFFF] for span in spans.tolist()]


def count_lines(body: bytes, start: int, stop: int) -> int:
    """The lines in that part of the body, or -1 unless each break but the last is between `}` and `{`."""
    if not 0 <= start < stop <= len(body):
        raise IndexError(f"{start} to {stop} is no part of {len(body)} bytes")
    return _count_lines(body, start, stop)


def _describe_python(event_type: type) -> ctypes.Array[c_void_p]:
    """The C's `Python`. Where an event keeps its type and each field is found by making one and looking."""
    fields = {name: object() for name in _FIELDS}
    sample = event_type(**fields)
    size = event_type.__basicsize__ // ctypes.sizeof(c_void_p)
    words = list((c_void_p * size).from_address(id(sample)))
    described = [
        *(ctypes.cast(ctypes.pythonapi[name], c_void_p).value for name in _CALLS),
        id(None),
        id(event_type),
        words.index(id(event_type)),
        *(words.index(id(field)) for field in fields.values()),
        *(secrets.randbits(64) for _ in range(2)),
    ]
    return (c_void_p * len(described))(*described)


def _checked(result: int) -> int:
    if result < 0:
        raise TypeError("expected a list of events")
    return result


def _rows(names: Integers) -> int:
    return address(names, np.int64, NAMES * len(names))


def _out(fresh: Integers) -> ctypes.Array[ctypes.c_char]:
    """A lone event would feel the cost of `address`."""
    return _Bytes.from_buffer(fresh.data)
