"""Measures how much of the time a stage, such as a shard or a worker, has work to do.

CPU time would not tell. A thread whose machine loses half of its time to a hypervisor is full at half a core.
So a stage times its waits for new work instead, and all the rest counts as busy. A wait can be drawn out in
the same way, so it sets alarms, and the time by which those ring late is not idle either.
"""

import asyncio
import time
from bisect import bisect_right
from collections.abc import Awaitable
from typing import TypeVar

Result = TypeVar("Result")

Reading = tuple[float, float]
"""A process's monotonic time, and the seconds for which its stage had been idle by then."""

RECENT_S = 1.0
KEPT_S, GAP_S = 30.0, 0.1
"""Readings are kept for the first, and about the second apart."""
ALARM_GAP_S_MIN = 0.02


class IdleHistory:
    """One stage's readings. They may come from another machine, since only their differences are used."""

    def __init__(self) -> None:
        self._readings: list[Reading] = []

    def add(self, reading: Reading) -> None:
        readings = self._readings
        if len(readings) > 1 and readings[-1][0] - readings[-2][0] < GAP_S:
            readings.pop()
        readings.append(reading)
        while len(readings) > 2 and readings[1][0] < reading[0] - KEPT_S:
            del readings[0]

    def busy_share(self, span_s: float) -> float:
        """Returns the share of the last `span_s` in which it was busy, or of the last second if that is more.

        So a stage that has just drained a long queue is busy, as is one that catches up after a pause.
        """
        if len(self._readings) < 2:
            return 1.0
        return max(self._busy_share(RECENT_S), self._busy_share(max(span_s, RECENT_S)))

    def _busy_share(self, span_s: float) -> float:
        readings, (end, idle_s) = self._readings, self._readings[-1]
        start = max(end - span_s, readings[0][0])
        before = min(bisect_right(readings, (start,)), len(readings) - 1) or 1
        (earlier, earlier_s), (later, later_s) = readings[before - 1], readings[before]
        if later <= earlier:
            return 1.0
        idle_at_start_s = earlier_s + (later_s - earlier_s) * (start - earlier) / (later - earlier)
        return 1 - (idle_s - idle_at_start_s) / (end - start)


class IdleClock:
    """Times one stage's waits. What its thread computes meanwhile, for any task, is not idle time."""

    def __init__(self) -> None:
        self._idle_s, self._history = 0.0, IdleHistory()
        self._asleep_s_before: float | None = None
        """What `_asleep_s` gave when the present wait began."""
        self._on_time_s = 0.0
        """How long the present wait would have lasted at its next alarm, had none been late."""
        self._alarm: asyncio.TimerHandle

    async def wait(self, for_work: Awaitable[Result]) -> Result:
        self._history.add(self.reading())
        self._asleep_s_before, self._on_time_s = _asleep_s(), 0.0
        self._set_alarm()
        try:
            return await for_work
        finally:
            self._alarm.cancel()
            self._history.add(reading := self.reading())
            self._idle_s, self._asleep_s_before = reading[1], None

    def _set_alarm(self) -> None:
        """The gaps grow, so that a stage with nothing to do seldom wakes."""
        self._on_time_s += (gap_s := max(ALARM_GAP_S_MIN, self._on_time_s / 2))
        self._alarm = asyncio.get_running_loop().call_later(gap_s, self._set_alarm)

    def add(self, polled_s: float) -> None:
        """Counts a wait in which the thread did not sleep."""
        self._idle_s += polled_s

    def reading(self) -> Reading:
        waited_s = 0.0 if self._asleep_s_before is None else max(0.0, _asleep_s() - self._asleep_s_before)
        return time.monotonic(), self._idle_s + min(waited_s, self._on_time_s)

    def busy_share(self, span_s: float) -> float:
        self._history.add(self.reading())
        return self._history.busy_share(span_s)


def _asleep_s() -> float:
    return time.monotonic() - time.thread_time()
