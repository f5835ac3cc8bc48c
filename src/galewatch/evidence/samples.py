"""A run of events as bare columns: what the gate folds, and what it feeds to replicas."""

from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import accumulate
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch.evidence.columns import Floats, Integers
from galewatch.evidence.frame import Frame
from galewatch.log.entries import Entry, Kind
from galewatch.native.library import Columns, new_columns
from galewatch.native.planes import Packed, pack, unpack
from galewatch.policy.catalog import STRAY
from galewatch.policy.world import World

Span = tuple[int, float, str | None]
"""From this position on: the log time, and the batch's source."""


class PackedSamples(msgspec.Struct, frozen=True, array_like=True):
    offsets: Packed
    """From the first span's position."""
    series: Packed
    ts: Packed
    value: Packed
    count: int
    spans: list[Span]
    versions: dict[int, str]


Piece = PackedSamples | bytes
"""As it is, or compressed."""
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
            for row in np.flatnonzero(world.is_deploy.take(series, mode="clip")).tolist():
                number = bisect_right(starts, row) - 1
                detail = frames[number].details.get(row - starts[number])
                if detail and detail.text:
                    versions[positions.item(row)] = detail.text
        spans = [(f.entry.first + row, f.entry.time, source) for f in frames for row, source in f.sources()]
        return cls(positions, series, ts, value, spans, versions)

    @classmethod
    def gather(cls, columns: Columns, runs: Sequence["Samples"]) -> "Samples":
        """From rows that came out of these runs."""
        versions = {position: version for run in runs for position, version in run.versions.items()}
        return cls(*columns, [span for run in runs for span in run.spans], versions)

    def with_ts_capped(self, ahead_s: float) -> "Samples":
        if self.ts.max(initial=0) <= self.spans[0][1] + ahead_s:
            return self
        starts, times, _ = zip(*self.spans, strict=True)
        time = np.array(times)[np.searchsorted(starts, self.positions, side="right") - 1]
        return replace(self, ts=np.where(self.ts > time + ahead_s, time, self.ts))

    def select(self, rows: Integers | NDArray[np.bool_] | slice) -> "Samples":
        columns = self.positions[rows], self.series[rows], self.ts[rows], self.value[rows]
        return Samples(*columns, self.spans, self.versions)

    def pack(self, counts: Sequence[int]) -> list[PackedSamples]:
        """As consecutive pieces of so many rows."""
        first, pieces = self.spans[0][0], [pack(column, counts) for column in self.columns]
        pieces[0] = [Packed(positions.base - first, positions.planes) for positions in pieces[0]]
        return [
            PackedSamples(offsets, series, ts, value, count, self.spans, self.versions)
            for offsets, series, ts, value, count in zip(*pieces, counts, strict=True)
        ]

    @classmethod
    def unpack(cls, piece: Piece) -> "Samples":
        packed = _decoder.decode(zstandard.decompress(piece)) if isinstance(piece, bytes) else piece
        positions = Packed(packed.offsets.base + packed.spans[0][0], packed.offsets.planes)
        columns = new_columns(packed.count)
        for column, planes in zip(columns, (positions, packed.series, packed.ts, packed.value), strict=True):
            unpack([planes], [packed.count], column)
        return cls(*columns, packed.spans, packed.versions)


_NONE = Samples(*new_columns(0), [], {})


def _adopt_strays(frame: Frame, series: Integers, world: World) -> None:
    """A gateway learns of a new inventory a moment after it commits. Its events count all the same."""
    for row in np.flatnonzero(series == STRAY).tolist():
        key = frame.details[row].key
        if key is not None:
            series[row] = world.series_named(*key)
