"""How often a worker takes a pass and sends a report. It does no IO, and is given the times.

A pass or a report costs about a millisecond, however little it carries. While a worker keeps up, neither
waits. The further it lags, the more it puts into each, so that lag makes less work and not more.
"""

import math
from collections import deque

PASS_GAP_S_MAX = 0.08
"""This saves over a quarter of a worker, and starts a call 40 ms later on average."""
USUAL_LAG_S = 0.25
"""A storm's passes take this long to go round even when cores are free, and a gap would only add to that."""
REPORT_GAP_S = 0.0005
"""For each worker of the cluster, so that all together append at most 2,000 reports a second."""
REPORTS_SAVED_MAX = 3
"""A worker may save up so many of those gaps. Votes come in bunches, and the last of one may decide."""
URGENT_GAP_S_MIN, URGENT_GAP_S_MAX = 0.025, 0.15
"""After a report with news, the next waits for about a round, or longer behind a slow gate."""
GAP_SHARE = 0.25
"""A gap adds at most this share to the lag that calls for it."""


def until_beat_s(every_s: float, wall_time: float) -> float:
    """Returns how long a report with no news waits. Each report to a quiet log starts a round, so all
    workers send theirs at the same moments, as far as their clocks agree."""
    return every_s - wall_time % every_s


class Pacing:
    """A worker's lag is how long its own reports take to come back in its stream."""

    def __init__(self) -> None:
        self.report_gap_s = REPORT_GAP_S
        self._unseen = deque[tuple[int, float]]()
        """The index and the time of each report that its stream has yet to reach."""
        self._round_trip_s = self._turn_at = 0.0
        self._delivered_at = -math.inf

    def meet(self, workers: int) -> None:
        self.report_gap_s = REPORT_GAP_S * workers

    def start_session(self) -> None:
        self._unseen.clear()

    @property
    def last_report_index(self) -> int:
        """Only a worker that is behind has one."""
        return self._unseen[-1][0]

    def appended(self, index: int, now: float) -> None:
        self._unseen.append((index, now))

    def delivered(self, now: float) -> None:
        self._delivered_at = now

    def behind_for_s(self, index: int, now: float) -> float:
        """Takes the index that the worker has reached, and returns the age of its oldest later report."""
        while self._unseen and self._unseen[0][0] <= index:
            self._round_trip_s = now - self._unseen.popleft()[1]
        return now - self._unseen[0][1] if self._unseen else 0.0

    def lag_s(self, index: int, now: float) -> float:
        return max(self.behind_for_s(index, now), self._round_trip_s)

    def next_pass_at(self, index: int, now: float) -> float:
        """Returns when a worker that has taken all that its stream had should ask for more."""
        excess_s = max(0.0, self.lag_s(index, now) - USUAL_LAG_S)
        return self._delivered_at + min(GAP_SHARE * excess_s, PASS_GAP_S_MAX)

    def take_turn(self, began: float) -> float:
        """Notes that a report with news was begun at this time, and returns when the next may be."""
        gap_s = max(URGENT_GAP_S_MIN, min(GAP_SHARE * self._round_trip_s, URGENT_GAP_S_MAX))
        self._turn_at = max(self._turn_at, began - REPORTS_SAVED_MAX * self.report_gap_s) + self.report_gap_s
        return max(began + gap_s, self._turn_at)
