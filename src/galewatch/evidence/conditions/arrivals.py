"""The clock of a condition with `silent_for_s`, which runs only while its site's values keep arriving.

Each site has its own, or the other sites' heartbeats would make one site's outage look like dead hosts.

Such a condition has an ordinary table with one row for each subject. Every value is filed there as a healthy
sample, dated at its arrival. After each survey, a row that has been quiet for too long is given a bad one.
A value is *stale* if it is over `unknown_after_s` old, or a whole silence later than is usual for its
subject. It is filed between the thresholds: it puts a silence off, ends none, and is no health to a brake.
"""

import math

import msgspec

from galewatch.native.table import ConditionTable

PAUSE_GAPS, GAPS_KEPT = 2.5, 4
"""A gap that is so many times the longest of the last few is a pause, and counts only as that longest."""
OWN_CLOCK_SUBJECTS_MIN = 50
"""In a fleet with fewer, the clock moves in steps too long for a head start, so a worker that has all of it
goes by log time. That only makes it reason sooner. A slice's own count says nothing of the fleet's."""
LEAD_SHARE, LEAD_S_MAX = 0.15, 15.0
"""A replica takes a silence to be long enough so much sooner, which lets its vote stand ready."""


class Arrivals(msgspec.Struct, frozen=True, array_like=True, order=True):
    newest: float = 0.0
    """The log time of the last value that a survey has seen."""
    gaps_s: tuple[float, ...] = ()
    """Between the last few of those."""
    spans: tuple[tuple[float, float], ...] = ()
    """The stretches of time that count, the newest first, and as many as make up `silent_for_s`."""

    def until(self, newest: float, silent_for_s: float) -> "Arrivals":
        if newest <= self.newest:
            return self
        if not self.newest:
            return Arrivals(newest)
        gap_s, usual_s = newest - self.newest, max(self.gaps_s, default=0.0)
        counted_s = min(gap_s if gap_s <= PAUSE_GAPS * usual_s else usual_s, silent_for_s / 2)
        if counted_s == gap_s and self.spans:
            spans = [(self.spans[0][0], newest), *self.spans[1:]]
        else:
            spans = [(newest - counted_s, newest), *self.spans]
        while sum(end - start for start, end in spans[:-1]) >= silent_for_s:
            spans.pop()
        return Arrivals(newest, (gap_s, *self.gaps_s)[:GAPS_KEPT], tuple(spans))

    def ago(self, seconds: float) -> float:
        """The log time since which this clock has run for so long."""
        for start, end in self.spans:
            if end - start >= seconds:
                return end - seconds
            seconds -= end - start
        return -math.inf


def is_small_fleet(table: ConditionTable) -> bool:
    return bool((table.first != 0).sum() < OWN_CLOCK_SUBJECTS_MIN)


def silent_since(arrivals: Arrivals, table: ConditionTable, time: float, goes_by_log_time: bool) -> float:
    """A subject that was last heard no later than this fires."""
    silent_for_s = table.rule.silent_for_s
    if not table.gives_hints:
        return arrivals.ago(silent_for_s)
    silent_for_s -= min(LEAD_SHARE * silent_for_s, LEAD_S_MAX)
    return time - silent_for_s if goes_by_log_time else arrivals.ago(silent_for_s)
