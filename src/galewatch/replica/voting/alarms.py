"""When a worker looks at a need again, though nothing has stirred it. Times are the log's."""

import math

from galewatch.policy.world import Need

GRAIN_S = 0.1
QUIET_AFTER_S = 120.0
"""Longer than a slow scrape. After so long with no event at all, no run is about to finish."""


class Alarms:
    def __init__(self) -> None:
        self._times: dict[Need, float] = {}
        self._dormant: set[Need] = set()
        self._time = self._evidence_at = self._next_ring = 0.0

    @property
    def next_at(self) -> float:
        return min(self._times.values(), default=math.inf)

    @property
    def is_quiet(self) -> bool:
        return self._time > self._evidence_at + QUIET_AFTER_S

    def advance(self, time: float, has_evidence: bool, stirred: set[Need]) -> bool:
        """Stirs the needs that are due. Returns whether a grain of time has passed."""
        self._time = time
        if has_evidence:
            stirred.update(self._dormant)
            self._evidence_at, self._dormant = time, set()
        if time < self._next_ring:
            return False
        self._next_ring = time + GRAIN_S
        stirred.update(need for need, its in self._times.items() if its <= time)
        return True

    def cancel(self, need: Need) -> None:
        self._times.pop(need, None)

    def is_time(self, need: Need, wait_s: float | None) -> bool:
        """If that time is still to come, sets an alarm."""
        if wait_s is not None and wait_s > 0:
            self._times[need] = min(self._time + wait_s, self._times.get(need, math.inf))
        return wait_s is not None and wait_s <= 0

    def look_again(self, need: Need, wait_s: float) -> None:
        """For what only new events can change. If none has come for long, it waits for the next."""
        if self.is_quiet:
            self._dormant.add(need)
        else:
            self.is_time(need, wait_s)
