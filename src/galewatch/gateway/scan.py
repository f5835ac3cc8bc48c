"""Finds a few series' events near a position. The log has no index by series, so every scan is bounded."""

import math
from collections.abc import AsyncGenerator, Sequence
from typing import NamedTuple

import numpy as np

from galewatch.evidence.frame import Frame
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry, Kind

SCAN_POSITIONS_MAX = 20_000_000
STEP_POSITIONS = 30_000
"""A few milliseconds of decoding. Evidence goes on arriving between steps."""


class Found(NamedTuple):
    position: int
    time: float
    series: int
    ts: float
    value: float
    text: str | None
    source: str | None

    def reading(self, unknown_after_s: float) -> float:
        """Its value as conditions take it: one that arrived too late leads to neither state."""
        return math.nan if self.ts < self.time - unknown_after_s else self.value


async def scan(
    log: LogClient, series: Sequence[int], start: int, end: int, within_s: float
) -> AsyncGenerator[list[Found], None]:
    """From `start` to `end` inclusive, in either direction, a step at a time, for at most `within_s`."""
    way, began = 1 if start <= end else -1, None
    wanted = np.zeros(max(series, default=0) + 2, np.bool_)
    wanted[list(series)] = True
    for done in range(0, min(abs(end - start) + 1, SCAN_POSITIONS_MAX), STEP_POSITIONS):
        near = start + way * done
        far = near + way * (min(STEP_POSITIONS, abs(end - near) + 1) - 1)
        entries = await _read(log, min(near, far), max(near, far))
        found = []
        for entry in entries:
            if entry.kind is Kind.EVENTS:
                frame = Frame(entry)
                for row in np.flatnonzero(wanted.take(frame.columns[0], mode="clip")).tolist():
                    if min(near, far) <= entry.first + row <= max(near, far):
                        found.append(_found(frame, row))
        yield found[::way]
        entries = entries[::way]
        began = began or entries[0].time
        if abs(entries[-1].time - began) > within_s:
            return


async def _read(log: LogClient, first: int, last: int) -> list[Entry]:
    entries: list[Entry] = []
    while first <= last:
        entries += [entry for entry in await log.entries_at(first, last - first + 1) if entry.count]
        first = entries[-1].last + 1
    return entries


def _found(frame: Frame, row: int) -> Found:
    detail = frame.details.get(row)
    source = next(source for start, source in reversed(frame.sources()) if start <= row)
    series, ts, value = (column[row].item() for column in frame.columns)
    text = detail.text if detail else None
    return Found(frame.entry.first + row, frame.entry.time, series, ts, value, text, source)
