"""How fast time passes by most members' clocks, for each second of this member's monotonic clock.

The leader times the log by its own monotonic clock, which may run fast. So it compares that clock with the
readings that the others send. Only their rates matter here, and not what time they show.
"""

from collections import deque
from statistics import median_high, median_low
from typing import NamedTuple

_SPAN_S = 1.0
"""A rate is measured over at least this long, which is far longer than a message takes."""
_SPAN_MAX_S = 5.0
_SPANS = 3
"""A clock's rate is the median of so many, so that a step in one of them is ignored."""
_SLOWEST = 0.1
"""Time never stands still, even if most wall clocks do."""


class _Watched(NamedTuple):
    wall: float
    heard_at: float
    rates: deque[float]


class Pace:
    def __init__(self) -> None:
        self._others: dict[str, _Watched] = {}
        self.rate = 1.0
        """At most 1, since a count of passed time may fall short but must not run over."""

    def note(self, name: str, wall: float, asked_at: float, now: float) -> None:
        """Another member's clock showed `wall` at some moment between those two of the monotonic clock."""
        last = self._others.get(name)
        if last is None or not 0 <= now - last.heard_at < _SPAN_MAX_S:
            self._others[name] = _Watched(wall, now, deque([self.rate] * _SPANS, _SPANS))
        # The span leaves out the time that messages took, so a delay never makes a clock seem slow.
        elif (span_s := asked_at - last.heard_at) >= _SPAN_S:
            last.rates.append((wall - last.wall) / span_s)
            self._others[name] = _Watched(wall, now, last.rates)
            heard = [one.rates for one in self._others.values() if 0 <= now - one.heard_at < _SPAN_MAX_S]
            if len(heard) > 1:  # Between two clocks, nobody can tell which is wrong.
                self.rate = min(max(median_low([1.0, *map(median_high, heard)]), _SLOWEST), 1.0)
