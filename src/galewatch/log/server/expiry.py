"""The leader's search for segments that are old enough to go. `ledger/retention.py` judges what it finds.

A segment's name does not give its age, so its last entry is read, from the archive if need be.
"""

from collections.abc import Awaitable, Callable

from galewatch.errors import Unavailable
from galewatch.log.entries import Entry, Horizon
from galewatch.log.ledger.retention import Expire, may_expire
from galewatch.log.raft.member import Member

_ENDS_KEPT = 256
_LABELS_OF_0_8_0_S = 900.0
"""A sample that 0.8.0 stored may point at labels that are this much older."""


class SegmentExpiry:
    def __init__(self, member: Member, entry_at: Callable[[int], Awaitable[Entry]]) -> None:
        """`entry_at` takes an index, and may raise `Unavailable`."""
        self._member, self._entry_at = member, entry_at
        self._ends: dict[int, Horizon] = {}

    async def due(self) -> Expire | None:
        """Bisects. A segment that cannot be read holds nothing up, since it goes with any later one."""
        store, found = self._member.store, None
        if store.ledger.retention.seconds is None or (times := self._member.times) is None:
            return None
        after, through = store.ledger.retention.horizon.index, store.ledger.attested.needed_after
        indexes = [
            one.last_index for one in store.sealed_segments.segments if after < one.last_index <= through
        ]
        low, middle, high = 0, 0, len(indexes)  # The oldest comes first, because it is mostly too young.
        while low < high:
            end = await self._end_at(indexes[middle])
            if end is None or self._is_due(end, *times):
                found, low = end or found, middle + 1
            else:
                high = middle
            middle = (low + high) // 2
        return Expire(found) if found else None

    def _is_due(self, end: Horizon, time: float, steady: float) -> bool:
        ledger = self._member.store.ledger
        spared_s = _LABELS_OF_0_8_0_S * (end.index < ledger.attested.taken_over_at)
        return may_expire(ledger.retention, ledger.attested, end, time - spared_s, steady - spared_s)

    async def _end_at(self, index: int) -> Horizon | None:
        if index not in self._ends:
            try:
                entry = await self._entry_at(index)
            except Unavailable:
                return None
            if len(self._ends) >= _ENDS_KEPT:
                self._ends.clear()
            self._ends[index] = Horizon(entry.index, entry.last, entry.time, entry.steady)
        return self._ends[index]
