"""A run of events as bare columns: what the gate folds, and what it feeds to replicas.

A run is read with no regard to the policy or the inventory, which may change in the middle of it. Whoever
folds it uses a `Resolver`, which puts right the series that a gateway numbered by an older catalog.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import accumulate, pairwise
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.evidence.frame import Frame
from galewatch_compat.release_0_5_0.evidence.releases import bounded
from galewatch_compat.release_0_5_0.log.entries import Entry, Kind
from galewatch_compat.release_0_5_0.native.library import Columns, Floats, Integers, new_columns
from galewatch_compat.release_0_5_0.native.planes import Packed, pack, unpack
from galewatch_compat.release_0_5_0.policy.catalog import STRAY, Key
from galewatch_compat.release_0_5_0.policy.world import World

Span = tuple[int, float]
"""The log time from this position on."""

PACKED_ROWS_MIN = 5000
"""Fewer are quicker to send as plain bytes."""
_PLAIN_TYPES = "<u4", "<u4", "<f8", "<f8"


class PackedSamples(msgspec.Struct, frozen=True, array_like=True):
    offsets: Packed | bytes
    """From the first span's position."""
    series: Packed | bytes
    ts: Packed | bytes
    value: Packed | bytes
    count: int
    spans: list[Span]
    versions: dict[int, str]
    variants: Packed | None
    strays: dict[int, Key]
    catalog_versions: list[int]


_decoder = msgspec.msgpack.Decoder(PackedSamples)


def compress(pieces: Sequence[PackedSamples]) -> list[bytes]:
    """To about half, in one long step that frees the interpreter."""
    if not pieces:
        return []
    encoded: list[Any] = [msgspec.msgpack.encode(piece) for piece in pieces]
    compressed = zstandard.ZstdCompressor(level=1).multi_compress_to_buffer(encoded)
    return [compressed[number].tobytes() for number in range(len(pieces))]


