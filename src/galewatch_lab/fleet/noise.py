"""The noise in healthy series: spikes past the firing threshold, and values between the two thresholds.

Each sample's noise is a hash of its series and its number, so it does not depend on how batches are cut.
"""

import enum

import numpy as np
from numpy.typing import NDArray

from galewatch_lab.fleet.workload import Floats, Ints

TEXT_SHARE = 0.01
BUSY_PERIOD_S = 0.05
COARSE_CLOCK_MS = 100
"""The clock of a service's series that reports every `BUSY_PERIOD_S` or faster: it repeats timestamps."""

Keys = NDArray[np.uint64]


class Level(enum.IntEnum):
    HEALTHY = 0
    BETWEEN = 1
    BAD = 2


class Noise:
    """`share` of the samples spike, but never three in a row, and as many lie between the thresholds."""

    def __init__(self, share: float) -> None:
        self._share = share
        # The third of three drawn in a row stays healthy, so p must be drawn, where p - p**3 is the share.
        self._drawn = share
        for _ in range(200):
            self._drawn = share + self._drawn**3

    def levels(self, keys: Keys, samples: Ints) -> Ints:
        """For each series' key and sample's number."""
        draws = _uniform(keys, samples)
        levels = (draws > 1 - self._share).astype(np.int64)
        drawn = np.flatnonzero(draws < self._drawn)
        keys, samples = keys[drawn], samples[drawn]
        third = (_uniform(keys, samples - 1) < self._drawn) & (_uniform(keys, samples - 2) < self._drawn)
        levels[drawn[~third]] = Level.BAD
        return levels


def _uniform(keys: Keys, samples: Ints) -> Floats:
    """SplitMix64, scaled to the unit interval."""
    state = keys + samples.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.asarray(state / 2.0**64, np.float64)
