"""A run of events as bare columns: what the gate folds, and what it feeds to replicas."""

from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import accumulate, pairwise
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch.evidence.frame import Frame
from galewatch.log.entries import Entry, Kind
from galewatch.native.library import Columns, Floats, Integers, new_columns
from galewatch.native.planes import Packed, pack, unpack
from galewatch.policy.catalog import STRAY
from galewatch.policy.world import World

Span = tuple[int, float, str | None]
"""From this position on: the log time, and the batch's source."""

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
        versions = {}
        if any(frame.has_details for frame in frames):
            for row in world.deploys_among(series).tolist():
                number = bisect_right(starts, row) - 1
                detail = frames[number].details.get(row - starts[number])
                if detail and detail.text:
                    versions[positions.item(row)] = detail.text
        spans = [(f.entry.first + row, f.entry.time, source) for f in frames for row, source in f.sources()]
        return cls(positions, series, ts, value, spans, versions)

    def with_ts_capped(self, ahead_s: float) -> "Samples":
        if self.ts.max(initial=0) <= self.spans[0][1] + ahead_s:
            return self
        starts, times, _ = zip(*self.spans, strict=True)
        time = np.array(times)[np.searchsorted(starts, self.positions, side="right") - 1]
        return replace(self, ts=np.where(self.ts > time + ahead_s, time, self.ts))

    def select(self, rows: Integers | NDArray[np.bool_] | slice) -> "Samples":
        columns = self.positions[rows], self.series[rows], self.ts[rows], self.value[rows]
        return Samples(*columns, self.spans, self.versions)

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
        return [
            PackedSamples(offsets, series, ts, value, count, self.spans, self.versions)
            for offsets, series, ts, value, count in zip(*pieces, counts, strict=True)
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
        return cls(*columns, packed.spans, packed.versions)


_NONE = Samples(*new_columns(0), [], {})


def _adopt_strays(frame: Frame, series: Integers, world: World) -> None:
    """A gateway learns of a new inventory a moment after it commits. Its events count all the same."""
    for row in np.flatnonzero(series == STRAY).tolist():
        key = frame.details[row].key
        if key is not None:
            series[row] = world.series_named(*key)
