"""Estimates each group's share of the log, by which the gate places groups.

Workers report at different times. A share stays the same in a storm, where a rate would make whoever reported
last seem overloaded.
"""

from collections.abc import Collection

import numpy as np

from galewatch.evidence.frames.samples import Samples
from galewatch.native.library import Integers
from galewatch.policy.slices.slice import Slice
from galewatch.replica.beliefs.readers import group_flags, group_numbers, series_read

WINDOW_S = 30.0
ONE_IN = 61
"""A prime, so that a sender's regular pattern is not sampled at one phase."""
SAMPLES_PER_GROUP = 25
"""On average. A window lasts until the log has grown enough for that."""


class LoadMeter:
    def __init__(self) -> None:
        self._sampled: list[Integers] = []
        self._skip = 0
        self._since: tuple[float, int] | None = None
        """The log time and the position at which the window began."""

    def count(self, samples: Samples) -> None:
        if self._skip < len(samples.series):
            self._sampled.append(samples.series[self._skip :: ONE_IN].copy())
        self._skip = (self._skip - len(samples.series)) % ONE_IN

    def take(self, part: Slice, groups: Collection[str], time: float, position: int) -> dict[str, int]:
        """Nothing, but once in each window: each group's events in a million entries, and at least 1."""
        world, (began, first) = part.world, self._since or (time, position)
        self._since = began, first
        if time - began < WINDOW_S or position - first <= ONE_IN * SAMPLES_PER_GROUP * len(world.groups):
            return {}
        series = part.own_numbers(np.concatenate([np.zeros(0, np.int64), *self._sampled]))
        counts = np.bincount(series, minlength=world.catalog.size)
        totals, own = np.zeros(len(world.groups)), group_numbers(world, groups)
        for series, readers in series_read(world, group_flags(world, own), world.policy.signals):
            for readers_by_rule in readers:
                totals += np.bincount(readers_by_rule, counts[series], len(world.groups))
        shares = np.rint(totals[own] * ONE_IN * 1e6 / (position - first)).clip(1).tolist()
        self._sampled, self._since = [], (time, position)
        return {
            world.groups[number]: int(share)
            for number, share in sorted(zip(own.tolist(), shares, strict=True))
        }
