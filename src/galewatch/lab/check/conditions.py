"""Folds samples into conditions, one sample at a time, as the reference world words it.

Invariant: the changes returned are those that stepping through every sample would give. A sample is skipped
only if its series can neither expire nor be reset in the stretch, and either the last three said the same,
or the series is clear with no bad sample in its run or in the stretch. Nothing but the series' newest `ts`
could then change.
"""

import enum
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from galewatch.lab.check.fleet import Series
from galewatch.lab.check.scan import Deploy, Samples
from galewatch.lab.check.terms import Epoch

IN_A_ROW = 3
EXPIRY_S = 120.0
_NEVER = -np.inf

_NEITHER, _BAD, _GOOD, _RESET = range(4)
"""What a sample says. A reset is no sample: the series' service was deployed."""
_ALL_BUT_BAD = 1 << _NEITHER | 1 << _GOOD


class State(enum.IntEnum):
    CLEAR = 0
    FIRING = 1
    UNKNOWN = 2
    PRESUMED = 3
    """Unknown, but it would be firing had an edit of its thresholds not ended its run of bad samples."""


class Change(NamedTuple):
    """From clear to clear, it is the first healthy run since the series returned to the inventory."""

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
    samples: Samples
    deploys: list[Deploy]

    def split(self, position: int) -> tuple["Stretch", "Stretch"]:
        """At an entry that is no event, and which both parts keep."""
        entries, before = position - self.first, self.samples.position < position
        early = [deploy for deploy in self.deploys if deploy.position < position]
        return (
            Stretch(self.first, self.times[: entries + 1], self.samples.only(before), early),
            Stretch(position, self.times[entries:], self.samples.only(~before), self.deploys[len(early) :]),
        )


class _Series:
    """A series that is being stepped through."""

    __slots__ = ("carried", "good_since_return", "newest", "run", "says", "state")

    def __init__(self) -> None:
        self.newest = _NEVER
        self.state = State.CLEAR
        self.says = _NEITHER
        self.run = 0
        self.carried = 0
        """The bad samples that came just before this run, and that edits cut off from it."""
        self.good_since_return: int | None = None
        """In a row, from its return to the inventory until they make a run."""

    def expired(self, time: float) -> bool:
        return time - self.newest > EXPIRY_S and self.newest > _NEVER


