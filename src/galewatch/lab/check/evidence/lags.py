"""Whether a series' sender is catching up, so that its newest sample says nothing of the present.

A series is *behind* from its first late sample until its lag has stopped shrinking for a while. So one that
is always equally late is behind only at first.
"""

import math

from galewatch.lab.check.evidence.conditions import Veil
from galewatch.lab.check.policy import LATE_S

EARLY_S, NOTICED_S = 1.0, 2.0
"""The end of the wait is allowed this much sooner than it is due, and required this much later."""


class Lag:
    """The lag of a series whose newest sample came late."""

    def __init__(self) -> None:
        self.until = -math.inf
        """The series is behind up to this log time."""
        self._least_s = math.inf

    def hear(self, time: float, lag_s: float, gap_s: float) -> bool:
        """Takes a late sample that is `gap_s` newer than the last. Returns whether the wait begins again."""
        if self._least_s - 1 <= lag_s <= self._least_s + 2 * LATE_S:
            return False
        self._least_s, self.until = math.floor(lag_s), math.floor(time + max(LATE_S, gap_s))
        return True

    def veil_at(self, time: float) -> Veil:
        if time < self.until - EARLY_S:
            return Veil.SURE
        return Veil.POSSIBLE if time < self.until + NOTICED_S else Veil.NONE

    @property
    def changes_at(self) -> tuple[float, float]:
        return self.until - EARLY_S, self.until + NOTICED_S
