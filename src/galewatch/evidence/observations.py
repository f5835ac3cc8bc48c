"""Folds samples into conditions, facts and releases. The gate and each replica keep their own.

Invariant: the result depends on the samples and their order, never on how they were cut into runs.

Nearly every sample changes nothing: a healthy series stays healthy, a firing one keeps firing. So each
series has a *quiet range* of values, and `native/skim.c` runs through the samples until one leaves its range.
Only that sample is stepped through here.

A sample with a `source` comes from a sender that retries and may have a twin, such as Prometheus. It
counts only if it is its series' newest, and only towards that source's own run.
"""

import copy
import enum
import math
from collections.abc import Callable, Iterable
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.capture import Captures
from galewatch.evidence.samples import Samples
from galewatch.native.skim import CHANGED, DORMANT, HIGH, IGNORED, LOW, NEVER_QUIET, NEWEST, Skim, new_table
from galewatch.policy.schema import Condition, Threshold
from galewatch.policy.world import World

FUTURE_S_MAX = 600.0
"""A sample dated further ahead of log time counts as dated now, or it would be the newest for ever."""
_BEYOND_ALL = 2**63 - 1


class State(enum.StrEnum):
    CLEAR = "clear"
    FIRING = "firing"
    UNKNOWN = "unknown"


