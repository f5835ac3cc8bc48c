"""Counts the samples that make a gate start to track a new pod, which costs it far more than a sample."""

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.frames.frame import Rows
from galewatch.native.events import UNLISTED_POD

BUCKET_BITS = 22
MARKED_MAX = 1 << (BUCKET_BITS - 2)
"""So at most one new pod in four passes for a known one."""
_MIXER = np.uint64(0x9E3779B97F4A7C15)
"""For Fibonacci hashing."""


class NewPodCounter:
    """Knows by a hash which unlisted pods this gateway has seen in each series."""

    def __init__(self) -> None:
        self._forget()

    def _forget(self) -> None:
        self._is_marked, self._marked = np.zeros(1 << BUCKET_BITS, np.bool_), 0

    def new_in(self, rows: Rows) -> NDArray[np.uint64]:
        """The hash of each pod that it has not seen."""
        if rows.pods is None:
            return np.empty(0, np.uint64)
        keys = (rows.series << 32 | rows.pods)[rows.pods >= UNLISTED_POD]
        buckets = keys.astype(np.uint64) * _MIXER >> np.uint64(64 - BUCKET_BITS)
        return np.unique(buckets[~self._is_marked[buckets]])

    def mark(self, new: NDArray[np.uint64]) -> None:
        """Once they are stored. A request that is refused is as dear when it comes again."""
        if self._marked >= MARKED_MAX:
            self._forget()
        self._is_marked[new] = True
        self._marked += len(new)
