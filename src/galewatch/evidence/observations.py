"""Folds samples into conditions, facts and releases. The gate and each replica keep their own.

Invariant: the result depends on the samples and their order, never on how they were cut into runs.

Nearly every sample changes nothing: a healthy series stays healthy, a firing one keeps firing. So each
series has a *quiet range* of values, and one pass over the columns finds the few series that left theirs.
Only those series' samples are stepped through one by one.

A sample with a `source` comes from a sender that retries and may have a twin, such as Prometheus. It
counts only if it is its series' newest, and only towards that source's own run.
"""

import enum
import math
from collections.abc import Iterable
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.columns import Floats, Integers
from galewatch.evidence.samples import Samples
from galewatch.policy.catalog import STRAY
from galewatch.policy.schema import Condition
from galewatch.policy.world import World

FUTURE_S_MAX = 600.0
"""A sample dated further ahead of log time counts as dated now, or it would be the newest for ever."""

# A series' row in the table: 32 bytes, so that a sample touches one cache line.
_LOW, _HIGH, _NEWEST, _CHANGED = range(4)
_CACHED_ROWS = 6144
"""So many rows are still in the cache when they are written, after they were read."""
_ALWAYS_QUIET, _NEVER_QUIET = (-math.inf, math.inf), (math.inf, -math.inf)
_DORMANT = math.inf, math.inf
"""The range of an unknown series with no run: every fresh sample matters, and no old one."""


class State(enum.StrEnum):
    CLEAR = "clear"
    FIRING = "firing"
    UNKNOWN = "unknown"


class Cell(msgspec.Struct, array_like=True, gc=False):
    """One condition on one series. A clear one with no run under way has no cell."""

    series: int
    condition: str
    state: State = State.CLEAR
    since: int = 0
    proof: list[int] = []
    """The positions of the samples that brought it to this state."""
    toward: State = State.FIRING
    runs: dict[str, list[int]] = {}
    """For each source, the positions of its samples in a row that lead `toward` another state."""
    interval_s: float = 0
    """Between the newest sample of the run and the one before it, or 0 if there was none."""

    @property
    def run(self) -> int:
        return max(map(len, self.runs.values()), default=0)


class Deploy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    position: int
    ts: float
    version: str


class Observed(msgspec.Struct, frozen=True):
    """What a checkpoint keeps of some series."""

    series: bytes
    """A bit for each series: whether it is included."""
    columns: bytes
    cells: list[Cell]
    facts: dict[int, float]
    deploys: dict[int, tuple[Deploy, Deploy]]


class Watcher(Protocol):
    def condition_moved(self, cell: Cell, was: State, position: int, interval_s: float) -> None:
        """A run began, grew or broke, or the state changed. The interval is NaN at a first sample."""

    def fact_seen(self, series: int, position: int, value: float) -> None: ...

    def deploy_seen(self, series: int, deploy: Deploy, time: float) -> None:
        """Called before the deploy takes effect."""


