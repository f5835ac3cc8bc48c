"""Folds samples into conditions, one sample at a time, as the reference world words it.

Invariant: the changes returned are those that stepping through every sample would give. A series is
skipped for a page only if it is clear, no bad sample is in its run or in the page, and it cannot expire
there. Nothing but its newest `ts` could then change.
"""

import enum
from typing import NamedTuple

import numpy as np

from galewatch.check.scan import Columns, Says

IN_A_ROW = 3
EXPIRY_S = 120.0


class State(enum.IntEnum):
    CLEAR = 0
    FIRING = 1
    UNKNOWN = 2


class Change(NamedTuple):
    position: int
    series: int
    before: State
    after: State
    ts: float
    """Of the sample that caused it, if one did."""


class _Series:
    """A series that is being stepped through."""

    __slots__ = ("newest", "run", "says", "state")

    def __init__(self, newest: float) -> None:
        self.newest = newest
        self.state = State.CLEAR
        self.says: int = Says.NEITHER
        self.run = 0

    def expired(self, time: float) -> bool:
        return self.newest > -np.inf and time - self.newest > EXPIRY_S


class Conditions:
    def __init__(self, series_count: int) -> None:
        self._newest = np.full(series_count, -np.inf)
        self._unsettled: dict[int, _Series] = {}
        self._changes: list[Change] = []

    def changes(self) -> list[Change]:
        return sorted(self._changes, key=lambda change: change.position)

    def fold(self, page: Columns) -> None:
        samples, first, end = page.samples, int(page.positions[0]), float(page.times[-1])
        stepped = (end - self._newest > EXPIRY_S) & (self._newest > -np.inf)
        stepped[samples["series"][(samples["says"] == Says.BAD) | (end - samples["ts"] > EXPIRY_S)]] = True
        stepped[list(self._unsettled)] = True
        for number in np.flatnonzero(stepped).tolist():
            if number not in self._unsettled:
                self._unsettled[number] = _Series(float(self._newest[number]))

        chosen = samples[stepped[samples["series"]]]
        times = page.times[chosen["position"] - first].tolist()
        for (position, number, says, ts), time in zip(chosen.tolist(), times, strict=True):
            self._expire(number, time, page)
            self._step(position, number, says, ts, time)
        for number, series in list(self._unsettled.items()):
            self._expire(number, end, page)
            if series.state is State.CLEAR and series.says != Says.BAD:
                del self._unsettled[number]
        np.maximum.at(self._newest, samples["series"], samples["ts"])

    def _expire(self, number: int, time: float, page: Columns) -> None:
        series = self._unsettled[number]
        if series.expired(time):
            series.run = 0
            if series.state is not State.UNKNOWN:
                position = page.positions[np.argmax(page.times - series.newest > EXPIRY_S)]
                self._move(int(position), number, State.UNKNOWN, -np.inf)

    def _step(self, position: int, number: int, says: int, ts: float, time: float) -> None:
        series = self._unsettled[number]
        series.newest = max(series.newest, ts)
        if series.expired(time):
            self._move(position, number, State.UNKNOWN, ts)
            return
        if says != Says.RESET and time - ts > EXPIRY_S:
            says = Says.NEITHER
        series.run = series.run + 1 if says == series.says else 1
        series.says = says
        if says == Says.RESET or (says == Says.GOOD and series.run == IN_A_ROW):
            self._move(position, number, State.CLEAR, ts)
        elif says == Says.BAD and series.run == IN_A_ROW:
            self._move(position, number, State.FIRING, ts)

    def _move(self, position: int, number: int, state: State, ts: float) -> None:
        series = self._unsettled[number]
        if series.state is not state:
            self._changes.append(Change(position, number, series.state, state, ts))
            series.state = state
