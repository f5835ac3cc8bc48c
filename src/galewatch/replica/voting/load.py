"""Estimates each group's events a second, by which the gate places groups."""

from collections.abc import Container

import numpy as np

from galewatch.evidence.frames.samples import Samples
from galewatch.native.library import Integers
from galewatch.policy.slices.slice import Slice

WINDOW_S = 30.0
ONE_IN = 61
"""A prime, so that a sender's regular pattern is not sampled at one phase."""


class LoadMeter:
    def __init__(self) -> None:
        self._sampled: list[Integers] = []
        self._skip = 0
        self._since: float | None = None

    def count(self, samples: Samples) -> None:
        if self._skip < len(samples.series):
            self._sampled.append(samples.series[self._skip :: ONE_IN].copy())
        self._skip = (self._skip - len(samples.series)) % ONE_IN

    def take(self, part: Slice, groups: Container[str], time: float) -> dict[str, int]:
        """Nothing, but once in each window."""
        self._since = self._since or time
        if time - self._since < WINDOW_S or not self._sampled:
            return {}
        world, series = part.world, part.own_numbers(np.concatenate(self._sampled))
        counts = np.bincount(series, minlength=world.catalog.size)
        totals = np.zeros(len(world.groups))
        for series, readers in world.readers():
            totals += np.bincount(readers, counts[series], len(world.groups))
        rates = np.rint(totals * ONE_IN / (time - self._since)).tolist()
        self._sampled, self._since = [], time
        return {group: int(rate) for group, rate in zip(world.groups, rates, strict=True) if group in groups}