class Conditions:
    def __init__(self, series: Series, epoch: Epoch) -> None:
        self._series = series
        self._newest = np.full(len(series.signal), _NEVER)
        self._unsettled: dict[int, _Series] = {}
        self._oldest = np.inf
        """No series that has been heard from has an older newest sample."""
        self._harmless = np.full(len(series.signal), _ALL_BUT_BAD, np.int8)
        """For each series, a bit for each thing that a sample could say and change nothing."""
        self._changes: list[Change] = []
        self._limits = np.array(epoch.terms.thresholds)
        self._listed = series.within(epoch.fleet)
        """Those that some inventory has had so far. One that has left still counts, in case it returns."""
        self._present = self._listed

    def changes(self) -> list[Change]:
        return sorted(self._changes, key=lambda change: change.position)

    def enter(self, epoch: Epoch) -> None:
        limits = np.array(epoch.terms.thresholds)
        redefined = (limits != self._limits).any(axis=1)
        for number, series in self._unsettled.items():
            if redefined[self._series.signal[number]]:
                if series.state in (State.FIRING, State.PRESUMED):
                    self._move(epoch.position, number, State.PRESUMED, _NEVER)
                elif series.run > 0 and series.says == _BAD:
                    self._move(epoch.position, number, State.UNKNOWN, _NEVER)
                    series.carried += series.run
                series.run = self._harmless[number] = 0
        present = self._series.within(epoch.fleet)
        for number in np.flatnonzero(present & self._listed & ~self._present).tolist():
            self._unsettled.setdefault(number, _Series()).good_since_return = self._harmless[number] = 0
        self._limits, self._listed, self._present = limits, self._listed | present, present

    def fold(self, stretch: Stretch) -> None:
        samples, end = stretch.samples, float(stretch.times[-1])
        if not (listed := self._listed[samples.series]).all():
            samples = samples.only(listed)
        signals = self._series.signal[samples.series]
        bad, good = samples.value > self._limits[:, 0][signals], samples.value < self._limits[:, 1][signals]
        says = (_BAD * bad + _GOOD * good).astype(np.int8)
        resets = [
            (deploy.position, number, _RESET, _NEVER)
            for deploy in stretch.deploys
            for number in self._series.of_service(deploy.subject.id)
        ]
        # Every row of these counts, since it may meet an expiry or a reset.
        touchy = {*self._silent(end, samples), *samples.series[end - samples.ts > EXPIRY_S].tolist()}
        touchy.update(number for _, number, _, _ in resets)
        harmless = (self._harmless[samples.series] >> says & 1).astype(np.bool_)
        stepped = touchy.union(samples.series[~harmless].tolist())
        for number in stepped:
            self._unsettled.setdefault(number, _Series()).newest = float(self._newest[number])

        rows = np.flatnonzero(np.isin(samples.series, np.fromiter(stepped, np.int64), kind="table"))
        rows = rows[~_repeats(samples.series[rows], says[rows]) | np.isin(samples.series[rows], list(touchy))]
        columns = samples.position[rows], samples.series[rows], says[rows], samples.ts[rows]
        for position, number, said, ts in sorted(
            [*zip(*(each.tolist() for each in columns), strict=True), *resets]
        ):
            time = float(stretch.times[position - stretch.first])
            self._expire(number, time, stretch)
            self._step(position, number, said, ts, time)
        for number in stepped:
            self._expire(number, end, stretch)
            self._settle(number)
        # NumPy is 20 times slower here with a type that came from another process.
        np.maximum.at(self._newest, samples.series, samples.ts.view(np.float64))

    def _silent(self, end: float, samples: Samples) -> list[int]:
        """The series that had expired by `end`, going by their samples before these."""
        silent = []
        if end - self._oldest > EXPIRY_S:
            heard = self._newest > _NEVER
            self._oldest = self._newest.min(initial=np.inf, where=heard)
            silent = np.flatnonzero(heard & (end - self._newest > EXPIRY_S)).tolist()
        self._oldest = samples.ts.min(initial=self._oldest)
        return silent

    def _settle(self, number: int) -> None:
        series = self._unsettled[number]
        if series.good_since_return is not None:
            self._harmless[number] = 0
        elif series.state is State.CLEAR and series.says != _BAD:
            del self._unsettled[number]
            self._harmless[number] = _ALL_BUT_BAD
        else:
            self._harmless[number] = 1 << series.says if series.run >= IN_A_ROW else 0

    def _expire(self, number: int, time: float, stretch: Stretch) -> None:
        series = self._unsettled[number]
        if series.expired(time):
            series.run = series.carried = 0
            if series.state is not State.UNKNOWN:
                position = stretch.first + int(np.argmax(stretch.times - series.newest > EXPIRY_S))
                self._move(position, number, State.UNKNOWN, _NEVER)

    def _step(self, position: int, number: int, says: int, ts: float, time: float) -> None:
        series = self._unsettled[number]
        series.newest = max(series.newest, ts)
        if series.expired(time):
            self._move(position, number, State.UNKNOWN, ts)
            return
        if says != _RESET and time - ts > EXPIRY_S:
            if (series.state, says) in ((State.CLEAR, _BAD), (State.FIRING, _GOOD)):
                self._move(position, number, State.UNKNOWN, ts)  # A backfill disagrees with the present.
            says = _NEITHER
        if series.state is State.PRESUMED and says in (_NEITHER, _GOOD):
            self._move(position, number, State.UNKNOWN, ts)
        if series.good_since_return is not None:
            series.good_since_return = (series.good_since_return + 1) * (says == _GOOD)
            if series.good_since_return == IN_A_ROW:
                series.good_since_return = None
                if series.state is State.CLEAR:
                    self._changes.append(Change(position, number, State.CLEAR, State.CLEAR, ts))
        series.run = series.run + 1 if says == series.says else 1
        series.says, series.carried = says, series.carried * (says == _BAD)
        if says == _RESET or (says == _GOOD and series.run == IN_A_ROW):
            self._move(position, number, State.CLEAR, ts)
        elif says == _BAD and series.run == IN_A_ROW:
            self._move(position, number, State.FIRING, ts)
        elif series.state is State.UNKNOWN and series.carried and series.carried + series.run >= IN_A_ROW:
            self._move(position, number, State.PRESUMED, ts)

    def _move(self, position: int, number: int, state: State, ts: float) -> None:
        series = self._unsettled[number]
        if series.state is not state:
            self._changes.append(Change(position, number, series.state, state, ts))
            series.state = state


def _repeats(series: NDArray[np.int64], says: NDArray[np.int8]) -> NDArray[np.bool_]:
    """The rows that say what the last three of their series said."""
    order = series.argsort(kind="stable")
    sorted_series, sorted_says = series[order], says[order]
    same = (sorted_series[1:] == sorted_series[:-1]) & (sorted_says[1:] == sorted_says[:-1])
    repeats = np.zeros(len(series), np.bool_)
    if len(same) >= IN_A_ROW:
        repeats[order[IN_A_ROW:]] = sliding_window_view(same, IN_A_ROW).all(axis=1)
    return repeats
