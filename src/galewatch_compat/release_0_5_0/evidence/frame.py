"""Frames: the form in which events are replicated and stored.

A gateway turns each request into `Rows`, and packs several requests' rows into one frame. Series, time and
value are columns. Whatever else an event carries is a `Detail`, compressed apart so that the gate, which
rarely needs any, does not pay for text.
"""

import threading
from collections.abc import Iterator, Sequence
from functools import cached_property
from operator import attrgetter
from typing import Any, Literal

import msgspec
import numpy as np
import zstandard

from galewatch_compat.release_0_5_0.evidence.event import EXACT_BELOW, Event
from galewatch_compat.release_0_5_0.evidence.variants import PLAIN, UNLABELLED, Origin
from galewatch_compat.release_0_5_0.log.entries import Entry
from galewatch_compat.release_0_5_0.native.library import Columns, Floats, Integers, new_columns
from galewatch_compat.release_0_5_0.native.planes import Packed, pack, unpack
from galewatch_compat.release_0_5_0.policy.catalog import Catalog, Key


class Detail(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    row: int
    """Within its batch."""
    text: str | None = None
    labels: dict[str, str] | None = None
    key: Key | None = None
    """The event's own names, when they are not exactly its series'."""
    integer: str | None = None
    """The value, when a double cannot hold it."""


class Rows(msgspec.Struct, frozen=True):
    """One batch of events. A missing value is NaN."""

    series: Integers
    ts: Floats
    value: Floats
    details: list[Detail]
    catalog_version: int
    source: str | None = None
    """The protocol that brought them, unless it was JSON Lines."""
    variants: Integers | None = None
    """Each row's: see `variants.py`. None if all are plain."""
    epoch: int = 0
    """The first version of its catalog's epoch."""
    unmatched: Sequence[Key] = ()
    """Each event of a declared signal whose subject the gateway did not find. No part of the frame."""


class _Stored(msgspec.Struct, frozen=True, array_like=True):
    format: Literal[1, 2]
    catalog_version: int
    sources: list[str | None]
    columns: bytes
    details: bytes
    variants: Packed | None = None
    """New in format 2."""


class _PerThread(threading.local):
    """Making one of these costs several times as much as using it on a small input."""

    def __init__(self) -> None:
        self.compressor, self.decompressor = zstandard.ZstdCompressor(), zstandard.ZstdDecompressor()


_compressor = zstandard.ZstdCompressor(level=1)
zstd = _PerThread()
_stored = msgspec.msgpack.Decoder(_Stored)
_columns = msgspec.msgpack.Decoder(tuple[Packed, Packed, Packed])
_details = msgspec.msgpack.Decoder(list[list[Detail]])


def pack_frame(batches: Sequence[Rows]) -> bytes:
    series = np.concatenate([rows.series for rows in batches])
    if not len(series):
        return b""
    if len({rows.epoch for rows in batches}) > 1:
        raise AssertionError("a frame would mix epochs, in which one number means different series")
    ts, value = np.concatenate([r.ts for r in batches]), np.concatenate([r.value for r in batches])
    columns = [pack(column, [len(series)])[0] for column in (series, ts, value)]
    details = [rows.details for rows in batches]
    variants = None
    if any(rows.variants is not None for rows in batches):
        each = [np.zeros_like(rows.series) if rows.variants is None else rows.variants for rows in batches]
        (variants,) = pack(np.concatenate(each), [len(series)])
    return msgspec.msgpack.encode(
        _Stored(
            2,
            min(rows.catalog_version for rows in batches),
            [rows.source for rows in batches],
            _compressor.compress(msgspec.msgpack.encode(columns)),
            _compressor.compress(msgspec.msgpack.encode(details)) if any(details) else b"",
            variants,
        )
    )


class Frame:
    """The events of one committed entry, less any batches that the log skipped. Row 0 is `entry.first`."""

    def __init__(self, entry: Entry) -> None:
        self.entry = entry
        self._stored = _stored.decode(entry.payload)
        self.catalog_version, self.has_details = self._stored.catalog_version, bool(self._stored.details)

    @staticmethod
    def columns_of(frames: Sequence["Frame"]) -> Columns:
        """Of many frames, in a few long steps that free the interpreter."""
        entries = [frame.entry for frame in frames]
        counts = [sum(batch.count for batch in e.batches) if e.skipped else e.count for e in entries]
        plain = zstd.decompressor.multi_decompress_to_buffer([frame._stored.columns for frame in frames])
        packed = [_columns.decode(plain[number].tobytes()) for number in range(len(frames))]
        positions, series, ts, value = new_columns(sum(counts))
        for column, pieces in zip((series, ts, value), zip(*packed, strict=True), strict=True):
            unpack(pieces, counts, column)
        if any(entry.skipped for entry in entries):
            batches = [(n not in e.skipped, b.count) for e in entries for n, b in enumerate(e.batches)]
            kept = np.repeat([keep for keep, _ in batches], [count for _, count in batches])
            positions, series, ts, value = positions[kept], series[kept], ts[kept], value[kept]
        positions.fill(1)
        row = last = 0
        for entry in filter(attrgetter("count"), entries):
            positions[row] = entry.first - last
            row, last = row + entry.count, entry.last
        return positions.cumsum(out=positions), series, ts, value

    @cached_property
    def columns(self) -> tuple[Integers, Floats, Floats]:
        """Series, times and values."""
        return self.columns_of([self])[1:]

    def _kept_batches(self) -> Iterator[tuple[int, int]]:
        """Each batch's number in the frame, and its first row."""
        row, skipped = 0, set(self.entry.skipped)
        for number, batch in enumerate(self.entry.batches):
            if number not in skipped:
                yield number, row
                row += batch.count

    def variants(self) -> Integers | None:
        """Each row's, or None if all are plain."""
        stored, batches = self._stored, self.entry.batches
        if stored.variants is None and (stored.format > 1 or not any(stored.sources)):
            return None
        counts = [batch.count for batch in batches]
        column: Integers
        if stored.variants is None:
            column = np.repeat(np.array(list(map(_unlabelled, stored.sources)), np.int64), counts)
        else:
            column = np.empty(sum(counts), np.int64)
            unpack([stored.variants], [len(column)], column)
        if self.entry.skipped:
            column = column[np.repeat([n not in self.entry.skipped for n in range(len(batches))], counts)]
        return column

    def sources(self) -> list[tuple[int, str | None]]:
        """Each first row of a source, with that source."""
        if self._stored.sources.count(None) == len(self._stored.sources):
            return [(0, None)]
        return [(row, self._stored.sources[number]) for number, row in self._kept_batches()]

    @cached_property
    def details(self) -> dict[int, Detail]:
        if not self.has_details:
            return {}
        batches = _details.decode(zstd.decompressor.decompress(self._stored.details))
        return {
            row + detail.row: detail for number, row in self._kept_batches() for detail in batches[number]
        }

    def events(self, catalog: Catalog, start: int, stop: int) -> list[Event]:
        """Rows `start` to `stop`, as they were sent."""
        series, ts, value = self.columns
        series, ts, value = series[start:stop], ts[start:stop], value[start:stop]
        events = list(map(Event, ts.tolist(), *catalog.names_of(series), _as_sent(value)))
        for row, detail in self.details.items():
            if start <= row < stop:
                event = events[row - start]
                event.text, event.labels = detail.text, detail.labels
                if detail.key is not None:
                    event.signal, event.service, event.host, event.tenant = detail.key
                if detail.integer is not None:
                    event.value = int(detail.integer)
        return events


def _unlabelled(source: str | None) -> int:
    """The variant of a batch in format 1."""
    if source is None:
        return PLAIN
    return UNLABELLED | (Origin.ALERT if source.startswith("alertmanager") else Origin.SCRAPE)


def _as_sent(value: Floats) -> list[Any]:
    """Whole numbers as integers, and NaN as no value."""
    objects, whole = value.astype(object), (value == np.rint(value)) & (np.abs(value) < EXACT_BELOW)
    objects[whole] = value[whole].astype(np.int64)
    objects[np.isnan(value)] = None
    return objects.tolist()  # type: ignore[no-any-return]
