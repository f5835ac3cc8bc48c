"""The walk that files a run of samples in their tables."""

import ctypes
import struct
from collections.abc import Iterable, Sequence
from ctypes import c_double, c_int64, c_void_p
from itertools import starmap

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.layouts import Records
from galewatch.native.library import Columns, Integers, address, addresses, constants, kernel
from galewatch.native.table import ConditionTable

# Why the fold stopped. The first three may come together.
CHANGED = 1
"""The sample has been filed, and its series may read otherwise."""
REVISED = 2
"""The sample has been filed. It was late, and changes what was firing before a deploy."""
KEEP_LABELS = 64
"""The sample has been filed, and a row needs the labels that came with it."""
STATEMENT = 4
"""The event is a fact or a deploy."""
LATECOMER = 32
"""The sample is of an instance that has left."""
SCRAPED = 128
"""The event is the `up` of a target that may be watched. This may come with any of the others."""
_NO_ROOM, _UNKNOWN_SERIES = 8, 16

IGNORED, STATED, DEPARTED = -1, -2, -3
"""In place of a route's table: the series' events count for nothing, are facts or deploys, or are of an
instance that has left."""

(PEERS_LAG_S,) = constants("PEERS_LAG_S", 1)
"""How late the slowest of Alertmanager's peers may send a notification."""

IS_UP, WATCHED_PLACES = constants("target_constants", 2)

_ROUTE = np.dtype([("table", np.int32), ("slot", np.int32)])
_pack_span = struct.Struct("qd").pack
_fold = kernel("fold", c_void_p, brief=True)
_expire = kernel("expire_tables", c_void_p, c_int64, c_double, c_int64, c_void_p, brief=True)


class Routes:
    """Which tables each series' samples go to."""

    def __init__(self, series_count: int) -> None:
        self.by_series: Records = np.zeros(series_count, _ROUTE)
        self.by_series["table"] = IGNORED
        self.tables: list[ConditionTable] = []
        self.pointers = np.zeros(0, np.int64)
        """To each signal's tables, and then a null."""
        self._locate()

    def _locate(self) -> None:
        self.addresses = self.pointers.ctypes.data, self.by_series.ctypes.data
        self._counts = (c_int64 * len(self.tables))()

    def add_signal(self, tables: Iterable[ConditionTable], series: Integers) -> int:
        """`series` has one for each of the tables' slots. Returns the `table` that leads a route to them."""
        number, added = len(self.pointers), list(tables)
        self.tables += added
        self.pointers = np.append(self.pointers, [*(table.address for table in added), 0])
        self._locate()
        self.by_series["slot"][series] = np.arange(len(series))
        return number

    def expire(self, time: float, position: int) -> list[tuple[ConditionTable, Integers]]:
        """Moves the tables' time on. Returns views of the slots that may now read otherwise."""
        if not _expire(self.addresses[0], len(self.pointers), time, position, self._counts):
            return []
        counts = zip(self.tables, self._counts, strict=True)
        return [(table, table.changed[:count]) for table, count in counts if count]


class _Cursor(ctypes.Structure):
    _fields_ = (
        *((name, c_void_p) for name in ("tables", "routes")),
        ("series_count", c_int64),
        *((name, c_void_p) for name in ("positions", "series", "ts", "value")),
        *((name, c_void_p) for name in ("variants", "pods", "kinships", "targets", "watched")),
        ("count", c_int64),
        ("spans", ctypes.c_char_p),
        *((name, c_int64) for name in ("span_count", "start", "before", "next", "span")),
    )


class Fold:
    def __init__(
        self,
        columns: Columns,
        optional_columns: Sequence[Integers | None],
        spans: Sequence[tuple[int, float]],
        watched: NDArray[np.int32],
    ) -> None:
        """The optional columns are the variants, the pods, the kinships and the targets."""
        if not spans:
            raise Malformed("samples came without their log time")
        times, count = b"".join(starmap(_pack_span, spans)), len(columns[0])
        self._kept_alive = columns, optional_columns, times, watched
        optional = [None if its is None else address(its, np.int64, count) for its in optional_columns]
        optional.append(address(watched, np.int32, WATCHED_PLACES))
        self.cursor = _Cursor(None, None, 0, *addresses(columns), *optional, count, times, len(spans))
        self._at = ctypes.addressof(self.cursor)

    def aim(self, routes: Routes, before: int) -> None:
        """It will stop short of this position."""
        self._routes, cursor = routes, self.cursor
        cursor.tables, cursor.routes = routes.addresses
        cursor.series_count, cursor.start, cursor.before = len(routes.by_series), cursor.next, before

    def go(self) -> int:
        """Goes on from sample `cursor.next`, and leaves that where it stopped. Returns why, or 0."""
        while (why := _fold(self._at)) == _NO_ROOM:
            for table in self._routes.tables:
                table.make_room()
        if why == _UNKNOWN_SERIES:
            raise Malformed(f"a sample names a series beyond the catalog's {len(self._routes.by_series)}")
        return why
