"""A run of events as bare columns: what the gate folds, and what it feeds to replicas."""

from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch.evidence.frame import Detail, Frame
from galewatch.evidence.releases import bounded
from galewatch.evidence.variants import EARLY
from galewatch.log.entries import Entry, Kind
from galewatch.native.library import Columns, Floats, Integers, new_columns
from galewatch.native.planes import Packed, pack, unpack
from galewatch.policy.catalog import STRAY, Key
from galewatch.policy.world import World

Span = tuple[int, float]
"""The log time from this position on."""

PACKED_ROWS_MIN = 500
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
    """The text of each deploy event, by position."""
    variants: Integers | None = None
    """None if all are plain."""
    strays: dict[int, Key] = field(default_factory=dict)
    """What each fact or deploy with no series named, by position. Only a gate needs them."""

    @property
    def columns(self) -> Columns:
        return self.positions, self.series, self.ts, self.value

    @classmethod
    def read(cls, entries: Sequence[Entry], world: World) -> "Samples":
        """The events among some entries, in log order."""
        frames = [Frame(entry) for entry in entries if entry.kind is Kind.EVENTS and entry.count]
        if not frames:
            return _NONE
        positions, series, ts, value = Frame.columns_of(frames)
        starts = list(accumulate((frame.entry.count for frame in frames), initial=0))
        for frame, start in zip(frames, starts, strict=False):
            if frame.catalog_version < world.catalog.version:
                _adopt_strays(frame, series[start : start + frame.entry.count], world)
        variants = None
        for frame, start in zip(frames, starts, strict=False):
            if (its := frame.variants()) is not None:
                variants = np.zeros(len(series), np.int64) if variants is None else variants
                variants[start : start + len(its)] = its
        versions, strays = {}, {}
        early = [] if variants is None else np.flatnonzero(variants == EARLY).tolist()
        for row in world.deploys_among(series).tolist() + early:
            number, position = bisect_right(starts, row) - 1, positions.item(row)
            detail = frames[number].details.get(row - starts[number]) or Detail(row)
            if version := version_of(detail, value.item(row)):
                versions[position] = version
            if detail.key and series[row] == STRAY:
                strays[position] = detail.key
        spans = [(frame.entry.first, frame.entry.time) for frame in frames]
        return cls(positions, series, ts, value, spans, versions, variants, strays)

    def select(self, rows: Integers | NDArray[np.bool_] | slice) -> "Samples":
        columns = self.positions[rows], self.series[rows], self.ts[rows], self.value[rows]
        variants = None if self.variants is None else self.variants[rows]
        return Samples(*columns, self.spans, self.versions, variants, self.strays)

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
            PackedSamples(offsets, series, ts, value, count, self.spans, self.versions, its)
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
        return cls(*columns, packed.spans, packed.versions, variants)


_NONE = Samples(*new_columns(0), [], {})


def version_of(detail: Detail, value: float) -> str | None:
    """That of a deploy event: its text, or else a build number that came as its value."""
    version = detail.text or detail.integer or (str(int(value)) if value.is_integer() else None)
    return version and bounded(version)


def _adopt_strays(frame: Frame, series: Integers, world: World) -> None:
    """A gateway learns of a new inventory a moment after it commits. Its events count all the same."""
    for row in np.flatnonzero(series == STRAY).tolist():
        key = frame.details[row].key
        if key is not None:
            series[row] = world.series_named(*key)
