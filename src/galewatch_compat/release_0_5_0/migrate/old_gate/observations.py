"""Folds samples into conditions, facts and deploys."""

import copy
import math
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.evidence.conditions import State, leads_to
from galewatch_compat.release_0_5_0.evidence.deploys import rollback_symptoms
from galewatch_compat.release_0_5_0.evidence.frame import Frame
from galewatch_compat.release_0_5_0.log.entries import Entry, Kind
from galewatch_compat.release_0_5_0.migrate.old_gate.world import World
from galewatch_compat.release_0_5_0.policy.schema import share_of

__all__ = ["Cell", "Deploy", "Observations", "Observed", "State"]

FUTURE_S_MAX = 600.0
"""A sample dated further ahead of log time counts as dated now."""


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


class Deploy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    position: int
    ts: float
    version: str


class Observed(msgspec.Struct, frozen=True):
    columns: bytes
    """For each series: its `newest` and its `changed`, as doubles."""
    cells: list[Cell]
    facts: dict[int, float]
    deploys: dict[int, tuple[Deploy, Deploy]]


class Watcher(Protocol):
    def moved(self, series: int, by_deploy: bool) -> None:
        """A condition's state has changed, or a deploy is about to take effect."""


class Observations:
    def __init__(self, world: World, watcher: Watcher) -> None:
        self.world, self._watcher = world, watcher
        self.newest = np.full(world.size, math.nan)
        """The greatest `ts` of each series."""
        self.changed = np.zeros(world.size, np.int64)
        """The position at which its fact, its deploy or the state of a condition last changed."""
        self.cells: dict[tuple[int, str], Cell] = {}
        self.facts: dict[int, float] = {}
        self.deploys: dict[int, tuple[Deploy, Deploy]] = {}
        """By a service's deploy series: its latest deploy, and the one before."""
        self.failing: dict[int, list[str]] = {}
        """By a deploy's position: the symptoms of a rollback that showed just before it. No rule reads it."""
        signals, conditions = world.policy.signals, world.policy.conditions
        self._conditions = {
            signal: {name: condition for name, condition in conditions.items() if condition.signal == signal}
            for signal in signals
        }

    def save(self) -> Observed:
        columns = np.stack([self.newest, self.changed], axis=1).tobytes()
        return Observed(columns, list(self.cells.values()), self.facts, self.deploys)

    def restore(self, saved: Observed) -> None:
        newest, changed = np.frombuffer(saved.columns).reshape(-1, 2).T
        self.newest[: len(newest)], self.changed[: len(newest)] = newest, changed
        self.facts, self.deploys = dict(saved.facts), dict(saved.deploys)
        for cell in saved.cells:
            if cell.condition in self._conditions.get(self.world.signal_of(cell.series) or "", {}):
                self.keep(cell)

    def follow_edit(self, old: "Observations") -> None:
        """A changed condition becomes unknown unless it was plainly clear. A renamed one keeps its state."""
        self.restore(old.save())
        self.failing = old.failing
        before, now = old.world.policy.conditions, self.world.policy.conditions
        changed = {name for name, condition in before.items() if now.get(name) != condition}
        for cell in [cell for cell in self.cells.values() if cell.condition in changed]:
            self.doubt(cell.series, cell.condition, cell.since)
        forerunners = {before[name]: name for name in sorted(before, key=lambda name: name not in now)}
        for name, condition in now.items():
            for (series, of), cell in old.cells.items() if name not in before else ():
                if of == forerunners.get(condition) and self.world.signal_of(series):
                    self.keep(msgspec.structs.replace(copy.deepcopy(cell), condition=name))

    def doubt(self, series: int, condition: str, since: int) -> None:
        self.keep(Cell(series, condition, State.UNKNOWN, since))

    def keep(self, cell: Cell) -> None:
        if cell.state is State.CLEAR and not cell.runs:
            self.cells.pop((cell.series, cell.condition), None)
        else:
            self.cells[cell.series, cell.condition] = cell

    def settle(self, cell: Cell, was: State, position: int) -> None:
        self.keep(cell)
        if cell.state is not was:
            self.changed[cell.series] = position
            self._watcher.moved(cell.series, False)

    # Questions

    def changed_at(self, series: int) -> int:
        return self.changed.item(series)

    def state(self, series: int, condition: str, time: float) -> tuple[State, int]:
        """A condition's state, and a position since which it has been so without a break."""
        if self.newest.item(series) < time - self.world.policy.unknown_after_s:
            return State.UNKNOWN, 0
        cell = self.cells.get((series, condition))
        if cell is None or cell.state is State.CLEAR:
            return State.CLEAR, self.changed_at(series)
        return cell.state, cell.since

    def releases(self, service: str) -> tuple[Deploy, Deploy | None]:
        """A service's latest deploy and the one before. The inventory's version is a deploy of long ago."""
        (series,) = self.world.series_about(self.world.deploy_signal or "", "service", service)
        long_ago = Deploy(0, -math.inf, self.world.services[service].version)
        return self.deploys.get(series) or (long_ago, None)

    def silent_series(self, time: float) -> tuple[int, int]:
        """How many sampled series have gone unknown, and how many have ever reported."""
        newest = [self.newest[self.world.series[signal]] for signal, its in self._conditions.items() if its]
        cutoff = time - self.world.policy.unknown_after_s
        return sum(int((n < cutoff).sum()) for n in newest), sum(int((n == n).sum()) for n in newest)

    # The fold

    def folding(self, entries: Sequence[Entry]) -> Callable[[int], None]:
        """For a fold in stages. Each call takes it further, to just before a position.

        An edit or a retraction changes which series need attention, so neither may come between two stages.
        """
        frames = [Frame(entry) for entry in entries if entry.kind is Kind.EVENTS and entry.count]
        if not frames:
            return lambda _: None
        time = np.repeat([f.entry.time for f in frames], [f.entry.count for f in frames])
        positions, series, sent_ts, value = self.world.columns(frames)
        ts = np.where(sent_ts > time + FUTURE_S_MAX, time, sent_ts)
        eventful = self._eventful(series, ts, value, time[-1])
        quiet_positions, quiet_series, quiet_ts = (column[~eventful] for column in (positions, series, ts))
        rows = list(
            zip(*(column[eventful].tolist() for column in (positions, series, ts, value)), strict=True)
        )
        spans = [(f.entry.first + row, f, source) for f in frames for row, source in f.sources()]
        starts, quiet_done, done = [span[0] for span in spans], 0, 0

        def fold_before(end: int) -> None:
            nonlocal quiet_done, done
            some = slice(quiet_done, quiet_done := int(quiet_positions.searchsorted(end)))
            np.fmax.at(self.newest, quiet_series[some], quiet_ts[some])
            while done < len(rows) and rows[done][0] < end:
                row, done = rows[done], done + 1
                _, frame, source = spans[bisect_right(starts, row[0]) - 1]
                self._take(frame, source, *row)

        return fold_before

    def _eventful(
        self, series: NDArray[np.int64], ts: NDArray[np.float64], value: NDArray[np.float64], time: float
    ) -> NDArray[np.bool_]:
        """The samples of the series that may do more than stay healthy. They are few, and go one by one."""
        policy, chosen = self.world.policy, np.zeros(self.world.size, np.bool_)
        low, high = [-math.inf], [math.inf]
        for signal, declared in policy.signals.items():
            fires = [condition.fires for condition in self._conditions[signal].values()]
            low.append(max((one.below for one in fires if one.below is not None), default=-math.inf))
            high.append(min((one.above for one in fires if one.above is not None), default=math.inf))
            if declared.role != "sample":
                chosen[self.world.series[signal]] = True
        signals = self.world.series_signal[series]
        is_stale = np.fmin(ts, self.newest[series]) < time - policy.unknown_after_s
        chosen[series[is_stale | (value < np.take(low, signals)) | (value > np.take(high, signals))]] = True
        chosen[[one for one, _ in self.cells]] = True
        return chosen[series]

    def _take(
        self, frame: Frame, source: str | None, position: int, series: int, ts: float, value: float
    ) -> None:
        newest, signal, time = self.newest.item(series), self.world.signal_of(series), frame.entry.time
        if source is not None and ts <= newest:
            return  # Such a sender retries, and may have a twin.
        self.newest[series] = newest if newest > ts else ts
        if signal is None:
            return
        role, stale_before = self.world.policy.signals[signal].role, time - self.world.policy.unknown_after_s
        if role == "sample":
            too_old = ts < stale_before
            lapsed = too_old if math.isnan(newest) else newest < stale_before
            self._sample(signal, series, position, value, too_old, lapsed, source or "")
        elif role == "deploy":
            if (detail := frame.details.get(position - frame.entry.first)) and detail.text:
                self._deploy(series, Deploy(position, ts, detail.text), time)
        elif not math.isnan(value) and self.facts.get(series) != value:
            self.facts[series], self.changed[series] = value, position

    def _sample(
        self, signal: str, series: int, position: int, value: float, too_old: bool, lapsed: bool, source: str
    ) -> None:
        for name, condition in self._conditions[signal].items():
            cell = self.cells.get((series, name)) or Cell(series, name)
            leads, unknown, was = leads_to(condition, value), lapsed, cell.state
            if too_old:
                # A backfilled sample fires and clears nothing. If it disagrees, fresh ones must settle it.
                leads, unknown = None, unknown or leads not in (None, was)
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
                if len(run) >= condition.samples:
                    cell.state, cell.since, cell.proof, cell.runs = leads, position, run, {}
            self.settle(cell, was, position)

    def _deploy(self, series: int, deploy: Deploy, time: float) -> None:
        service = self.world.subject_name(series, "service")
        self._watcher.moved(series, True)
        if service in self.world.services:
            self.failing[deploy.position] = list(self._failing(service, time))
            self.deploys[series] = deploy, self.releases(service)[0]
        else:
            self.deploys.pop(series, None)
        self.changed[series] = deploy.position
        for key in self._reset_by(series, service):
            if cell := self.cells.get(key):
                self.settle(Cell(*key), cell.state, deploy.position)

    def _failing(self, service: str, time: float) -> Iterator[str]:
        for name, share in rollback_symptoms(self.world.policy).items():
            series = self.world.series_about(self.world.policy.conditions[name].signal, "service", service)
            if sum(self.state(one, name, time)[0] is State.FIRING for one in series) > share_of(
                share, len(series)
            ):
                yield name

    def _reset_by(self, deploy_series: int, service: str) -> Iterator[tuple[int, str]]:
        """Instances that have left the inventory are reset too."""
        world = self.world
        number = world.series[world.deploy_signal or ""].searchsorted(deploy_series)
        instances = world.instances_ever[service]
        for name, condition in world.policy.conditions.items():
            if condition.reset_by_deploy:
                subjects = instances if world.policy.signals[condition.signal].of == "instance" else [number]
                yield from ((one, name) for one in world.series[condition.signal][subjects].tolist())
