"""Folds samples into conditions, one sample at a time, as the reference world words it.

Invariant: the changes returned are those that stepping through every sample would give. A series is
skipped for a stretch only if it is clear, no bad sample is in its run or in the stretch, and it cannot
expire there. Nothing but its newest `ts` could then change.
"""

import enum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch.check.fleet import Series
from galewatch.check.scan import RESET
from galewatch.check.terms import Epoch

IN_A_ROW = 3
EXPIRY_S = 120.0

_NEITHER, _BAD, _GOOD, _RESET = range(4)
"""What a sample says. A reset is no sample: the series' service was deployed."""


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


class Stretch(NamedTuple):
    """Consecutive entries under one policy and inventory."""

    first: int
    times: NDArray[np.float64]
    samples: NDArray[np.void]


class _Series:
    """A series that is being stepped through."""

    __slots__ = ("newest", "run", "says", "state")

    def __init__(self, newest: float) -> None:
        self.newest = newest
        self.state = State.CLEAR
        self.says = _NEITHER
        self.run = 0

    def expired(self, time: float) -> bool:
        return time - self.newest > EXPIRY_S and self.newest > -np.inf


class Conditions:
    def __init__(self, series: Series, epoch: Epoch) -> None:
        self._series = series
        self._newest = np.full(len(series.signal), -np.inf)
        self._unsettled: dict[int, _Series] = {}
        self._changes: list[Change] = []
        self._limits = np.array(epoch.terms.thresholds)[series.signal]
        self._listed = series.within(epoch.fleet)
        """Those that some inventory has had so far. One that has left still counts, in case it returns."""

    def changes(self) -> list[Change]:
        return sorted(self._changes, key=lambda change: change.position)

    def enter(self, epoch: Epoch) -> None:
        limits = np.array(epoch.terms.thresholds)[self._series.signal]
        for number, series in self._unsettled.items():
            if (limits[number] != self._limits[number]).any():
                series.run = 0
                if series.state is State.FIRING:
                    self._move(epoch.position, number, State.UNKNOWN, -np.inf)
        self._limits = limits
        self._listed |= self._series.within(epoch.fleet)

    def fold(self, stretch: Stretch) -> None:
        samples, end = stretch.samples, float(stretch.times[-1])
        samples = samples[self._listed[samples["series"]] | (samples["ts"] == RESET)]
        numbers, ts = samples["series"], samples["ts"]
        above, below = self._limits[numbers].T
        says = np.select(
            [ts == RESET, samples["value"] > above, samples["value"] < below], [_RESET, _BAD, _GOOD]
        )

        stepped = (end - self._newest > EXPIRY_S) & (self._newest > -np.inf)
        stepped[numbers[(says == _BAD) | (end - ts > EXPIRY_S)]] = True
        stepped[list(self._unsettled)] = True
        for number in np.flatnonzero(stepped).tolist():
            if number not in self._unsettled:
                self._unsettled[number] = _Series(float(self._newest[number]))

        chosen = stepped[numbers]
        positions = samples["position"][chosen]
        columns = (
            positions,
            numbers[chosen],
            says[chosen],
            ts[chosen],
            stretch.times[positions - stretch.first],
        )
        for position, number, said, at, time in zip(*(column.tolist() for column in columns), strict=True):
            self._expire(number, time, stretch)
            self._step(position, number, said, at, time)
        for number, series in list(self._unsettled.items()):
            self._expire(number, end, stretch)
            if series.state is State.CLEAR and series.says != _BAD:
                del self._unsettled[number]
        np.maximum.at(self._newest, numbers, ts)

    def _expire(self, number: int, time: float, stretch: Stretch) -> None:
        series = self._unsettled[number]
        if series.expired(time):
            series.run = 0
            if series.state is not State.UNKNOWN:
                position = stretch.first + int(np.argmax(stretch.times - series.newest > EXPIRY_S))
                self._move(position, number, State.UNKNOWN, -np.inf)

    def _step(self, position: int, number: int, says: int, ts: float, time: float) -> None:
        series = self._unsettled[number]
        series.newest = max(series.newest, ts)
        if series.expired(time):
            self._move(position, number, State.UNKNOWN, ts)
            return
        if says != _RESET and time - ts > EXPIRY_S:
            says = _NEITHER
        series.run = series.run + 1 if says == series.says else 1
        series.says = says
        if says == _RESET or (says == _GOOD and series.run == IN_A_ROW):
            self._move(position, number, State.CLEAR, ts)
        elif says == _BAD and series.run == IN_A_ROW:
            self._move(position, number, State.FIRING, ts)

    def _move(self, position: int, number: int, state: State, ts: float) -> None:
        series = self._unsettled[number]
        if series.state is not state:
            self._changes.append(Change(position, number, series.state, state, ts))
            series.state = state
