"""The time that the log's members agree on, for any process that dates evidence or judges an age.

No one machine's wall clock may do that. The leader's answer to each barrier says what time most members have.
It read that between the question and the answer, which bounds the time from then on.
"""

import math

from galewatch.log.raft.state import ClockSource


class AgreedClock:
    def __init__(self, own: ClockSource) -> None:
        self._own = own
        self._offsets = -math.inf, math.inf
        """The least and the most by which the agreed time is ahead of the monotonic clock."""

    def hear(self, agreed: float, asked_at: float) -> None:
        """`asked_at` is monotonic. A leader that does not know the time says 0."""
        if agreed:
            self._offsets = agreed - self._own.monotonic(), agreed - asked_at

    def time(self) -> float:
        """Unix time. It is this machine's own for as long as no leader has shown that to be wrong."""
        now, (least, most) = self._own.monotonic(), self._offsets
        return min(max(self._own.time(), now + least), now + most)
