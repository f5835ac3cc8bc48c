"""The summaries of one signal that a worker with a slice has lately asked other workers for.

Slots are the fleet's.
"""

import numpy as np
from numpy.typing import NDArray

from galewatch.native.layouts import Records
from galewatch.native.library import Integers
from galewatch.native.witnesses import TOLD, UNTOLD

GUESTS_MIN = 4096
GUESTS_KEPT_S = 5.0
"""An older summary gives up its room when that is needed."""
_RAW = np.dtype((np.void, TOLD.itemsize))
"""NumPy copies records field by field, which is far slower."""


class PeerSummaries:
    def __init__(self, places: NDArray[np.int32]) -> None:
        self.places = places
        """Each subject's own slot if the worker reads it, or else the complement of its row in `guests`."""
        self._make_room(np.zeros(0, _RAW), np.zeros(0, np.int64), GUESTS_MIN)

    def _make_room(self, kept: Records, slots: Integers, count: int) -> None:
        self._raw, self._slots, self._used = np.zeros(count, _RAW), np.zeros(count, np.int64), 1 + len(kept)
        self.guests: Records = self._raw.view(TOLD)
        """The first stays blank. The array is replaced when it is full."""
        self.guests[0], self._told_at = UNTOLD, self.guests["at"]
        self._raw[1 : self._used], self._slots[1 : self._used] = kept, slots
        self.places[slots] = ~np.arange(1, self._used)

    def take(self, slots: Integers, told: Records, time: float) -> None:
        """What other workers have said of these. `time` is this worker's own log time."""
        if self._used + len(slots) > len(self._raw):
            self._evict(time - GUESTS_KEPT_S, len(slots))
        strangers = slots[self.places.take(slots) == -1]
        rows, self._used = np.arange(self._used, self._used + len(strangers)), self._used + len(strangers)
        self.places[strangers], self._slots[rows] = ~rows, strangers
        rows = ~np.minimum(self.places.take(slots), -1)
        is_news = (rows > 0) & (told["at"] >= self._told_at[rows])
        self._raw[rows[is_news]] = told.view(_RAW)[is_news]

    def _evict(self, before: float, wanted: int) -> None:
        rows = np.arange(1, self._used)
        rows = rows[self.places[self._slots[rows]] == ~rows]
        self.places[self._slots[rows]] = -1
        rows = rows[self._told_at[rows] >= before]
        self._make_room(self._raw[rows], self._slots[rows], GUESTS_MIN + 2 * (len(rows) + wanted))
