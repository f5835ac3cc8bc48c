"""When to seal. It depends only on the log since the last seal, so gates agree wherever they started.

A seal costs in proportion to the fleet, and a larger fleet has more shards to replay the log. So the work
that calls for a seal grows with the fleet, and a restart takes about as long at any size. In a storm the
gates need their cores for decisions, so the seal waits for its end. See `journal/seals-out-of-storms.md`.
"""

from typing import NamedTuple

from galewatch.log.entries import Entry

SEAL_EVERY_S = 10.0
"""A period, in the log's steady time. All members must agree on this and on the rest."""
PERIODS_APART, PERIODS_APART_IN_A_SURGE = 3, 6
LARGE_FLEET_SERIES, MORE_PERIODS_FOR_A_LARGE_FLEET = 6_000_000, 3
"""Seals are most of what its calm shards cost. See `journal/seals-of-a-large-fleet.md`."""
WORK_TO_SEAL_MIN, WORK_TO_SEAL_PER_SERIES = 7_000_000, 40
"""A seal comes early if replaying since the last would be this much work, in plain events."""
BUSY_EVENTS_MIN, BUSY_EVENTS_PER_SERIES = 500_000, 3
"""A period with more is *busy*. With fewer, a gate has time to spare for a seal."""
SURGE_FACTOR = 1.5
"""A busy period is a *surge* if it has so many times the events of the calmest since the last seal."""


class NewPeriod(NamedTuple):
    number: int
    work: int
    """Since the one before it opened."""
    events: int
    """In the same time."""


class Periods:
    """For whoever reads the log, ahead of the fold."""

    def __init__(self, period: int) -> None:
        self._period, self._work, self._events = period, 0, 0

    def opened_by(self, entry: Entry, ends_round: bool) -> NewPeriod | None:
        size, events = len(entry.payload), 0 if entry.holds_record else entry.count
        self._work += 1000 + size if entry.holds_record else events + size // 8
        self._events += events
        if not ends_round or (period := period_at(entry.steady)) <= self._period:
            return None
        opened = NewPeriod(period, self._work, self._events)
        self._period, self._work, self._events = period, 0, 0
        return opened


class Cadence:
    """For whoever knows the fleet's size at the entry that opens a period."""

    def __init__(self, sealed_period: int) -> None:
        self._sealed_period, self._unsealed = sealed_period, list[NewPeriod]()

    def is_due(self, period: NewPeriod, fleet_series: int) -> bool:
        """Ask once for each period."""
        self._unsealed.append(period)
        age = period.number - self._sealed_period
        more_periods = MORE_PERIODS_FOR_A_LARGE_FLEET * (fleet_series > LARGE_FLEET_SERIES)
        is_busy = period.events > max(BUSY_EVENTS_MIN, BUSY_EVENTS_PER_SERIES * fleet_series)
        if age < PERIODS_APART + more_periods:
            work = sum(one.work for one in self._unsealed)
            due = not is_busy and work >= max(WORK_TO_SEAL_MIN, WORK_TO_SEAL_PER_SERIES * fleet_series)
        else:
            is_surge = is_busy and period.events > SURGE_FACTOR * min(one.events for one in self._unsealed)
            due = not is_surge or age >= PERIODS_APART_IN_A_SURGE + more_periods
        if due:
            self._sealed_period, self._unsealed = period.number, []
        return due


def period_at(steady: float) -> int:
    return int(steady // SEAL_EVERY_S)
