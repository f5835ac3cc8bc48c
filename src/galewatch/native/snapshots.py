"""Snapshots of columns by slot, which stop their writer for no time at all.

The reader's own thread copies the columns while the writer goes on. Meanwhile the writer keeps what each slot
held in an *undo log*, through `snapshots.c`, and the reader then puts that back in its copy.

Invariant: the writer calls `keep` before it writes one slot, and `complete` before it writes many or
replaces a column.
"""

import ctypes
import threading
import weakref
from collections.abc import Collection, Mapping
from ctypes import c_int64, c_void_p
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.native.library import address, kernel
from galewatch.native.texts import Texts

_COLUMNS_MAX = 8

_keep = kernel("undo_keep", c_void_p, c_int64, brief=True)
_read = kernel("undo_read", c_void_p, c_void_p, c_int64, brief=True)
_stop = kernel("undo_stop", c_void_p, brief=True)

Columns = Mapping[str, NDArray[Any] | Texts[Any]]


class _Buffer(ctypes.Structure):
    _fields_ = ("bytes", c_void_p), ("used", c_int64), ("capacity", c_int64)

    def read(self) -> bytearray:
        copy = bytearray(self.used)
        _read(ctypes.addressof(self), (ctypes.c_char * len(copy)).from_buffer(copy), len(copy))
        return copy


class _Native(ctypes.Structure):
    _fields_ = (
        *((name, c_int64) for name in ("is_on", "column_count", "text_count")),
        ("columns", c_void_p * _COLUMNS_MAX),
        ("widths", c_int64 * _COLUMNS_MAX),
        ("text_columns", c_void_p * _COLUMNS_MAX),
        ("rows", _Buffer),
        ("texts", _Buffer),
    )

    def __del__(self) -> None:
        if self.is_on:
            _stop(ctypes.addressof(self))


class UndoLog:
    """It serves the columns of one sort of subject. Only the writer's thread may call it."""

    def __init__(self) -> None:
        self.native, self._snapshots = _Native(), list[weakref.ref[Snapshot]]()
        self.address = ctypes.addressof(self.native)
        self._columns: Columns = {}
        """Those that the kernel points to."""

    def snapshot(self, columns: Columns, wanted: Collection[str], unlogged: Columns) -> "Snapshot":
        """Takes all the columns, which stay the same until `complete`. The snapshot has those that are
        `wanted`, and the `unlogged` ones, which are never written slot by slot."""
        self.tidy()
        numbers = {name: column for name, column in columns.items() if not isinstance(column, Texts)}
        texts = {name: column for name, column in columns.items() if isinstance(column, Texts)}
        native, self._columns = self.native, {**numbers, **texts}
        native.is_on, native.column_count, native.text_count = 1, len(numbers), len(texts)
        for at, column in enumerate(numbers.values()):
            native.columns[at], native.widths[at] = address(column, column.dtype.type, 0), column.itemsize
        for at, text_column in enumerate(texts.values()):
            native.text_columns[at] = text_column.address
        snapshot = Snapshot(native, list(self._columns), {name: columns[name] for name in wanted}, unlogged)
        self._snapshots.append(weakref.ref(snapshot))
        return snapshot

    def keep(self, slot: int) -> None:
        if self._snapshots:
            _keep(self.address, slot)
            self.tidy()

    def complete(self) -> None:
        """Copies whatever no reader has yet. That takes as long as the columns are large."""
        for reference in self._snapshots:
            if snapshot := reference():
                snapshot.read()
        self.tidy()

    def tidy(self) -> None:
        """Ends the log if no snapshot needs it any longer."""
        if self._snapshots and not any((each := ref()) and each.is_pending for ref in self._snapshots):
            self._snapshots, self._columns = [], {}
            _stop(self.address)


class Snapshot:
    def __init__(self, log: _Native, logged: list[str], wanted: Columns, unlogged: Columns) -> None:
        self._log, self._logged, self._first_byte = log, logged, log.rows.used
        self._columns, self._unlogged = wanted, unlogged
        self._lock, self.is_pending = threading.Lock(), True

    def read(self) -> Mapping[str, Any]:
        """Returns a copy of each column, as it was when the snapshot was taken. Any thread may call it."""
        with self._lock:
            if self.is_pending:
                copies = {name: column.copy() for name, column in {**self._columns, **self._unlogged}.items()}
                self._undo(copies)
                self._columns, self._unlogged, self.is_pending = copies, {}, False
        return self._columns

    def _undo(self, copies: Columns) -> None:
        logged = np.frombuffer(self._log.rows.read(), np.int64)[self._first_byte // 8 :]
        if not len(rows := logged.reshape(-1, 1 + len(self._logged))):
            return
        slots, earliest = np.unique(rows[:, 0], return_index=True)
        texts = self._log.texts.read()
        for name, cells in zip(self._logged, rows[earliest, 1:].T, strict=True):
            if isinstance(copy := copies.get(name), Texts):
                copy.adopt(slots, cells.astype(np.uint64), texts)
            elif copy is not None:
                copy[slots] = cells
