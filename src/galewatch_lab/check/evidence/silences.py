"""Conditions with `silent_for_s`.

Only time in which values kept arriving from the same site counts, and the manual does not say how often they
must. So a silence may fire once it has lasted that long and its site has been heard from meanwhile. It must
once it has lasted that long beside a steady flow of values.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache

from galewatch_lab.check.evidence.conditions import Fold, State
from galewatch_lab.check.policy import Condition
from galewatch_lab.check.reading.scan import Sample

TICK_S = 1.0
"""`Silences.tick` is called this often."""
STEADY_GAP_S = 5.0
NOTICED_S = 10.0
_OPEN = sum(State)


@dataclass
class _Flow:
    """How one signal has been arriving from one site."""

    steady_s: float = 0.0
    """For how long in all its values have arrived steadily."""
    last_timely: float = -math.inf
    last_heard: float = -math.inf


class Silence(Fold):
    """Of one subject or instance, whatever its series' labels."""

    def __init__(self, condition: Condition) -> None:
        super().__init__(condition, [])
        self._possible: int = State.CLEAR
        self._newest = self._newest_sent = self._flowed_s = self._put_off_s = -math.inf
        self._is_pending = self._may_be_pending = False
        self._usual_lag_s = math.inf
        self._heard_at = self._onset = self._well_at = 0
        self._sure_runs: Counter[int] = Counter()
        """By variant: how many values in a row have surely counted."""
        self._dates: list[float] = []
        """Of all values since it last surely fired."""

    def hear(self, sample: Sample, flow: _Flow, unknown_after_s: float) -> None:
        position, _, value, ts, time, variant = sample
        lag_s = max(0.0, time - ts)
        is_stale = lag_s > min(unknown_after_s, self._usual_lag_s + (self.condition.silent_for_s or 0))
        if self.has_reported and not math.isnan(value):
            self._usual_lag_s = min(self._usual_lag_s, lag_s)
        if math.isnan(value) or is_stale:
            self._sure_runs.clear()
            self._possible |= State.UNKNOWN * (not self.has_reported)
            if not math.isnan(value) and self._possible != State.FIRING:  # It ends none, but may put one off.
                self._flowed_s = flow.steady_s
            return
        self._sure_runs[variant] += ts > self._newest_sent
        self._dates.append(date := min(ts, time))
        if date > self._newest:
            self._newest, self._heard_at = date, position
        self._newest_sent, self._flowed_s, self._is_pending = max(ts, self._newest_sent), flow.steady_s, False
        if len(self._dates) >= self.condition.samples:
            self._possible, self._well_at = self._possible | State.CLEAR, position
        if self._sure_runs[variant] >= self.condition.samples:
            self._possible = State.CLEAR
        self.tick(time, flow, unknown_after_s)

    def tick(self, time: float, flow: _Flow, unknown_after_s: float) -> None:
        limit_s = self.condition.silent_for_s or 0
        least_s, most_s = flow.steady_s - self._flowed_s - NOTICED_S, time + TICK_S - self._newest
        if not self.has_reported:
            return
        self._is_pending, self._may_be_pending = least_s >= limit_s / 2, most_s >= limit_s / 2
        if most_s >= limit_s and flow.last_heard > self._newest + min(STEADY_GAP_S, limit_s / 4):
            self._onset = self._onset if self._possible & State.FIRING else self._heard_at
            self.doubt(State.FIRING, 0)
        if min(least_s, flow.steady_s - self._put_off_s - NOTICED_S) >= limit_s:
            self._possible, self._dates = State.FIRING, []
        if most_s >= unknown_after_s and self._possible != State.FIRING:
            self.doubt(State.UNKNOWN, 0)

    def put_off(self, flow: _Flow) -> None:
        """It need not fire until it has lasted long enough from now. It is no healthier for that."""
        self._put_off_s = flow.steady_s

    def doubt(self, states: int, position: int) -> None:
        self._possible |= states
        self._sure_runs.clear()

    @property
    def possible(self) -> int:
        return self._possible

    @property
    def onset(self) -> int:
        return self._onset

    @property
    def has_reported(self) -> bool:
        return self._newest > -math.inf

    def is_healthy(self, surely: bool) -> bool:
        if surely:
            return self.has_reported and self._possible == State.CLEAR and not self._may_be_pending
        return self.has_reported and bool(self._possible & State.CLEAR) and not self._is_pending

    def is_unwell(self, surely: bool) -> bool:
        return self._possible == State.FIRING if surely else bool(self._possible & State.FIRING)

    def is_bad_after(self, date: float, surely: bool) -> bool:
        return self.is_unwell(surely) and not (surely and self._dates)

    def was_well_since(self, position: int) -> bool:
        return self._well_at > position

    def has_run_since(self, date: float, surely: bool) -> bool:
        """It is left open whether a silence that goes on is grounds for another action."""
        if date == -math.inf or (not surely and self._possible & State.FIRING):
            return True
        needed = self.condition.samples
        if surely:
            return (
                self._possible == State.CLEAR
                and min(self._dates[-2 * needed * len(self._sure_runs) :]) >= date
            )
        return sum(each >= date for each in self._dates) >= needed


class Silences:
    def __init__(self, conditions: set[Condition], site_of: Callable[[int], str]) -> None:
        """`site_of` takes a series' number."""
        self._site_of = cache(site_of)
        self._conditions: dict[str, list[Condition]] = defaultdict(list)
        for condition in conditions:
            self._conditions[condition.signal].append(condition)
        self.are_declared = bool(conditions)
        self._of: dict[int, dict[Condition, Silence]] = defaultdict(dict)
        self._flows: dict[tuple[str, str], _Flow] = defaultdict(_Flow)
        """By signal and site."""

    def of(self, series: int, condition: Condition) -> Silence:
        if condition not in self._of[series]:
            self._of[series][condition] = Silence(condition)
        return self._of[series][condition]

    def hear(self, signal: str, sample: Sample, unknown_after_s: float) -> bool:
        """Returns whether a condition listens for it."""
        _, series, value, ts, time, _ = sample
        flow = self._flows[signal, self._site_of(series)]
        flow.last_heard = time
        if not math.isnan(value) and time - ts <= STEADY_GAP_S:
            gap_s, flow.last_timely = time - flow.last_timely, time
            flow.steady_s += gap_s if gap_s <= STEADY_GAP_S else 0
        for condition in self._conditions[signal]:
            self.of(series, condition).hear(sample, flow, unknown_after_s)
        return bool(self._conditions[signal])

    def tick(self, time: float, unknown_after_s: float) -> set[int]:
        """Returns the series whose states or health have changed."""
        changed = set()
        for series, silences in self._of.items():
            for condition, silence in silences.items():
                before = _standing(silence)
                silence.tick(time, self._flows[condition.signal, self._site_of(series)], unknown_after_s)
                if _standing(silence) != before:
                    changed.add(series)
        return changed

    def put_off(self, is_held_up: Callable[[int], bool]) -> None:
        """`is_held_up` takes a series' number. See `holdups.py`."""
        for series in filter(is_held_up, self._of):
            for condition, silence in self._of[series].items():
                silence.put_off(self._flows[condition.signal, self._site_of(series)])

    def doubt(self, series: int, signal: str, only: Condition | None = None) -> None:
        for condition in self._conditions[signal]:
            if only in (None, condition):
                self.of(series, condition).doubt(_OPEN, 0)

    def forget(self, series: int) -> None:
        self._of.pop(series, None)


def _standing(silence: Silence) -> tuple[int, bool, bool]:
    return silence.possible, silence.is_healthy(surely=True), silence.is_healthy(surely=False)
