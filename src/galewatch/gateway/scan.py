"""Finds a few series' events near a position. The log has no index by series, so every scan is bounded."""

import asyncio
import math
from bisect import bisect_right
from collections.abc import AsyncGenerator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.frame import Frame
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry, Kind

SCAN_POSITIONS_MAX = 20_000_000
STEP_POSITIONS = 60_000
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
    length = min(abs(end - start) + 1, SCAN_POSITIONS_MAX)

    def read_step(done: int) -> asyncio.Task[tuple[range, list[Entry]]]:
        near, far = start + way * done, start + way * (min(done + STEP_POSITIONS, length) - 1)
        return asyncio.create_task(_read(log, range(min(near, far), max(near, far) + 1)))

    reading = read_step(0)
    try:
        for done in range(STEP_POSITIONS, length + STEP_POSITIONS, STEP_POSITIONS):
            positions, entries = await reading
            if done < length:
                reading = read_step(done)
                await asyncio.sleep(0)  # The log reads the next step while this one is decoded.
            yield _search(entries, positions, wanted)[::way]
            entries = entries[::way]
            began = began or entries[0].time
            if abs(entries[-1].time - began) > within_s:
                return
    finally:
        if not reading.cancel() and not reading.cancelled():
            reading.exception()


async def _read(log: LogClient, positions: range) -> tuple[range, list[Entry]]:
    first, entries = positions.start, []
    while first < positions.stop:
        entries += [entry for entry in await log.entries_at(first, positions.stop - first) if entry.count]
        first = entries[-1].last + 1
    return positions, entries


def _search(entries: list[Entry], within: range, wanted: NDArray[np.bool_]) -> list[Found]:
    """All frames are decoded together: most are small, and would cost more in calls than in rows."""
    frames = [Frame(entry) for entry in entries if entry.kind is Kind.EVENTS]
    if not frames:
        return []
    columns, found = Frame.columns_of(frames), []
    rows = np.flatnonzero(wanted.take(columns[1], mode="clip"))
    for position, series, ts, value in zip(*(column[rows].tolist() for column in columns), strict=True):
        if position in within:
            frame = frames[bisect_right(frames, position, key=lambda one: one.entry.first) - 1]
            row = position - frame.entry.first
            source = next(source for start, source in reversed(frame.sources()) if start <= row)
            text = detail.text if (detail := frame.details.get(row)) else None
            found.append(Found(position, frame.entry.time, series, ts, value, text, source))
    return found
