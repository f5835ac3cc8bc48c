"""Whether a series' sender is catching up, so that its newest sample says nothing of the present.

A series is *behind* from its first late sample until its lag has stopped shrinking for a while. So one that
is always equally late is behind only at first, and a replay that stalls is behind until it goes on.
"""

import math

from galewatch_lab.check.evidence.conditions import Veil
from galewatch_lab.check.policy import LATE_S

EARLY_S, NOTICED_S = 1.0, 2.0
"""The end of the wait is allowed this much sooner than it is due, and required this much later."""


class _Wait:
    """What the product remembers of one series' lag."""

    def __init__(self) -> None:
        self.until = -math.inf
        """The series is behind up to this log time, and for as long as it is gaining."""
        self.least_s = 0
        """Its least lag lately, or 0 if none is remembered."""
        self._is_gaining, self._fell_at = False, 0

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

    def veil_at(self, time: float) -> Veil:
        if self._is_gaining or time < self.until - EARLY_S:
            return Veil.SURE
        return Veil.POSSIBLE if time < self.until + NOTICED_S else Veil.NONE

    def state_at(self, time: float) -> tuple[object, ...]:
        """Two waits with the same state go on alike."""
        is_over = self.veil_at(time) is Veil.NONE
        return (self.least_s,) if is_over else (self.least_s, self.until, self._is_gaining, self._fell_at)


class Lag:
    """The lag of a series that has been late.

    One that is late enough falls silent between two samples. The product then forgets it, and its lag, only
    if it looks in between. So there may be several waits, of which any may be the product's.
    """

    def __init__(self) -> None:
        self._waits = [_Wait()]
        self._may_wait_until = -math.inf

    @property
    def is_remembered(self) -> bool:
        return any(wait.least_s for wait in self._waits)

    def hear(self, time: float, lag_s: float, gap_s: float) -> bool:
        """Takes a sample that is `gap_s` newer than the last. Returns whether a wait has a new end."""
        have_new_ends = [wait.hear(time, lag_s, gap_s) for wait in self._waits]
        self._waits = list({wait.state_at(time): wait for wait in self._waits}.values())
        return any(have_new_ends)

    def may_be_forgotten(self) -> None:
        """Call it before a late sample that ends the silence of a series that may have been clear."""
        self._waits.append(_Wait())

    def may_wait_again(self, time: float, gap_s: float) -> None:
        """Notes a late sample after any silence. A series that has fired waits no less than it would have."""
        self._may_wait_until = time + max(LATE_S, gap_s) + NOTICED_S

    def veil_at(self, time: float) -> Veil:
        veils = {wait.veil_at(time) for wait in self._waits}
        if len(veils) > 1 or (veils == {Veil.NONE} and time < self._may_wait_until):
            return Veil.POSSIBLE
        return veils.pop()

    @property
    def changes_at(self) -> set[float]:
        ends = {wait.until + margin_s for wait in self._waits for margin_s in (-EARLY_S, NOTICED_S)}
        return ends | {self._may_wait_until}
