"""When to seal. It depends only on the log since the last seal, so gates agree wherever they started.

A seal costs in proportion to the fleet, and a larger fleet has more shards to replay the log. So the work
that calls for a seal grows with the fleet, and a restart takes about as long at any size.
"""

from typing import NamedTuple

from galewatch.log.entries import Entry

SEAL_EVERY_S = 10.0
"""A period, in the log's steady time. All members must agree on this and the next three."""
PERIODS_APART_MAX = 3
WORK_TO_SEAL_MIN = 7_000_000
"""A period opens with a seal if replaying since the last would be this much work, in plain events."""
WORK_TO_SEAL_PER_SERIES = 20


class NewPeriod(NamedTuple):
    number: int
    work: int
    """Since the one before it opened."""


class Periods:
    """For whoever reads the log, ahead of the fold."""

    def __init__(self, period: int) -> None:
        self._period, self._work = period, 0

    def opened_by(self, entry: Entry, ends_round: bool) -> NewPeriod | None:
        size = len(entry.payload)
        self._work += 1000 + size if entry.holds_record else entry.count + size // 8
        if not ends_round or (period := period_at(entry.steady)) <= self._period:
            return None
        opened, self._period, self._work = NewPeriod(period, self._work), period, 0
        return opened


class Cadence:
    """For whoever knows the fleet's size at the entry that opens a period."""

    def __init__(self, sealed_period: int) -> None:
        self._sealed_period, self._work = sealed_period, 0

    def is_due(self, period: NewPeriod, fleet_series: int) -> bool:
        """Ask once for each period."""
        self._work += period.work
        is_old = period.number - self._sealed_period >= PERIODS_APART_MAX
        if due := is_old or self._work >= max(WORK_TO_SEAL_MIN, WORK_TO_SEAL_PER_SERIES * fleet_series):
            self._sealed_period, self._work = period.number, 0
        return due


def period_at(steady: float) -> int:
    return int(steady // SEAL_EVERY_S)
