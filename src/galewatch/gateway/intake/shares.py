"""Tells small senders from the rest.

Some work is reserved in each second. The senders that wanted least in the last second are small, as many as
fit in the reserve. However many senders there are, the small ones together get no more than that.
"""

from collections import Counter
from collections.abc import Collection, Hashable

PERIOD_S = 1.0
SENDERS_MAX = 20_000


class SenderShares:
    def __init__(self, reserve: float) -> None:
        self._period = 0
        self._wanted, self._wanted_before = Counter[Hashable](), Counter[Hashable]()
        self._reserve = self._share = self._left = reserve

    def resize(self, reserve: float) -> None:
        """A much smaller reserve holds at once, and any other from the next period."""
        self._reserve = reserve
        if 2 * reserve < max(self._left, self._share):
            self._share_out()

    def is_small(self, sender: Hashable, now: float) -> bool:
        if (period := int(now / PERIOD_S)) != self._period:
            self._wanted_before = self._wanted if period == self._period + 1 else Counter()
            self._period, self._wanted = period, Counter()
            self._share_out()
        # Nobody takes more than it leaves, so a sender that has just grown cannot shut out the smallest.
        wanted = self._wanted.get(sender, 0)
        return wanted < self._left and max(wanted, self._wanted_before.get(sender, 0)) < self._share

    def has_room(self, sender: Hashable, work: int, now: float) -> bool:
        return self.is_small(sender, now) and work <= self._left

    def take(self, sender: Hashable, work: int, now: float) -> bool:
        """Counts a request, and returns whether it came out of the reserve."""
        is_small = self.has_room(sender, work, now)
        self.note_more(sender, work)
        if is_small:
            self._left -= work
        return is_small

    def note_more(self, sender: Hashable, work: int) -> None:
        self._note(sender, max(0, self._wanted.get(sender, 0) + work))

    def note_unread(self, sender: Hashable) -> None:
        """A flood that is turned away before its size is known must not look small for that."""
        self._note(sender, max(self._wanted[sender], self._wanted_before[sender] * 3 // 4))

    def _note(self, sender: Hashable, work: int) -> None:
        if sender in self._wanted or len(self._wanted) < SENDERS_MAX:
            self._wanted[sender] = work

    def _share_out(self) -> None:
        self._share, self._left = _share(self._wanted_before.values(), self._reserve), self._reserve


def _share(demands: Collection[int], reserve: float) -> float:
    """Those who want less than this all fit in the reserve, and leave room for one more who wants as much."""
    for demand in sorted(demands):
        if 2 * demand >= reserve:
            return min(demand, reserve)
        reserve -= demand
    return reserve
