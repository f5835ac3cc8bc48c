"""Which items belong to each key, without a list for each key."""

import numpy as np

from galewatch_compat.release_0_5_0.policy.catalog import Numbers

OVERLAY_SHARE_MAX = 0.25


class Adjacency:
    """One packed array, and an overlay for the keys that have changed since it was packed.

    A key's items are always in rising order, so nothing can tell whether it has been packed.
    """

    def __init__(self, items: Numbers, keys: Numbers, key_count: int) -> None:
        self.counts = np.bincount(keys, minlength=key_count)
        self._items = np.sort(keys << 32 | items) & 0xFFFFFFFF
        self._starts = np.concatenate([[0], self.counts.cumsum()])
        self._overlay: dict[int, Numbers] = {}

    def of(self, key: int) -> Numbers:
        if (changed := self._overlay.get(key)) is not None:
            return changed
        return self._items[self._starts.item(key) : self._starts.item(key + 1)]

    def has_room_for(self, keys: int) -> bool:
        """In the overlay. If not, it is cheaper to pack anew."""
        return len(self._overlay) + keys <= 1000 + OVERLAY_SHARE_MAX * len(self.counts)

    def toggle(self, key: int, items: set[int]) -> None:
        """Removes those that it has, and adds the others."""
        now = self._overlay[key] = np.array(
            sorted(items.symmetric_difference(self.of(key).tolist())), np.int64
        )
        self.counts[key] = len(now)
