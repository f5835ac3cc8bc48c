"""From events, which name their series, to `Rows`, which number them."""

from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, partial
from itertools import starmap

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.event import EXACT_BELOW, Event, parse_pieces
from galewatch.evidence.frame import Detail, Rows
from galewatch.evidence.variants import EARLY
from galewatch.native.events import ODD, WORDED, SeriesTable
from galewatch.native.library import Floats, Integers
from galewatch.policy.catalog import STRAY, Catalog, Key, Naming, needed_names
from galewatch.policy.schema import Signal

_DOUBLE_MAX = 1e308


class SeriesIndex:
    """Finds series a whole batch at a time."""

    def __init__(self, catalog: Catalog, signals: Mapping[str, Signal]) -> None:
        self.catalog = catalog
        self._table = SeriesTable(Event, catalog.size - 1)
        self.named = np.zeros(catalog.size, np.bool_)
        """For each series: whether its slot has a name."""
        for series in catalog.named_series():
            self._add(series)
        self._subjects = {block.signal: block.of for block in catalog.blocks}
        self._subjects |= {name: signal.of for name, signal in signals.items()}
        self._declared = set(signals)
        self._stated = {name for name, signal in signals.items() if signal.role != "sample"}
        superseded = [False] + [block.of != self._subjects[block.signal] for block in catalog.blocks]
        sizes = np.diff(catalog.starts, prepend=0)
        self._absent = np.repeat(superseded, sizes) if any(superseded) else None
        """The series that no condition reads. Their events carry their own names, as strays do."""

    def follow(self, version: int, named: Iterable[Naming], present: NDArray[np.bool_]) -> None:
        """Catches up with the catalog within one epoch. `present` is the world's, at that version."""
        catalog, series = self.catalog, list[int]()
        for naming in named:
            catalog.assign(naming)
            series += catalog.series_of(naming.of, naming.slot)
        if series:
            self._add(np.array(series, np.int64))
        catalog.version = version
        absent = self.named & ~present[: catalog.size]
        self._absent = absent if absent.any() else None

    def _add(self, series: Integers) -> None:
        self._table.add(list(_named(zip(*self.catalog.names_of(series), strict=True))), series)
        self.named[series] = True

    def find(self, keys: Iterable[Key]) -> Integers:
        series: Integers = self._table.columns(list(_named(keys)))[0][0]
        return series

    @cached_property
    def freed_at(self) -> Integers:
        """For each series: see `Catalog.freed_at`. It holds for the whole epoch."""
        catalog = self.catalog
        return (
            catalog.freed_at(np.arange(catalog.size)) if catalog.freed else np.zeros(catalog.size, np.int64)
        )

    def are_absent(self, keys: list[Key]) -> list[bool]:
        """For each: whether its signal is declared, and its subject is not in the inventory."""
        absent = self._are_absent(self.find(keys)).tolist() if keys else []
        return [is_absent and key[0] in self._declared for key, is_absent in zip(keys, absent, strict=True)]

    def _are_absent(self, series: Integers) -> NDArray[np.bool_]:
        are_strays: NDArray[np.bool_] = series == STRAY
        return are_strays if self._absent is None else are_strays | self._absent.take(series)

    def rows_of_columns(self, series: Integers, ts: Floats, value: Floats) -> Rows:
        """Each of the series has a name."""
        rows = np.flatnonzero(self._are_absent(series))
        keys = self.catalog.keys_of(series[rows]) if len(rows) else []
        details = [Detail(row, key=key) for row, key in zip(rows.tolist(), keys, strict=True)]
        return self._finish(series, ts, value, details, None)

    def rows(self, events: list[Event], source: str | None = None, variants: Sequence[int] = ()) -> Rows:
        """`variants` has one for each event, or is empty if all are plain."""
        rows = self._rows([events], source)
        if not variants:
            return rows
        if len(variants) != len(events):
            raise ValueError(f"{len(events)} events came with {len(variants)} variants")
        column = np.array(variants, np.int64)
        if rows.variants is not None:
            column[rows.variants == EARLY] = EARLY
        return msgspec.structs.replace(rows, variants=column)

    def rows_of_lines(self, body: bytes) -> Rows:
        """Each piece's events are dropped before the next is decoded, so they never leave the cache."""
        return self._rows(parse_pieces(body), None)

    def _rows(self, pieces: Iterable[list[Event]], source: str | None) -> Rows:
        parts, details, first = [np.empty((3, 0), np.int64)], [], 0
        for events in pieces:
            columns, marked = self._table.columns(events)
            if self._absent is not None and (absent := self._absent.take(columns[0])).any():
                columns[3, absent], marked = ODD, True
            if marked:
                details += self._details(events, columns, first)
            parts.append(columns[:3])
            first += len(events)
            del events
        whole = np.concatenate(parts, axis=1)
        doubles = whole.view(np.float64)
        return self._finish(whole[0], doubles[1], doubles[2], details, source)

    def _finish(
        self, series: Integers, ts: Floats, value: Floats, details: list[Detail], source: str | None
    ) -> Rows:
        variants, unmatched, catalog = None, [], self.catalog
        if keys := {d.row: d.key for d in details if d.key and d.key[0] in self._declared}:
            rows = np.fromiter(keys, np.int64)
            absent = rows[self._are_absent(series[rows])].tolist()
            unmatched = [self._needed_names(keys[row]) for row in absent]
            if early := [row for row in absent if keys[row][0] in self._stated and series[row] == STRAY]:
                variants = np.zeros(len(series), np.int64)
                variants[early] = EARLY
        return Rows(
            series, ts, value, details, catalog.version, source, variants, catalog.epoch_start, unmatched
        )

    def _details(self, events: list[Event], columns: Integers, first: int) -> list[Detail]:
        """What the columns cannot hold. It also corrects the columns of odd events."""
        series, value, marks = columns[0], columns[2].view(np.float64), columns[3]
        worded, odd = (np.flatnonzero(marks == mark).tolist() for mark in (WORDED, ODD))
        details = [Detail(first + row, events[row].text, events[row].labels) for row in worded]
        for row in odd:
            e, integer = events[row], None
            if isinstance(e.value, int) and abs(e.value) >= EXACT_BELOW:
                integer, value[row] = str(e.value), min(max(e.value, -_DOUBLE_MAX), _DOUBLE_MAX)
            key = e.signal, e.service, e.host, e.tenant
            details.append(Detail(first + row, e.text, e.labels, key, integer))
        if odd:
            series[odd] = self.find(self._needed_names(d.key) for d in details if d.key)
        return details

    def _needed_names(self, key: Key) -> Key:
        return needed_names(key, self._subjects.get(key[0]))


def _named(keys: Iterable[Key]) -> Iterable[Event]:
    return starmap(partial(Event, 0.0), keys)