class Observations:
    def __init__(self, world: World, watcher: Watcher) -> None:
        self.world = world
        self._watcher = watcher
        self._table = np.zeros((world.catalog.size, 4))
        self._table[:, _LOW : _HIGH + 1] = _ALWAYS_QUIET
        self._table[:, _NEWEST] = math.nan
        self._scalars = self._table.data.cast("B").cast("d")
        self._stirred = np.zeros(world.catalog.size, np.bool_)
        self.has_cell = np.zeros(world.catalog.size, np.bool_)
        self.cells: dict[tuple[int, str], Cell] = {}
        self.facts: dict[int, float] = {}
        self.deploys: dict[int, tuple[Deploy, Deploy]] = {}
        """By a service's deploy series: its latest deploy, and the one before."""
        conditions = world.policy.conditions.items()
        self._conditions = {
            signal: {name: condition for name, condition in conditions if condition.signal == signal}
            for signal in world.policy.signals
        }
        for signal, series in world.series.items():
            self._table[series, _LOW : _HIGH + 1] = self._quiet_range(signal, STRAY)

    # Questions

    def changed_at(self, series: int) -> int:
        """The position at which a series' fact, or the state of one of its conditions, last changed."""
        return int(self._scalars[series * 4 + _CHANGED])

    def newest(self, series: int) -> float:
        """The greatest `ts` of a series, or NaN if it has never reported."""
        return self._scalars[series * 4 + _NEWEST]

    def state(self, series: int, condition: str, time: float) -> tuple[State, int]:
        """A condition's state, and a position since which it has been so without a break."""
        if self._is_stale(self._scalars[series * 4 + _NEWEST], time):
            return State.UNKNOWN, 0
        cell = self.cells.get((series, condition))
        if cell is None or cell.state is State.CLEAR:
            return State.CLEAR, self.changed_at(series)
        return cell.state, cell.since

    def releases(self, service: str) -> tuple[Deploy, Deploy | None]:
        """A service's latest deploy and the one before. The inventory's version is a deploy of long ago."""
        (series,) = self.world.series_about(self.world.deploy_signal or "", "service", service)
        return self.deploys.get(series) or (Deploy(0, -math.inf, self.world.services[service].version), None)

    def silent_series(self, time: float) -> tuple[int, int]:
        """How many sampled series have gone unknown, and how many have ever reported."""
        signals = [signal for signal, conditions in self._conditions.items() if conditions]
        newest = [self._table[self.world.series[signal], _NEWEST] for signal in signals]
        cutoff = time - self.world.policy.unknown_after_s
        return sum(int((n < cutoff).sum()) for n in newest), sum(int((n == n).sum()) for n in newest)

    # The fold

    def fold(self, samples: Samples) -> None:
        samples = samples.with_ts_capped(FUTURE_S_MAX)
        for start in range(0, len(samples.series), _CACHED_ROWS):
            self._fold(samples.select(slice(start, start + _CACHED_ROWS)))

    def _fold(self, samples: Samples) -> None:
        series, ts, value = samples.series, samples.ts, samples.value
        rows = self._table.take(series, axis=0)
        cutoff = samples.spans[-1][1] - self.world.policy.unknown_after_s
        quiet = (
            (rows[:, _LOW] <= value) & (value <= rows[:, _HIGH]) & (np.fmin(rows[:, _NEWEST], ts) >= cutoff)
        )
        if not quiet.all():
            odd = np.flatnonzero(~quiet)
            dormant = np.isinf(rows[odd, _LOW]) & (rows[odd, _HIGH] == math.inf)
            backfill = dormant & (ts[odd] < samples.spans[0][1] - self.world.policy.unknown_after_s)
            self._step_through(samples, series[odd[~backfill]])
        np.fmax.at(self._table[:, _NEWEST], series, ts)

    def _step_through(self, samples: Samples, stirred: Integers) -> None:
        deployed = stirred[self.world.is_deploy[stirred]].tolist()
        reset = [series for deploy in deployed for series, _ in self._reset_by(deploy)]
        self._stirred[stirred] = self._stirred[reset] = True
        self._stirred[STRAY] = False
        chosen = samples.select(np.flatnonzero(self._stirred.take(samples.series)))
        self._stirred[stirred] = self._stirred[reset] = False
        columns = chosen.positions.tolist(), chosen.series.tolist(), chosen.ts.tolist(), chosen.value.tolist()
        for position, series, ts, value in zip(*columns, strict=True):
            signal = self.world.signal_of(series)
            if signal is None:
                continue
            _, time, source = samples.span_at(position)
            newest = self._scalars[series * 4 + _NEWEST]
            if source is not None and ts <= newest:
                continue
            if not ts <= newest:
                self._scalars[series * 4 + _NEWEST] = ts
            role = self.world.policy.signals[signal].role
            if role == "sample":
                self._sample(signal, series, position, value, ts, newest, time, source or "")
            elif role == "fact":
                self._fact(series, position, value)
            elif position in samples.versions:
                self._deploy(series, Deploy(position, ts, samples.versions[position]), time)

    def _sample(
        self,
        signal: str,
        series: int,
        position: int,
        value: float,
        ts: float,
        newest_before: float,
        time: float,
        source: str,
    ) -> None:
        # A backfilled sample says nothing of the present, even of a series that is otherwise reporting.
        too_old, interval_s = self._is_stale(ts, time), ts - newest_before
        lapsed = self._is_stale(self.newest(series), time) or self._is_stale(newest_before, time)
        for name, condition in self._conditions[signal].items():
            cell = self.cells.get((series, name))
            leads = leads_to(condition, value) if not too_old else None
            if cell is None:
                if not lapsed and leads is not State.FIRING:
                    continue
                cell = Cell(series, name)
            was, was_running = cell.state, bool(cell.runs)
            if lapsed:
                cell.runs = {}
                if was is not State.UNKNOWN:
                    cell.state, cell.since, cell.proof = State.UNKNOWN, position, []
            if leads is None or leads is cell.state:
                cell.runs = {}
            else:
                if leads is not cell.toward:
                    cell.toward, cell.runs = leads, {}
                run = cell.runs.setdefault(source, [])
                run.append(position)
                cell.interval_s = interval_s if interval_s > 0 else 0
                if len(run) >= condition.samples:
                    cell.state, cell.since, cell.proof, cell.runs = leads, position, run, {}
            if cell.state is not was or cell.runs or was_running:
                self.settle(cell, was, position, interval_s)

    def _fact(self, series: int, position: int, value: float) -> None:
        if math.isnan(value):
            return
        if self.facts.get(series) != value:
            self.facts[series] = value
            self._scalars[series * 4 + _CHANGED] = position
        self._watcher.fact_seen(series, position, value)

    def _deploy(self, series: int, deploy: Deploy, time: float) -> None:
        service = self.world.subject_name(series, "service")
        if service not in self.world.services:
            return
        self._watcher.deploy_seen(series, deploy, time)
        self.deploys[series] = deploy, self.releases(service)[0]
        self._scalars[series * 4 + _CHANGED] = deploy.position
        for instance, condition in self._reset_by(series):
            if cell := self.cells.get((instance, condition)):
                self.settle(Cell(instance, condition), cell.state, deploy.position)

    def settle(self, cell: Cell, was: State, position: int, interval_s: float = math.nan) -> None:
        """Records a cell's new contents, and tells the watcher."""
        if cell.state is State.CLEAR and not cell.runs:
            self.cells.pop((cell.series, cell.condition), None)
        else:
            self.cells[cell.series, cell.condition] = cell
        if cell.state is not was:
            self._scalars[cell.series * 4 + _CHANGED] = position
        self._requiet(cell.series)
        self._watcher.condition_moved(cell, was, position, interval_s)

    def revise(self, series: int, position: int) -> None:
        """Records that a fact or deploy changed at this position by other means than an event."""
        self._scalars[series * 4 + _CHANGED] = position

    def _reset_by(self, deploy_series: int) -> Iterable[tuple[int, str]]:
        service = self.world.subject_name(deploy_series, "service")
        for name, condition in self.world.policy.conditions.items():
            if condition.reset_by_deploy:
                for series in self.world.series_about(condition.signal, "service", service):
                    yield series, name

    def _is_stale(self, newest: float, time: float) -> bool:
        return newest < time - self.world.policy.unknown_after_s

    def _requiet(self, series: int) -> None:
        signal = self.world.signal_of(series) or ""
        self.has_cell[series] = any((series, name) in self.cells for name in self._conditions[signal])
        low, high = self._quiet_range(signal, series)
        self._scalars[series * 4 + _LOW], self._scalars[series * 4 + _HIGH] = low, high

    def _quiet_range(self, signal: str, series: int) -> tuple[float, float]:
        if self.world.policy.signals[signal].role != "sample":
            return _NEVER_QUIET
        cells = [self.cells.get((series, name)) for name in self._conditions[signal]]
        if cells and all(cell and cell.state is State.UNKNOWN and not cell.runs for cell in cells):
            return _DORMANT
        low, high = _ALWAYS_QUIET
        for cell, condition in zip(cells, self._conditions[signal].values(), strict=True):
            if cell is not None and (cell.runs or cell.state is State.UNKNOWN):
                return _NEVER_QUIET
            exit_by = condition.fires if cell is None else condition.clears
            if exit_by.above is not None:
                high = min(high, exit_by.above)
            if exit_by.below is not None:
                low = max(low, exit_by.below)
        return low, high

    # For `gate/sieve.py`, on its own threads

    def usual_range(self, signal: str) -> tuple[float, float]:
        """The values that change nothing on a series without a cell."""
        return self._quiet_range(signal, STRAY)

    def newest_of(self, series: Integers) -> Floats:
        return self._table.reshape(-1).take(series * 4 + _NEWEST)

    def raise_newest(self, series: Integers, ts: Floats) -> None:
        """`fmax.at` holds the interpreter throughout, so it gets only what a plain store left too low."""
        table, places = self._table.reshape(-1), series * 4 + _NEWEST
        table[places] = np.fmax(table.take(places), ts)
        low = np.flatnonzero(table.take(places) < ts)
        np.fmax.at(table, places[low], ts[low])

    # Checkpoints

    def save(self, only: NDArray[np.bool_] | None = None) -> Observed:
        mask = np.ones(len(self._table), np.bool_) if only is None else only
        return Observed(
            np.packbits(mask).tobytes(),
            (self._table[:, _NEWEST:] if only is None else self._table[mask, _NEWEST:]).tobytes(),
            [cell for cell in self.cells.values() if mask[cell.series]],
            {series: value for series, value in self.facts.items() if mask[series]},
            {series: pair for series, pair in self.deploys.items() if mask[series]},
        )

    def restore(
        self, saved: Observed, saved_under: World | None = None, only: NDArray[np.bool_] | None = None
    ) -> None:
        """Takes over the saved series, or `only` some. A condition whose definition changed starts afresh."""
        included = np.flatnonzero(np.unpackbits(np.frombuffer(saved.series, np.uint8)))
        mask = np.ones(len(self._table), np.bool_) if only is None else only
        columns = np.frombuffer(saved.columns).reshape(-1, 2)
        self._table[included[mask[included]], _NEWEST:] = columns[mask[included]]
        self.facts.update({series: value for series, value in saved.facts.items() if mask[series]})
        self.deploys.update({series: pair for series, pair in saved.deploys.items() if mask[series]})
        for cell in saved.cells:
            condition = self._conditions.get(self.world.signal_of(cell.series) or "", {}).get(cell.condition)
            if condition is None or not mask[cell.series]:
                continue
            if saved_under and saved_under.policy.conditions[cell.condition] != condition:
                cell = Cell(cell.series, cell.condition, State.UNKNOWN, cell.since)
            self.cells[cell.series, cell.condition] = cell
            self._requiet(cell.series)


def leads_to(condition: Condition, value: float) -> State | None:
    if condition.fires.met_by(value):
        return State.FIRING
    return State.CLEAR if condition.clears.met_by(value) else None
