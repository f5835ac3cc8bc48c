"""Finds the notices that need not be taken, when one entry has a flood of them for one service.

Each notice derives its service's timeline afresh, and a deploy resets every instance. But nothing is decided
within an entry, and a timeline keeps only its last few stints, with their repeats merged.

Invariant: it goes by one entry's notices of one service, so every fold passes over the same ones.
"""

import math
from bisect import bisect_right
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from galewatch.evidence.deploys.releases import UNKNOWN
from galewatch.evidence.deploys.updates.timeline import STINTS_MAX
from galewatch.evidence.frames.provenance import UNDATED
from galewatch.evidence.frames.samples import Samples
from galewatch.policy.world import World

FLOOD_MIN = 2 * STINTS_MAX
REPEATS_APART_S = 1.0
"""Of a flood's repeats, the first and the last in each such stretch count. No pause is so short."""


class _Notice(NamedTuple):
    ts: float
    row: int
    version: str


class Floods:
    """Of one run of samples, whose rows it is asked about in order."""

    def __init__(self, samples: Samples) -> None:
        self._samples, self._stop = samples, 0
        self._passed_over: set[int] = set()
        """Rows of the entry that ends before the row `_stop`."""

    def passes_over(self, row: int, world: World) -> bool:
        """The row's entry must have been resolved."""
        if row >= self._stop:
            samples = self._samples
            later = bisect_right(samples.spans, (samples.positions.item(row), math.inf))
            end = samples.spans[later][0] if later < len(samples.spans) else None
            self._stop = len(samples.series) if end is None else int(samples.positions.searchsorted(end))
            self._passed_over = self._among(row, samples.spans[later - 1][1], world)
        return row in self._passed_over

    def _among(self, start: int, time: float, world: World) -> set[int]:
        found, series = set[int](), self._samples.series
        if self._stop - start < FLOOD_MIN:
            return found
        rows = start + world.deploys_among(series[start : self._stop])
        rows = rows[series[rows].argsort(kind="stable")]
        numbers, firsts, counts = np.unique(series[rows], return_index=True, return_counts=True)
        for at in np.flatnonzero((counts >= FLOOD_MIN) & world.present[numbers]).tolist():
            found |= self._needless(rows[firsts[at] : firsts[at] + counts[at]].tolist(), time, world)
        return found

    def _needless(self, rows: list[int], time: float, world: World) -> set[int]:
        """Of one service. One with no date or no version leaves a hole, and is always taken."""
        samples, needless, notices = self._samples, set[int](), dict[tuple[float, str], _Notice]()
        samples.annotate(rows, world.policy.signals)
        for row in rows:
            is_dated = samples.kinships is None or not samples.kinships.item(row) & UNDATED
            if is_dated and (version := samples.version_at(row)) and version != UNKNOWN:
                needless.add(row)
                sent_ts = samples.ts.item(row)
                notices.setdefault((sent_ts, version), _Notice(min(sent_ts, time), row, version))
        stints = [list(its) for _, its in groupby(sorted(notices.values()), attrgetter("version"))]
        for stint in stints[-STINTS_MAX - 1 :]:
            for _, together in groupby(stint, lambda notice: notice.ts // REPEATS_APART_S):
                close = list(together)
                needless -= {close[0].row, close[-1].row}
        return needless
