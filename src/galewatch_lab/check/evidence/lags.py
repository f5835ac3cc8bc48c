"""Whether a series' sender is catching up, so that its newest sample says nothing of the present.

A series is *behind* from its first late sample until its lag has stopped shrinking for a while. So one that
is always equally late is behind only at first, and a replay that stalls is behind until it goes on.
"""

import math

from galewatch_lab.check.evidence.conditions import Veil
from galewatch_lab.check.policy import LATE_S

EARLY_S, NOTICED_S = 1.0, 2.0
"""The end of the wait is allowed this much sooner than it is due, and required this much later."""


class Lag:
    """The lag of a series that has been late."""

    def __init__(self) -> None:
        self.until = -math.inf
        """The series is behind up to this log time, and for as long as it is gaining."""
        self.least_s = 0
        """Its least lag lately, or 0 if none is remembered."""
        self._is_gaining, self._fell_at = False, 0
        self._may_wait_until = -math.inf

    def hear(self, time: float, lag_s: float, gap_s: float) -> bool:
        """Takes a sample that is `gap_s` newer than the last. Returns whether the wait has a new end."""
        least_s, was_gaining = self.least_s, self._is_gaining
        if lag_s <= LATE_S:
            self.least_s = max(0, math.floor(lag_s)) if least_s and not was_gaining else 0
            self.until, self._is_gaining = -math.inf, False
            return False
        allowed_s = 2 * LATE_S if least_s >= LATE_S and not was_gaining else LATE_S
        falls, gains = not least_s or lag_s > least_s + allowed_s, lag_s < least_s - 1
        if not (falls or gains or (was_gaining and time > self.until)):
            return False
        if falls or not (was_gaining or time <= self.until):
            self._fell_at = math.ceil(time)
        self._is_gaining = gains and time >= self._fell_at + 1
        self.least_s = math.floor(lag_s) if falls or gains else least_s
        self.until = math.floor(time + (LATE_S if self._is_gaining else max(LATE_S, gap_s)))
        return True

    def may_wait_again(self, time: float, gap_s: float) -> None:
        """Notes a late sample after a silence, in which the product may have forgotten the lag."""
        self._may_wait_until = time + max(LATE_S, gap_s)

    def veil_at(self, time: float) -> Veil:
        if self._is_gaining or time < self.until - EARLY_S:
            return Veil.SURE
        return Veil.POSSIBLE if time < self.changes_at[1] else Veil.NONE

    @property
    def changes_at(self) -> tuple[float, float]:
        return self.until - EARLY_S, max(self.until, self._may_wait_until) + NOTICED_S
