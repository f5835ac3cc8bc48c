"""How fast time passes by most members' clocks, for each second of this member's monotonic clock.

The leader times the log by its own monotonic clock, which may run fast. So it compares that clock with
readings of the others' monotonic clocks. Only their rates matter here, and not what time they show.
"""

from collections import deque
from statistics import median_high, median_low
from typing import NamedTuple

_SPAN_S = 1.0
"""A rate is measured over at least this long, which is far longer than a message takes."""
_SPAN_MAX_S = 5.0
_SPANS = 3
"""A clock's rate is the median of so many, so that a step in one of them is ignored."""
_READINGS = 30
"""A rate over so many spans is that much less blurred by the time that messages take."""
_SLOWEST = 0.1
"""Time never stands still, even if most clocks do."""


class _ClockSample(NamedTuple):
    """Another member's clock showed this at some moment between those two of our own."""

    shown: float
    asked_at: float
    heard_at: float

    def most_since(self, earlier: "_ClockSample") -> float:
        return (self.shown - earlier.shown) / (self.asked_at - earlier.heard_at)

    def least_since(self, earlier: "_ClockSample") -> float:
        return (self.shown - earlier.shown) / (self.heard_at - earlier.asked_at)


class _Watched(NamedTuple):
    readings: deque[_ClockSample]
    rates: deque[float]

    def is_heard(self, now: float) -> bool:
        return 0 <= now - self.readings[-1].heard_at < _SPAN_MAX_S


class ClockPace:
    def __init__(self) -> None:
        self._others: dict[str, _Watched] = {}
        self.rate = 1.0
        """At most 1, since a count of passed time may fall short but must not run over."""

    def note(self, name: str, monotonic: float, asked_at: float, now: float) -> None:
        its, reading = self._others.get(name), _ClockSample(monotonic, asked_at, now)
        if its is None or not its.is_heard(now):
            self._others[name] = _Watched(deque([reading], _READINGS), deque([self.rate] * _SPANS, _SPANS))
        elif asked_at - (last := its.readings[-1]).heard_at >= _SPAN_S:
            # The long rate is the more exact, unless the last span shows that the rate has changed.
            rate = reading.most_since(its.readings[0])
            if not reading.least_since(last) <= rate <= reading.most_since(last):
                rate = reading.most_since(last)
                its.readings.clear()
            its.rates.append(rate)
            its.readings.append(reading)
            heard = [one.rates for one in self._others.values() if one.is_heard(now)]
            if len(heard) > 1:  # Between two clocks, nobody can tell which is wrong.
                self.rate = min(max(median_low([1.0, *map(median_high, heard)]), _SLOWEST), 1.0)
