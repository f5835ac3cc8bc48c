"""Frames: the form in which events are replicated and stored.

A gateway turns each request into `Rows`, and packs several requests' rows into one frame. Series, time and
value are columns. Whatever else an event carries is a `Detail`, compressed apart so that the gate, which
rarely needs any, does not pay for text. So are the labels of placed telemetry: see `label_table.py`.
"""

import struct
import threading
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import accumulate, repeat
from operator import attrgetter, itemgetter
from typing import Any, Literal

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace

from galewatch.evidence.event import EXACT_BELOW, NO_HOST, NO_INSTANCE, Event
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.label_table import LONG_LIST, LabelTable, Sent
from galewatch.evidence.frames.listed_rows import ListedRows, StatedSeries, listed_rows
from galewatch.evidence.frames.variants import PLAIN, UNLABELLED, Origin
from galewatch.log.entries import Entry
from galewatch.native.forward import locate_details
from galewatch.native.library import Columns, Floats, Integers, new_columns
from galewatch.native.planes import ZEROS, Packed, count_off, pack, pack_encoded, unpack, unpack_encoded
from galewatch.policy.catalog import Catalog, Key


class Detail(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    row: int
    """Within its batch."""
    text: str | None = None
    labels: dict[str, str] | None = None
    key: Key | None = None
    """The event's own names, when they are not exactly its series'."""
    integer: str | None = None
    """The value, when a double cannot hold it."""
    instance: str | None = None
    """The event's own. With no `key`, None stands for its series' own."""
    is_unread: bool = False
    """A signal has the event's name, and does not read it. So no reader may give it that one's series."""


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
    pods: Integers | None = None
    """Each row's `pod_number`, or 0, `NO_INSTANCE` or `NO_HOST`. None if all are 0."""
    unmatched_instances: Sequence[str | None] = ()
    """What each of `unmatched` gave as its instance."""
    kinships: Integers | None = None
    """Each row's `kinship`, with its `provenance`. None if all are 0."""
    label_table: bytes = b""
    """From `pack_table`, and compressed. Empty if no row is placed telemetry."""
    packed_count: int = 0
    packed_details: bytes = b""
    """So many more details, of samples that came as plain lines. They are MessagePack already."""
    packed_unmatched: bytes = b""
    """Likewise more of `unmatched`, as `Lines` has them."""
    targets: Integers | None = None
    """Each row's: see `targets.py`. None if all are 0."""
    stated: StatedSeries | None = None
    """With this, its frame lists the rows that may need names."""
    ignored: int = 0
    """How many events a signal would read, but for their site's `match`. No part of the frame."""

    def encoded_details(self) -> bytes:
        """All of them, as one list."""
        count = self.packed_count + len(self.details)
        if not self.packed_count:
            return msgspec.msgpack.encode(self.details)
        others = map(msgspec.msgpack.encode, self.details)
        return b"".join([LONG_LIST, count.to_bytes(4, "big"), self.packed_details, *others])


class _Stored(msgspec.Struct, frozen=True, array_like=True):
    format: Literal[1, 2]
    catalog_version: int
    """Its complement, if there are `label_tables`, as 0.9.0 began to store it."""
    sources: list[str | None]
    columns: bytes
    details: bytes
    variants: Packed | None = None
    """New in format 2."""
    pods: Packed | None = None
    kinships: Packed | None = None
    flags: bytes = b""
    """The kinships' upper bits, which few rows have. Compressed apart, they widen no other row."""
    labelled_at: bytes = b""
    """Only 0.8.0 wrote this. Compressed, as the differences between rows."""
    label_tables: list[bytes] = []
    """One for each batch, or none."""
    targets: Packed | None = None
    listed: ListedRows | None = None
    """Releases up to 0.9.0 pass over it."""


class _PerThread(threading.local):
    """Making one of these costs several times as much as using it on a small input."""

    def __init__(self) -> None:
        self.compressor, self.decompressor = zstandard.ZstdCompressor(), zstandard.ZstdDecompressor()


_compressor = zstandard.ZstdCompressor(level=1)
zstd = _PerThread()
_stored = msgspec.msgpack.Decoder(_Stored)
_details = msgspec.msgpack.Decoder(list[list[Detail]])
_detail = msgspec.msgpack.Decoder(Detail)
_COLUMNS = attrgetter("series", "ts", "value", "variants", "pods", "kinships", "targets")
_FLAGS_SHIFT = 40
_BELOW_FLAGS = (1 << _FLAGS_SHIFT) - 1
_OF_A_PLACED_ROW = 0xFFFF | provenance.METERED
"""A placed row has a kinship or is for a pattern, and no other row has any of these bits."""
_PLACE = struct.Struct("<II")
_NO_OPTIONAL_COLUMNS = msgspec.msgpack.encode([ZEROS] * 4)


def pack_frame(batches: Sequence[Rows]) -> bytes:
    series, ts, value, variants, pods, kinships, targets = _joined(batches)
    if not len(series):
        return b""
    details, tables = b"", [rows.label_table for rows in batches]
    if any(rows.details or rows.packed_count for rows in batches):
        details = msgspec.msgpack.encode([msgspec.Raw(rows.encoded_details()) for rows in batches])
    version, listed = min(rows.catalog_version for rows in batches), None
    if (stated := batches[0].stated) and all(rows.stated is stated for rows in batches):
        folded = (
            _as_folded(kinships.copy())
            if kinships is not None and (kinships >> _FLAGS_SHIFT).any()
            else kinships
        )
        firsts = list(accumulate((len(rows.series) for rows in batches[:-1]), initial=0))
        listed = listed_rows(stated, series, (variants, pods, folded, targets), firsts, details)
    return msgspec.msgpack.encode(
        _Stored(
            2,
            ~version if any(tables) else version,
            [rows.source for rows in batches],
            _compressor.compress(pack_encoded(list(map(np.ascontiguousarray, (series, ts, value))))),
            details and _compressor.compress(details),
            _packed(variants),
            _packed(pods),
            None if kinships is None else _packed(kinships & _BELOW_FLAGS),
            b"" if kinships is None else _compressed(kinships >> _FLAGS_SHIFT),
            label_tables=tables if any(tables) else [],
            targets=_packed(targets),
            listed=listed,
        )
    )


def _joined(batches: Sequence[Rows]) -> Sequence[Any]:
    """Each of `_COLUMNS`. An optional one is None if no batch has it."""
    if len(batches) == 1:
        return tuple(_COLUMNS(batches[0]))
    if len({rows.epoch for rows in batches}) > 1:
        raise AssertionError("a frame would mix epochs, in which one number means different series")
    return [_joined_column(batches, pieces) for pieces in zip(*map(_COLUMNS, batches), strict=True)]


def _joined_column(batches: Sequence[Rows], pieces: Sequence[Any]) -> Any:
    if all(piece is None for piece in pieces):
        return None
    pairs = zip(batches, pieces, strict=True)
    return np.concatenate([np.zeros_like(rows.series) if its is None else its for rows, its in pairs])


def _as_folded(kinships: Integers, are_all_unmarked: bool = False) -> Integers:
    """Leaves a cluster's mark and `COUNTED` only in the rows that can have them. It changes the column.

    A row that its gateway could not place keeps facts about its OTLP point in those bits, and an edit may
    place it yet. So does every row that 0.8.0 stored.
    """
    is_unmarked = (kinships & _OF_A_PLACED_ROW == 0) | are_all_unmarked
    kinships[is_unmarked] &= ~(provenance.CLUSTER_MARK | provenance.COUNTED)
    return kinships


def _packed(column: Integers | None) -> Packed | None:
    return None if column is None else pack(np.ascontiguousarray(column), [len(column)])[0]


def _compressed(column: Integers) -> bytes:
    return _compressor.compress(column.astype("<i8").tobytes()) if column.any() else b""


def _decompressed(column: bytes) -> Integers:
    return np.frombuffer(zstd.decompressor.decompress(column), "<i8").astype(np.int64)


class Frame:
    """The events of one committed entry, less any batches that the log skipped. Row 0 is `entry.first`."""

    def __init__(self, entry: Entry) -> None:
        self.entry = entry
        self._stored = _stored.decode(entry.payload)
        version, self.has_details = self._stored.catalog_version, bool(self._stored.details)
        self.catalog_version = ~version if self._stored.label_tables else version
        self._located = None if self.has_details else (b"", b"")
        self.listed = None if entry.skipped else self._stored.listed
        self.opening: tuple[bytes, bytes, int] | None = None
        """What `opened` has returned for it, if anyone has kept that."""

    def keep_only_listed_details(self) -> None:
        """From now on no other row has details, and so those need not be decompressed."""
        if self.listed and self.listed.details:
            self._located = self._locate(self.listed.details)

    @staticmethod
    def columns_of(frames: Sequence["Frame"]) -> Columns:
        """Of many frames, in a few long steps that free the interpreter."""
        entries = [frame.entry for frame in frames]
        counts = [sum(batch.count for batch in e.batches) if e.skipped else e.count for e in entries]
        plain: Any = zstd.decompressor.multi_decompress_to_buffer([frame._stored.columns for frame in frames])
        positions, series, ts, value = new_columns(sum(counts))
        unpack_encoded(b"".join(plain), counts, [series, ts, value])
        if any(entry.skipped for entry in entries):
            batches = [(n not in e.skipped, b.count) for e in entries for n, b in enumerate(e.batches)]
            kept = np.repeat([keep for keep, _ in batches], [count for _, count in batches])
            positions, series, ts, value = positions[kept], series[kept], ts[kept], value[kept]
        count_off([entry.first for entry in entries], [entry.count for entry in entries], positions)
        return positions, series, ts, value

    @staticmethod
    def optional_columns_of(frames: Sequence["Frame"]) -> list[Integers | None]:
        """Their variants, pods, kinships and targets, as the fold reads them."""
        stored, counts = [frame._stored for frame in frames], [frame.entry.count for frame in frames]
        columns: list[Integers | None] = []
        if any(one.format == 1 or one.flags for one in stored) or any(one.entry.skipped for one in frames):
            each = (
                (frame.variants(), frame.pods(), frame._kinships_to_fold(), frame.targets())
                for frame in frames
            )
            for pieces in zip(*each, strict=True):
                pairs = zip(counts, pieces, strict=True)
                filled = (np.zeros(count, np.int64) if its is None else its for count, its in pairs)
                columns.append(None if all(its is None for its in pieces) else np.concatenate(list(filled)))
            return columns
        for packed in zip(
            *[(one.variants, one.pods, one.kinships, one.targets) for one in stored], strict=True
        ):
            columns.append(column := np.empty(sum(counts), np.int64) if any(packed) else None)
            if column is not None:
                unpack([one or ZEROS for one in packed], counts, column)
        return columns

    @staticmethod
    def opened(frames: Sequence["Frame"]) -> list[tuple[bytes, bytes, int]]:
        """Returns each frame's plain columns and its optional ones, packed but not compressed, and a bit for
        each optional column that it has. They hold what the fold reads, with one row for each position."""
        plain: Any = zstd.decompressor.multi_decompress_to_buffer([frame._stored.columns for frame in frames])
        opened = []
        for frame, columns in zip(frames, plain, strict=True):
            stored, is_whole = frame._stored, not frame.entry.skipped
            optional = [stored.variants, stored.pods, stored.kinships, stored.targets]
            if not is_whole or stored.format == 1:
                optional = list(map(_packed, Frame.optional_columns_of([frame])))
            elif stored.flags:
                optional[2] = _packed(frame._kinships_to_fold())
            if not is_whole:
                columns = pack_encoded(list(map(np.ascontiguousarray, frame.columns)))
            if any(optional):
                in_use = sum(bool(column) << number for number, column in enumerate(optional))
                opened.append((columns, msgspec.msgpack.encode([c or ZEROS for c in optional]), in_use))
            else:
                opened.append((columns, _NO_OPTIONAL_COLUMNS, 0))
        return opened

    def only_columns(self) -> Entry:
        """Returns its entry less the details and labels, for a reader that only opens it."""
        bare = replace(
            self._stored, catalog_version=self.catalog_version, details=b"", label_tables=[], listed=None
        )
        return replace(self.entry, payload=msgspec.msgpack.encode(bare))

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
        stored = self._stored
        if stored.format > 1 or not any(stored.sources):
            return self._unpack_optional(stored.variants)
        counts = [batch.count for batch in self.entry.batches]
        return self._kept(np.repeat(np.array(list(map(_unlabelled, stored.sources)), np.int64), counts))

    def pods(self) -> Integers | None:
        """As in `Rows`."""
        return self._unpack_optional(self._stored.pods)

    def targets(self) -> Integers | None:
        return self._unpack_optional(self._stored.targets)

    def kinships(self) -> Integers | None:
        kinships, flags = self._unpack_optional(self._stored.kinships), self._stored.flags
        if kinships is not None and flags:
            kinships |= self._kept(_decompressed(flags)) << _FLAGS_SHIFT
        return kinships

    def _kinships_to_fold(self) -> Integers | None:
        kinships, stored = self.kinships(), self._stored
        return (
            _as_folded(kinships, bool(stored.labelled_at))
            if kinships is not None and stored.flags
            else kinships
        )

    @cached_property
    def labelled_at(self) -> Integers | None:
        """For each row of placed telemetry that 0.8.0 stored: the position of one that has its labels.
        Otherwise 0. It stored -1 for the row itself, -2 for the next, and so on."""
        if not self._stored.labelled_at:
            return None
        places = self._kept(_decompressed(self._stored.labelled_at).cumsum())
        return np.where(places < 0, self.entry.first + np.arange(len(places)) - 1 - places, places)

    def sent_at(self, row: int) -> Sent | None:
        """The labels of a row of placed telemetry. None for any other row, and for those of `labelled_at`."""
        if not self._stored.label_tables:
            return None
        first, table = self._label_tables[bisect_right(self._label_tables, row, key=itemgetter(0)) - 1]
        sent = table.at(row - first) if table else None
        if sent and not sent.labels and (detail := self.detail(row)):
            return Sent(detail.labels or {}, sent.known)
        return sent

    @cached_property
    def _label_tables(self) -> list[tuple[int, LabelTable | None]]:
        """Each with its batch's first row."""
        tables = ((row, self._stored.label_tables[number]) for number, row in self._kept_batches())
        return [(row, LabelTable(zstd.decompressor.decompress(its)) if its else None) for row, its in tables]

    def labels(self, row: int) -> dict[str, str] | None:
        """Of any row, unless they are at the position that `labelled_at` gives."""
        holder = self.sent_at(row) or self.detail(row)
        return holder.labels if holder else None

    def _unpack_optional(self, packed: Packed | None) -> Integers | None:
        if packed is None:
            return None
        column = np.empty(sum(batch.count for batch in self.entry.batches), np.int64)
        unpack([packed], [len(column)], column)
        return self._kept(column)

    def _kept(self, column: Integers) -> Integers:
        batches, skipped = self.entry.batches, self.entry.skipped
        if skipped:
            column = column[
                np.repeat([n not in skipped for n in range(len(batches))], [b.count for b in batches])
            ]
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

    def detail(self, row: int) -> Detail | None:
        """As `details.get`, but it decodes no other."""
        details, places = self.located_details()
        start, end = _PLACE.unpack_from(places, 8 * row) if 0 <= 8 * row < len(places) else (0, 0)
        return _detail.decode(details[start:end]) if end else None

    def located_details(self) -> tuple[bytes, bytes]:
        """The details, still encoded, and the place of each row's among them."""
        if self._located is None:
            self._located = self._locate(zstd.decompressor.decompress(self._stored.details))
        return self._located

    def _locate(self, details: bytes) -> tuple[bytes, bytes]:
        firsts = [-1] * len(self.entry.batches)
        for number, row in self._kept_batches():
            firsts[number] = row
        return details, locate_details(details, firsts, self.entry.count)

    def events(self, catalog: Catalog, start: int, stop: int) -> list[Event]:
        """Rows `start` to `stop`, as they were sent."""
        series, ts, value = self.columns
        series, ts, value = series[start:stop], ts[start:stop], value[start:stop]
        signals, services, hosts, tenants = catalog.names_of(series)
        instances, nothing = catalog.instance_ids_of(series), repeat(None)
        if (pods := self.pods()) is not None:
            for names, mark in (instances, NO_INSTANCE), (hosts, NO_HOST):
                for row in np.flatnonzero(pods[start:stop] == mark).tolist():
                    names[row] = None
        fields = ts.tolist(), signals, services, hosts, tenants, _as_sent(value), nothing, nothing, instances
        events = list(map(Event, *fields))
        for row, detail in self.details.items():
            if start <= row < stop:
                event = events[row - start]
                event.text, event.labels = detail.text, detail.labels
                if detail.key is not None:
                    event.signal, event.service, event.host, event.tenant = detail.key
                if detail.key is not None or detail.instance is not None:
                    event.instance = detail.instance
                if detail.integer is not None:
                    event.value = int(detail.integer)
        for row, event in enumerate(events, start) if self._stored.label_tables else ():
            if not event.labels and (sent := self.sent_at(row)):
                event.labels = sent.labels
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
