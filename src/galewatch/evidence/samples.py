"""A run of events as bare columns: what the gate folds, and what it feeds to replicas."""

from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import accumulate
from operator import itemgetter

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.columns import (
    Floats,
    Integers,
    Packed,
    pack_floats,
    pack_integers,
    unpack_floats,
    unpack_integers,
)
from galewatch.evidence.frame import Frame
from galewatch.log.entries import Entry
from galewatch.policy.catalog import STRAY
from galewatch.policy.world import World

Span = tuple[int, float, str | None]
"""From this position on: the log time, and the batch's source."""


class PackedSamples(msgspec.Struct, frozen=True, array_like=True):
    offsets: bytes | Packed
    series: bytes | Packed
    ts: bytes | Packed
    value: bytes | Packed
    count: int
    spans: list[Span]
    versions: dict[int, str]


@dataclass(frozen=True)
class Samples:
    positions: Integers
    series: Integers
    ts: Floats
    value: Floats
    spans: list[Span]
    versions: dict[int, str]
    """The text of each deploy event, by position."""

    @classmethod
    def read(cls, entries: Sequence[Entry], world: World) -> "Samples":
        """From entries that hold events, in log order."""
        frames = [Frame(entry) for entry in entries]
        series, ts, value = Frame.columns_of(frames)
        starts = list(accumulate((entry.count for entry in entries), initial=0))
        gaps = [entry.first - start for entry, start in zip(entries, starts, strict=False)]
        positions = np.arange(len(series)) + np.repeat(gaps, [entry.count for entry in entries])
        for frame, start in zip(frames, starts, strict=False):
            if frame.catalog_version < world.catalog.version:
                _adopt_strays(frame, series[start : start + frame.entry.count], world)
        versions = {}
        for row in np.flatnonzero(world.is_deploy.take(series, mode="clip")).tolist():
            number = bisect_right(starts, row) - 1
            detail = frames[number].details.get(row - starts[number])
            if detail and detail.text:
                versions[row + gaps[number]] = detail.text
        spans = [(f.entry.first + row, f.entry.time, source) for f in frames for row, source in f.sources()]
        return cls(positions, series, ts, value, spans, versions)

    @classmethod
    def join(cls, runs: Sequence["Samples"]) -> "Samples":
        if len(runs) == 1:
            return runs[0]
        return cls(
            np.concatenate([run.positions for run in runs]),
            np.concatenate([run.series for run in runs]),
            np.concatenate([run.ts for run in runs]),
            np.concatenate([run.value for run in runs]),
            [span for run in runs for span in run.spans],
            {position: version for run in runs for position, version in run.versions.items()},
        )

    def span_at(self, position: int) -> Span:
        return self.spans[bisect_right(self.spans, position, key=itemgetter(0)) - 1]

    def with_ts_capped(self, ahead_s: float) -> "Samples":
        if self.ts.max(initial=0) <= self.spans[0][1] + ahead_s:
            return self
        starts, times, _ = zip(*self.spans, strict=True)
        time = np.array(times)[np.searchsorted(starts, self.positions, side="right") - 1]
        return replace(self, ts=np.where(self.ts > time + ahead_s, time, self.ts))

    def select(self, rows: Integers | NDArray[np.bool_] | slice) -> "Samples":
        columns = self.positions[rows], self.series[rows], self.ts[rows], self.value[rows]
        return Samples(*columns, self.spans, self.versions)

    def between(self, first: int, last: int) -> "Samples":
        """By position, inclusive."""
        start, stop = self.positions.searchsorted((first, last + 1)).tolist()
        spans = self.spans[bisect_right(self.spans, first, key=itemgetter(0)) - 1 :]
        spans = spans[: bisect_right(spans, last, key=itemgetter(0))]
        return replace(self.select(slice(start, stop)), spans=spans)

    def pack(self, compact: bool) -> PackedSamples:
        """`compact` halves the bytes, which is worth its cost if they cross a network."""

        def integers(column: Integers) -> bytes | Packed:
            return pack_integers(column) if compact else column.astype("<u4").tobytes()

        def floats(column: Floats) -> bytes | Packed:
            return pack_floats(column) if compact else column.tobytes()

        offsets, series = integers(self.positions - self.spans[0][0]), integers(self.series)
        ts, value = floats(self.ts), floats(self.value)
        return PackedSamples(offsets, series, ts, value, len(self.series), self.spans, self.versions)

    @classmethod
    def unpack(cls, packed: PackedSamples) -> "Samples":
        def integers(column: bytes | Packed) -> Integers:
            if isinstance(column, Packed):
                return unpack_integers([column], [packed.count])
            return np.frombuffer(column, "<u4").astype(np.int64)

        def floats(column: bytes | Packed) -> Floats:
            return (
                unpack_floats([column], [packed.count])
                if isinstance(column, Packed)
                else np.frombuffer(column)
            )

        positions, series = integers(packed.offsets) + packed.spans[0][0], integers(packed.series)
        return cls(positions, series, floats(packed.ts), floats(packed.value), packed.spans, packed.versions)


def _adopt_strays(frame: Frame, series: Integers, world: World) -> None:
    """A gateway learns of a new inventory a moment after it commits. Its events count all the same."""
    for row in np.flatnonzero(series == STRAY).tolist():
        key = frame.details[row].key
        if key is not None:
            series[row] = world.series_named(*key)
