"""Which items belong to each key, without an object for each key."""

import numpy as np

from galewatch.policy.catalog import Numbers, lengthened

_SPARE_MIN = 4096
_FEW = 100
"""Python's sets are quicker than NumPy for fewer items."""


class Adjacency:
    """Each key's items lie together in one array, in rising order.

    Changed items are written after all the others, and the array is packed anew when it is full. So an array
    that `of` has returned never changes.
    """

    def __init__(self, items: Numbers, keys: Numbers, key_count: int) -> None:
        self.counts = np.bincount(keys, minlength=key_count)
        self._keep(np.sort(keys << 32 | items) & 0xFFFFFFFF, 0)

    def _keep(self, packed: Numbers, room: int) -> None:
        self._starts, self._used = self.counts.cumsum() - self.counts, len(packed)
        self._items = lengthened(packed, len(packed) + len(packed) // 2 + room + _SPARE_MIN)

    def of(self, key: int) -> Numbers:
        start = self._starts.item(key)
        return self._items[start : start + self.counts.item(key)]

    def lengthen(self, key_count: int) -> None:
        self.counts, self._starts = lengthened(self.counts, key_count), lengthened(self._starts, key_count)

    def toggle(self, key: int, items: list[int]) -> None:
        """Removes those that it has, and adds the others."""
        before = self.of(key)
        now = (
            sorted(set(items).symmetric_difference(before.tolist()))
            if len(before) < _FEW
            else np.setxor1d(before, items, assume_unique=True)
        )
        if self._used + len(now) > len(self._items):
            places = np.repeat(self._starts - (self.counts.cumsum() - self.counts), self.counts)
            places += np.arange(len(places))
            self._keep(self._items.take(places), len(now))
        start, self._used = self._used, self._used + len(now)
        self._items[start : self._used] = now
        self._starts[key], self.counts[key] = start, len(now)