@dataclass(frozen=True)
class Samples:
    positions: Integers
    series: Integers
    ts: Floats
    value: Floats
    spans: list[Span]
    versions: dict[int, str]
    """The text of deploy events, by position."""
    variants: Integers | None = None
    """None if all are plain."""
    strays: dict[int, Key] = field(default_factory=dict)
    """What events with no series named, by position."""
    catalog_versions: list[int] = field(default_factory=list)
    """Under which each span was numbered. Empty if they are all of the present catalog."""
    frames: Sequence[Frame] = ()
    """One for each span, if the run was read from the log. Then `annotate` fills the two dictionaries."""

    @property
    def columns(self) -> Columns:
        return self.positions, self.series, self.ts, self.value

    @classmethod
    def read(cls, entries: Sequence[Entry]) -> "Samples":
        """The events among some entries, in log order."""
        frames = [Frame(entry) for entry in entries if entry.kind is Kind.EVENTS and entry.count]
        if not frames:
            return _NONE
        columns, variants, start = Frame.columns_of(frames), None, 0
        for frame in frames:
            if (its := frame.variants()) is not None:
                variants = np.zeros_like(columns[1]) if variants is None else variants
                variants[start : start + len(its)] = its
            start += frame.entry.count
        spans = [(frame.entry.first, frame.entry.time) for frame in frames]
        return cls(*columns, spans, {}, variants, {}, [frame.catalog_version for frame in frames], frames)

    def annotate(self, rows: Iterable[int], signals: Container[str]) -> None:
        """Looks up these rows' text, and their names if they are strays of one of these signals.

        Details are decoded only when they are asked for, and a packed run has only those that were.
        """
        for row in rows if self.frames else ():
            position = self.positions.item(row)
            frame = self.frames[bisect_right(self.spans, (position, math.inf)) - 1]
            if (detail := frame.details.get(position - frame.entry.first)) is None:
                continue
            if detail.key:
                if detail.key[0] not in signals:
                    continue
                self.strays[position] = detail.key
            if text := detail.text or detail.integer:
                self.versions[position] = bounded(text)

    def version_at(self, row: int) -> str | None:
        """Of a deploy that has been annotated: its text, or else a build number that came as its value."""
        value = self.value.item(row)
        return self.versions.get(self.positions.item(row)) or (
            str(int(value)) if value.is_integer() else None
        )

    def resolved(self, world: World) -> "Samples":
        """For a reader that does not fold, of a run with no edit in it. Deploys are annotated."""
        resolver = Resolver(self)
        resolver.resolve_before(2**63 - 1, world)
        resolver.samples.annotate(world.deploys_among(resolver.samples.series).tolist(), world.policy.signals)
        return resolver.samples

    def select(self, rows: Integers | NDArray[np.bool_] | slice) -> "Samples":
        columns = self.positions[rows], self.series[rows], self.ts[rows], self.value[rows]
        variants = None if self.variants is None else self.variants[rows]
        return self.with_rows(columns, variants)

    def with_rows(self, columns: Sequence[NDArray[Any]], variants: Integers | None) -> "Samples":
        positions, series, ts, value = columns
        return replace(self, positions=positions, series=series, ts=ts, value=value, variants=variants)

    def split_after(self, position: int) -> tuple["Samples", "Samples"]:
        row = self.positions.searchsorted(position, "right")
        return self.select(slice(row)), self.select(slice(row, None))

    def pack(self, counts: Sequence[int]) -> list[PackedSamples]:
        """As consecutive pieces of so many rows."""
        first, pieces = self.spans[0][0], list[Sequence[Packed | bytes]]()
        if len(self.series) >= PACKED_ROWS_MIN:
            pieces.append(
                [Packed(piece.base - first, piece.planes) for piece in pack(self.positions, counts)]
            )
            pieces += [pack(column, counts) for column in self.columns[1:]]
        else:
            bounds = list(pairwise(accumulate(counts, initial=0)))
            for column, dtype in zip((self.positions - first, *self.columns[1:]), _PLAIN_TYPES, strict=True):
                pieces.append([column[start:stop].astype(dtype).tobytes() for start, stop in bounds])
        variants = [None] * len(counts) if self.variants is None else pack(self.variants, counts)
        return [
            PackedSamples(
                offsets,
                series,
                ts,
                value,
                count,
                self.spans,
                self.versions,
                its,
                self.strays,
                self.catalog_versions,
            )
            for (offsets, series, ts, value), count, its in zip(
                zip(*pieces, strict=True), counts, variants, strict=True
            )
        ]

    @classmethod
    def unpack(cls, piece: PackedSamples | bytes) -> "Samples":
        """Of a piece as it is, or compressed."""
        packed = _decoder.decode(zstandard.decompress(piece)) if isinstance(piece, bytes) else piece
        columns, sent = new_columns(packed.count), (packed.offsets, packed.series, packed.ts, packed.value)
        for column, one, dtype in zip(columns, sent, _PLAIN_TYPES, strict=True):
            if isinstance(one, Packed):
                unpack([one], [packed.count], column)
            else:
                column[:] = np.frombuffer(one, dtype)
        np.add(columns[0], packed.spans[0][0], out=columns[0])
        variants = None
        if packed.variants is not None:
            unpack([packed.variants], [packed.count], variants := np.empty(packed.count, np.int64))
        return cls(*columns, packed.spans, packed.versions, variants, packed.strays, packed.catalog_versions)


_NONE = Samples(*new_columns(0), [], {})


class Resolver:
    """A gateway learns of a change a moment after it commits, and its events count all the same. So a stray
    may have a series by now. And after a long lag, a series' slot may have gone to another subject."""

    def __init__(self, samples: Samples) -> None:
        self.samples = replace(samples, series=samples.series.copy())
        """Its series are right as far as they have been resolved. The original's stay as they were sent."""
        self._strays = samples.positions[samples.series == STRAY]
        self._done = 0

    def resolve_before(self, end: int, world: World) -> None:
        """The world must not have changed among the events since the last call."""
        samples, catalog, spans = self.samples, world.catalog, self.samples.spans
        start, self._done = self._done, bisect_left(spans, (end,), self._done)
        for span, version in enumerate(samples.catalog_versions[start : self._done], start):
            if version < catalog.epoch_start or (version < catalog.version and len(self._strays)):
                bounds = spans[span][0], spans[span + 1][0] if span + 1 < len(spans) else 2**63 - 1
                self._put_right(bounds, version, world)

    def _put_right(self, bounds: tuple[int, int], version: int, world: World) -> None:
        samples, (first, stop) = self.samples, self._strays.searchsorted(bounds)
        rows = samples.positions.searchsorted(self._strays[first:stop]).tolist() if first < stop else []
        if version < world.catalog.epoch_start:
            first, stop = samples.positions.searchsorted(bounds)
            reused = first + np.flatnonzero(world.catalog.freed_at(samples.series[first:stop]) > version)
            samples.series[reused] = STRAY
            rows += reused.tolist()
        samples.annotate(rows, world.policy.signals)
        for row in rows:
            if key := samples.strays.get(samples.positions.item(row)):
                samples.series[row] = world.series_named(*key)
