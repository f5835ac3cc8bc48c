"""A run of events as bare columns: what the gate folds, and what it feeds to replicas."""

from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, replace
from operator import attrgetter, itemgetter

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.columns import Floats, Integers
from galewatch.evidence.frame import Frame
from galewatch.log.entries import Entry
from galewatch.policy.catalog import STRAY
from galewatch.policy.world import World

Span = tuple[int, float, str | None]
"""From this position on: the log time, and the batch's source."""


class PackedSamples(msgspec.Struct, frozen=True, array_like=True):
    offsets: bytes
    series: bytes
    ts: bytes
    value: bytes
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
        for frame in frames:
            if frame.catalog_version < world.catalog.version:
                _adopt_strays(frame, world)
        positions = np.concatenate([np.arange(entry.first, entry.last + 1) for entry in entries])
        series, versions = np.concatenate([frame.series for frame in frames]), {}
        for position in positions[world.is_deploy[series]].tolist():
            frame = frames[bisect_right(entries, position, key=attrgetter("first")) - 1]
            detail = frame.details.get(position - frame.entry.first)
            if detail and detail.text:
                versions[position] = detail.text
        return cls(
            positions,
            series,
            np.concatenate([frame.ts for frame in frames]),
            np.concatenate([frame.value for frame in frames]),
            [(f.entry.first + row, f.entry.time, source) for f in frames for row, source in f.sources()],
            versions,
        )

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

    def select(self, rows: Integers | NDArray[np.bool_]) -> "Samples":
        columns = self.positions[rows], self.series[rows], self.ts[rows], self.value[rows]
        return Samples(*columns, self.spans, self.versions)

    def pack(self) -> PackedSamples:
        offsets = (self.positions - self.spans[0][0]).astype("<u4").tobytes()
        series = self.series.astype("<u4").tobytes()
        return PackedSamples(
            offsets, series, self.ts.tobytes(), self.value.tobytes(), self.spans, self.versions
        )

    @classmethod
    def unpack(cls, packed: PackedSamples) -> "Samples":
        return cls(
            np.frombuffer(packed.offsets, "<u4").astype(np.int64) + packed.spans[0][0],
            np.frombuffer(packed.series, "<u4").astype(np.int64),
            np.frombuffer(packed.ts, np.float64),
            np.frombuffer(packed.value, np.float64),
            packed.spans,
            packed.versions,
        )


def _adopt_strays(frame: Frame, world: World) -> None:
    """A gateway learns of a new inventory a moment after it commits. Its events count all the same."""
    for row in np.flatnonzero(frame.series == STRAY).tolist():
        key = frame.details[row].key
        if key is not None:
            frame.series[row] = world.series_named(*key)