class Precedent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The bad samples that a series had when an edit replaced its condition: a run, or part of one."""

    condition: Condition
    proof: list[int]

    @property
    def lacking(self) -> int:
        """How many more would make a run."""
        return max(0, self.condition.samples - len(self.proof))


class Cell(msgspec.Struct, array_like=True, gc=False):
    """One condition on one series. A clear one that is not `turning` has no cell."""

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
    precedent: Precedent | None = None
    """Kept while every sample since the edit would fire this condition too. Only replicas set it."""

    @property
    def turning(self) -> bool:
        """Whether any sample at all may change it."""
        return bool(self.runs or self.precedent)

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
    columns: memoryview
    cells: list[Cell]
    facts: dict[int, float]
    deploys: dict[int, tuple[Deploy, Deploy]]


OBSERVED_BULK = "columns", "cells", "facts", "deploys"
"""The fields that a capture may encode later."""


class Watcher(Protocol):
    def condition_moved(self, cell: Cell, was: State, position: int, interval_s: float) -> None:
        """A run began, grew or broke, or the state changed. The interval is NaN at a first sample."""

    def fact_seen(self, series: int, position: int, value: float) -> None: ...

    def deploy_seen(self, series: int, deploy: Deploy, time: float) -> None:
        """Called before the deploy takes effect."""


class Observations:
    def __init__(self, world: World, watcher: Watcher, captures: Captures, first_rules: bool = False) -> None:
        """`first_rules` is for a gate whose log is under rules version 1, so that it replays unchanged."""
        self._first_rules = first_rules
        self.world = world
        self._watcher, self._spare = watcher, captures.spare
        self._table = new_table(world.catalog.size)
        self._table[:, LOW : HIGH + 1] = IGNORED
        self._table[:, NEWEST] = math.nan
        self._scalars = self._table.data.cast("B").cast("d")
        self.cells: dict[tuple[int, str], Cell] = {}
        self.facts: dict[int, float] = {}
        self.deploys: dict[int, tuple[Deploy, Deploy]] = {}
        """By a service's deploy series: its latest deploy, and the one before."""
        signals, conditions = world.policy.signals, world.policy.conditions
        self._conditions = {
            signal: {name: condition for name, condition in conditions.items() if condition.signal == signal}
            for signal in signals
        }
        self._usual_ranges = {signal: self._usual_range(signal) for signal in signals}
        for signal, series in world.series.items():
            self._table[series, LOW : HIGH + 1] = self._usual_ranges[signal]

    def follow_edit(self, old: "Observations", inherit: bool) -> None:
        """Under a condition whose definition changed, all but the plainly clear becomes unknown.

        A new name for an old definition may `inherit` its state: of the name that is gone, if there are two.
        """
        before, now = old.world.policy.conditions, self.world.policy.conditions
        changed = {name for name, condition in before.items() if now.get(name) != condition}
        for cell in [cell for cell in self.cells.values() if cell.condition in changed]:
            if cell.state is State.CLEAR and not cell.runs:
                self._keep(Cell(cell.series, cell.condition))
            else:
                self.doubt(cell.series, cell.condition, cell.since)
        forerunners = {before[name]: name for name in sorted(before, key=lambda name: name not in now)}
        for name, condition in now.items():
            if inherit and name not in before and condition in forerunners:
                self._inherit(name, old, forerunners[condition])

    def _inherit(self, name: str, old: "Observations", forerunner: str) -> None:
        for (series, of), cell in old.cells.items():
            if of == forerunner and self.world.signal_of(series):
                self._keep(msgspec.structs.replace(copy.deepcopy(cell), condition=name))

    def doubt(self, series: int, condition: str, since: int) -> None:
        """Makes it unknown until its next whole run."""
        self._keep(Cell(series, condition, State.UNKNOWN, since))

    def presume(self, series: int, condition: str, precedent: Precedent) -> None:
        cell = self.cells.get((series, condition)) or Cell(series, condition)
        if cell.state is not State.FIRING:
            self._keep(msgspec.structs.replace(cell, precedent=precedent))

    # Questions

    def changed_at(self, series: int) -> int:
        """The position at which a series' fact, or the state of one of its conditions, last changed."""
        return int(self._scalars[series * 4 + CHANGED])

    def newest(self, series: int) -> float:
        """The greatest `ts` of a series, or NaN if it has never reported."""
        return self._scalars[series * 4 + NEWEST]

    def is_silent(self, series: int, time: float) -> bool:
        return self._scalars[series * 4 + NEWEST] < time - self.world.policy.unknown_after_s

    def state(self, series: int, condition: str, time: float) -> tuple[State, int]:
        """A condition's state, and a position since which it has been so without a break."""
        if self.is_silent(series, time):
            return State.UNKNOWN, 0
        cell = self.cells.get((series, condition))
        if cell is None or cell.state is State.CLEAR:
            return State.CLEAR, self.changed_at(series)
        return cell.state, cell.since

    def releases(self, service: str) -> tuple[Deploy, Deploy | None]:
        """A service's latest deploy and the one before. The inventory's version is a deploy of long ago."""
        (series,) = self.world.series_about(self.world.deploy_signal or "", "service", service)
        return self.deploys.get(series) or (
            Deploy(0, -math.inf, self.world.services.version_of(service)),
            None,
        )

    def silent_series(self, time: float) -> tuple[int, int]:
        """How many sampled series have gone unknown, and how many have ever reported."""
        signals = [signal for signal, conditions in self._conditions.items() if conditions]
        newest = [self._table[self.world.series[signal], NEWEST] for signal in signals]
        cutoff = time - self.world.policy.unknown_after_s
        return sum(int((n < cutoff).sum()) for n in newest), sum(int((n == n).sum()) for n in newest)

    # The fold

    def fold(self, samples: Samples) -> None:
        self.folding(samples)(_BEYOND_ALL)

    def folding(self, samples: Samples) -> Callable[[int], None]:
        """For a fold in stages. Each call takes it further, to just before a position."""
        if not samples.spans:
            return lambda _: None
        world = self.world
        skim = Skim(self._table, samples.columns, samples.spans, world.policy.unknown_after_s, FUTURE_S_MAX)

        def fold_before(end: int) -> None:
            for position, series, ts, value, newest_before, time, source in skim.before(end):
                signal = world.signal_of(series)
                if signal is None:
                    continue
                role = world.policy.signals[signal].role
                if role == "sample":
                    self._sample(signal, series, position, value, ts, newest_before, time, source or "")
                elif role == "fact":
                    self._fact(series, position, value)
                elif position in samples.versions:
                    self._deploy(series, Deploy(position, ts, samples.versions[position]), time)

        return fold_before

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
        stale_before = time - self.world.policy.unknown_after_s
        too_old, interval_s = ts < stale_before, ts - newest_before
        lapsed = too_old if math.isnan(newest_before) else newest_before < stale_before
        for name, condition in self._conditions[signal].items():
            cell = self.cells.get((series, name))
            leads, unknown = leads_to(condition, value), lapsed
            if too_old:
                # A backfilled sample fires and clears nothing. If it disagrees, fresh ones must settle it.
                unknown |= not self._first_rules and leads not in (None, cell.state if cell else State.CLEAR)
                leads = None
            if cell is None:
                if not unknown and leads is not State.FIRING:
                    continue
                cell = Cell(series, name)
            self._spare(cell)
            was, was_turning = cell.state, cell.turning
            if unknown:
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
            if unknown or leads is not State.FIRING or not cell.runs:
                cell.precedent = None
            if cell.state is not was or cell.runs or was_turning:
                self.settle(cell, was, position, interval_s)

    def _fact(self, series: int, position: int, value: float) -> None:
        if math.isnan(value):
            return
        if self.facts.get(series) != value:
            self.facts[series] = value
            self._scalars[series * 4 + CHANGED] = position
        self._watcher.fact_seen(series, position, value)

    def _deploy(self, series: int, deploy: Deploy, time: float) -> None:
        service = self.world.subject_name(series, "service")
        self._watcher.deploy_seen(series, deploy, time)
        if service in self.world.services:
            self.deploys[series] = deploy, self.releases(service)[0]
        elif self._first_rules:
            return
        else:
            self.deploys.pop(series, None)  # If the service returns, the inventory says what it runs.
        self._scalars[series * 4 + CHANGED] = deploy.position
        for instance, condition in self._reset_by(series, service):
            if cell := self.cells.get((instance, condition)):
                self.settle(Cell(instance, condition), cell.state, deploy.position)

    def settle(self, cell: Cell, was: State, position: int, interval_s: float = math.nan) -> None:
        """Records a cell's new contents, and tells the watcher."""
        self._keep(cell)
        if cell.state is not was:
            self._scalars[cell.series * 4 + CHANGED] = position
        self._watcher.condition_moved(cell, was, position, interval_s)

    def revise(self, series: int, position: int) -> None:
        """Records that a fact or deploy changed at this position by other means than an event."""
        self._scalars[series * 4 + CHANGED] = position

    def _reset_by(self, deploy_series: int, service: str) -> Iterable[tuple[int, str]]:
        for name, condition in self.world.policy.conditions.items():
            if condition.reset_by_deploy:
                series = self.world.series_about(condition.signal, "service", service)
                if not self._first_rules:
                    series += self.world.retired_series(condition.signal, deploy_series)
                yield from ((one, name) for one in series)

    def _keep(self, cell: Cell) -> None:
        if cell.state is State.CLEAR and not cell.turning:
            self.cells.pop((cell.series, cell.condition), None)
        else:
            self.cells[cell.series, cell.condition] = cell
        row, quiet = cell.series * 4, NEVER_QUIET if cell.turning else self._quiet_range(cell.series)
        self._scalars[row + LOW], self._scalars[row + HIGH] = quiet

    def _usual_range(self, signal: str) -> tuple[float, float]:
        """Of a series with no cell."""
        if self.world.policy.signals[signal].role != "sample":
            return NEVER_QUIET
        thresholds = [condition.fires for condition in self._conditions[signal].values()]
        return _short_of(thresholds) if thresholds else IGNORED

    def _quiet_range(self, series: int) -> tuple[float, float]:
        signal = self.world.signal_of(series) or ""
        conditions, exits, unknown, clear = self._conditions[signal], [], 0, 0
        for name, condition in conditions.items():
            cell = self.cells.get((series, name))
            if cell is None:
                clear += 1
            elif cell.turning:
                return NEVER_QUIET
            elif cell.state is State.UNKNOWN:
                unknown += 1
            exits.append(condition.fires if cell is None else condition.clears)
        if unknown:
            return DORMANT if unknown == len(conditions) else NEVER_QUIET
        return self._usual_ranges[signal] if clear == len(conditions) else _short_of(exits)

    # Checkpoints

    def save(self, only: NDArray[np.bool_] | None = None) -> Observed:
        """The columns are a copy, of `only` some series. The rest is live and whole: `restore` sifts it."""
        pairs = self._table.view(np.complex128)[:, NEWEST // 2]  # Newest and changed, copied as one item.
        mask, copy = (np.ones(len(pairs), np.bool_), pairs.copy()) if only is None else (only, pairs[only])
        return Observed(
            np.packbits(mask).tobytes(), _bytes_of(copy), list(self.cells.values()), self.facts, self.deploys
        )

    def restore(self, saved: Observed, only: NDArray[np.bool_] | None = None) -> None:
        """Takes over the saved series, or `only` some."""
        included = np.flatnonzero(np.unpackbits(np.frombuffer(saved.series, np.uint8)))
        mask = np.ones(len(self._table), np.bool_) if only is None else only
        columns = np.frombuffer(saved.columns).reshape(-1, 2)
        self._table[included[mask[included]], NEWEST:] = columns[mask[included]]
        self.facts.update({series: value for series, value in saved.facts.items() if mask[series]})
        self.deploys.update({series: pair for series, pair in saved.deploys.items() if mask[series]})
        for cell in saved.cells:
            condition = self._conditions.get(self.world.signal_of(cell.series) or "", {}).get(cell.condition)
            if condition is None or not mask[cell.series]:
                continue
            self._keep(cell)


def _bytes_of(array: NDArray[np.generic]) -> memoryview:
    return array.view(np.uint8).data


def _short_of(thresholds: Iterable[Threshold]) -> tuple[float, float]:
    """The range of values that meet none of them."""
    low, high = -math.inf, math.inf
    for threshold in thresholds:
        if threshold.above is not None:
            high = min(high, threshold.above)
        if threshold.below is not None:
            low = max(low, threshold.below)
    return low, high


def leads_to(condition: Condition, value: float) -> State | None:
    if condition.fires.met_by(value):
        return State.FIRING
    return State.CLEAR if condition.clears.met_by(value) else None
