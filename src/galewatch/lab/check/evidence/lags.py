"""Whether a series' sender is catching up, so that its newest sample says nothing of the present.

A series is *behind* while that sample is late, unless it is usually about as late. The checker bounds what
the product may have taken for usual, and leaves the answer open between those bounds.
"""

import math
from typing import NamedTuple

from galewatch.lab.check.evidence.conditions import Veil
from galewatch.lab.check.policy import LATE_S

STRETCH_S = 10.0
"""A lag becomes usual once it has not shrunk from one stretch of this length to the next."""
ROUNDED_BY_S = 1.0
STEADY_S, STEADY_ARRIVALS = 35.0, 4
"""A lag that has stayed the same for this long, over this many arrivals, has surely become usual."""


class _Arrival(NamedTuple):
    time: float
    lag_s: float
    """The least of the samples that came at that log time."""


class Lag:
    """The lags of one series, from its first late sample on."""

    def __init__(self) -> None:
        self._late: list[_Arrival] = []
        """Those since the last sample that came in time."""
        self._older = 0
        """How many of them are over a stretch old. Their least lag is the next field."""
        self._least_older_s = math.inf
        self._usual_at_most_s = 0.0
        self._steady_from = 0
        """The place of the first arrival whose lag all later ones have kept."""
        self._steady_range = math.inf, -math.inf

    def hear(self, time: float, lag_s: float) -> Veil:
        """Takes the lag of the series' newest sample, and says whether the series is now behind."""
        if lag_s <= LATE_S:
            self._late, self._older, self._least_older_s, self._steady_from = [], 0, math.inf, 0
            self._steady_range = math.inf, -math.inf
            return Veil.NONE
        if self._late and self._late[-1].time == time:
            self._late[-1] = _Arrival(time, lag_s)
        else:
            self._follow_usual(time)
            self._late.append(_Arrival(time, lag_s))
        if lag_s > self._usual_at_most_s + LATE_S + ROUNDED_BY_S:
            return Veil.SURE
        return Veil.NONE if self._is_steady(time, lag_s) else Veil.POSSIBLE

    def _follow_usual(self, time: float) -> None:
        """Judges the last arrival, now that no more samples can join it."""
        if not self._late:
            return
        last = self._late[-1]
        while (
            self._older < len(self._late) - 1
            and self._late[self._older].time <= time - STRETCH_S + ROUNDED_BY_S
        ):
            self._least_older_s = min(self._least_older_s, self._late[self._older].lag_s)
            self._older += 1
        has_lasted = time - self._late[0].time >= 2 * (STRETCH_S - ROUNDED_BY_S)
        if has_lasted and last.lag_s >= self._least_older_s - 2 * ROUNDED_BY_S:
            self._usual_at_most_s = max(self._usual_at_most_s, last.lag_s)
        low, high = min(self._steady_range[0], last.lag_s), max(self._steady_range[1], last.lag_s)
        if high - low > ROUNDED_BY_S:
            self._steady_from, low, high = len(self._late) - 1, last.lag_s, last.lag_s
        self._steady_range = low, high

    def _is_steady(self, time: float, lag_s: float) -> bool:
        (low, high), first = self._steady_range, self._late[self._steady_from]
        return (
            high - ROUNDED_BY_S <= lag_s <= low + ROUNDED_BY_S
            and time - first.time >= STEADY_S
            and len(self._late) - self._steady_from >= STEADY_ARRIVALS
        )
