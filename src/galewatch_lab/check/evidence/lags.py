"""Whether a series' sender is catching up, so that its newest sample says nothing of the present.

A series is *behind* from its first late sample until its lag has stopped shrinking for a while. So one that
is always equally late is behind only at first, and a replay that stalls is behind until it goes on.
One that falls far behind its usual lag is behind until it is back there, however slowly it gains.
"""

import math
from collections.abc import Iterable

from galewatch_lab.check.evidence.conditions import Veil
from galewatch_lab.check.policy import LATE_S

EARLY_S, NOTICED_S = 1.0, 2.0
"""The end of the wait is allowed this much sooner than it is due, and required this much later."""


class _Wait:
    """What the product remembers of one series' lag."""

    def __init__(self, usual_s: int | None = None) -> None:
        self.usual_s, self._is_off_pace = usual_s, False
        """The lag at which the series had settled, if it had, and whether it has fallen behind that."""
        self.until = -math.inf
        """The series is behind up to this log time, and for as long as it is gaining."""
        self.least_s = 0
        """Its least lag lately, or 0 if none is remembered."""
        self._is_gaining, self._fell_at = False, 0

    def hear(self, time: float, lag_s: float, gap_s: float) -> bool:
        """Takes a sample that is `gap_s` newer than the last. Returns whether the wait has a new end."""
        least_s, was_gaining = self.least_s, self._is_gaining
        if lag_s <= LATE_S:
            may_waver = least_s and not (was_gaining or self._is_off_pace)
            self.usual_s = self.least_s = max(0, math.floor(lag_s)) if may_waver else 0
            self.until, self._is_gaining, self._is_off_pace = -math.inf, False, False
            return False
        was_waiting = self._is_off_pace or was_gaining or time <= self.until
        if least_s and (not was_waiting or (least_s <= 2 * LATE_S and lag_s > least_s + 2 * LATE_S)):
            self.usual_s = least_s
        if (usual_s := self.usual_s) is not None:
            margin_s = LATE_S * (usual_s >= LATE_S) if self._is_off_pace else 2 * LATE_S
            was_off_pace, self._is_off_pace = self._is_off_pace, lag_s > usual_s + margin_s
            if was_off_pace or self._is_off_pace:
                self.least_s, self.until, self._is_gaining = usual_s, -math.inf, False
                return False
        allowed_s = 2 * LATE_S if least_s >= LATE_S and not was_gaining else LATE_S
        falls, gains = not least_s or lag_s > least_s + allowed_s, lag_s < least_s - 1
        if not (falls or gains or (was_gaining and time > self.until)):
            return False
        if falls or not (was_gaining or time <= self.until):
            self._fell_at = math.ceil(time)
        self.usual_s = None
        self._is_gaining = gains and time >= self._fell_at + 1
        self.least_s = math.floor(lag_s) if falls or gains else least_s
        self.until = math.floor(time + (LATE_S if self._is_gaining else max(LATE_S, gap_s)))
        return True

    def veil_at(self, time: float) -> Veil:
        if self._is_off_pace or self._is_gaining or time < self.until - EARLY_S:
            return Veil.SURE
        return Veil.POSSIBLE if time < self.until + NOTICED_S else Veil.NONE

    def state_at(self, time: float) -> tuple[object, ...]:
        """Two waits with the same state go on alike."""
        is_over = self.veil_at(time) is Veil.NONE
        waiting = () if is_over else (self.until, self._is_gaining, self._is_off_pace, self._fell_at)
        return self.least_s, self.usual_s, *waiting

    def after_a_lapse(self) -> "_Wait":
        """A series that is forgotten leaves its lag behind, unless it was known to be replaying."""
        return _Wait(None if self._is_gaining else self.least_s if self.least_s else self.usual_s)


class Lag:
    """The lag of a series that has been late.

    One that is late enough falls silent between two samples. The product then forgets it, and its lag, only
    if it looks in between. So there may be several waits, of which any may be the product's.
    """

    def __init__(self, usual_lags: Iterable[int | None]) -> None:
        """Takes each lag that the product may know the series by. None is for a series that is new to it."""
        self._waits = [_Wait(usual_s) for usual_s in usual_lags]
        self._may_wait_until = -math.inf

    @property
    def is_remembered(self) -> bool:
        return any(wait.least_s or wait.veil_at(math.inf) for wait in self._waits)

    def hear(self, time: float, lag_s: float, gap_s: float) -> bool:
        """Takes a sample that is `gap_s` newer than the last. Returns whether a wait has a new end."""
        have_new_ends = [wait.hear(time, lag_s, gap_s) for wait in self._waits]
        self._waits = list({wait.state_at(time): wait for wait in self._waits}.values())
        return any(have_new_ends)

    def may_be_forgotten(self) -> None:
        """Call it before a late sample that ends the silence of a series that may have been clear."""
        self._waits += [wait.after_a_lapse() for wait in self._waits]

    def may_be_known_by(self, usual_lags: Iterable[int | None]) -> None:
        self._waits += map(_Wait, usual_lags)

    @property
    def usual_lags(self) -> list[int | None]:
        """What its subject may be known by, once it has been forgotten."""
        return [wait.after_a_lapse().usual_s for wait in self._waits]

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
