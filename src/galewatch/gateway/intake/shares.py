"""Which senders are modest, and so go first when evidence comes faster than the gates fold it.

A small rate is reserved. The senders that wanted least in the last second are modest, as many as fit in it.
However many senders there are, or pretend to be, the modest together get no more than the reserve.
"""

from collections import Counter
from collections.abc import Collection

PERIOD_S = 1.0
RESERVED_EVENTS = 50_000
"""Each period, at one gateway. Five gateways then reserve a small part of what a gate folds."""
SENDERS_MAX = 20_000


class SenderShares:
    def __init__(self) -> None:
        self._period = 0
        self._taken, self._taken_before = Counter[int](), Counter[int]()
        self._share = self._left = RESERVED_EVENTS

    def is_modest(self, sender: int, now: float) -> bool:
        if (period := int(now / PERIOD_S)) != self._period:
            self._taken_before = self._taken if period == self._period + 1 else Counter()
            self._period, self._taken = period, Counter()
            self._share, self._left = _share(self._taken_before.values()), RESERVED_EVENTS
        return self._left > 0 and max(self._taken[sender], self._taken_before[sender]) < self._share

    def take(self, sender: int, events: int, now: float) -> bool:
        """Counts a batch, and returns whether it came out of the reserve."""
        modest = self.is_modest(sender, now) and events <= self._left
        self._note(sender, self._taken[sender] + events)
        if modest:
            self._left -= events
        return modest

    def refuse(self, sender: int) -> None:
        """A flood that is turned away unread must not look modest for it."""
        self._note(sender, max(self._taken[sender], self._taken_before[sender] * 3 // 4))

    def _note(self, sender: int, events: int) -> None:
        if sender in self._taken or len(self._taken) < SENDERS_MAX:
            self._taken[sender] = events


def _share(demands: Collection[int]) -> int:
    """Those who want less than this all fit in the reserve, and leave room for one more who wants as much."""
    left = RESERVED_EVENTS
    for demand in sorted(demands):
        if 2 * demand >= left:
            return min(demand, left)
        left -= demand
    return left
