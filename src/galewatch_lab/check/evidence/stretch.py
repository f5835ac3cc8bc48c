"""The samples of one series in one stretch of the log, in the order of their dates.

A busy series has tens of thousands, and its service may be judged again after each. So questions about them
are answered by bisection, and none reads them all.
"""

import enum
import math
from bisect import bisect_left, insort
from collections.abc import Sequence
from typing import NamedTuple

Interval = tuple[float, float]
Place = tuple[float, int]
"""A date and a position. What has the same date counts in log order."""
LOG_END = 2**62


class Reset(enum.Enum):
    """What a deploy does to a series, under a condition that deploys reset."""

    ALWAYS = enum.auto()
    UNLESS_FIRING = enum.auto()
    """A named pod with no listed version, which stays with the old one if it is firing."""
    NEVER = enum.auto()
    """An instance with a listed version."""


class Happened(NamedTuple):
    """A sample, a deploy, the start of a silence, or a *lag*: a silence that the samples' own dates do not
    show. What has the same date counts in log order."""

    date: float
    position: int
    what: str = "sample"
    value: float = math.nan
    sent_ts: float = math.nan
    reset: Reset = Reset.NEVER


class Stretch:
    def __init__(self, after: int, before: int) -> None:
        """Of the samples that lie between those positions."""
        self.all: list[Happened] = []
        self.valued: list[Happened] = []
        self._within: dict[Interval, list[Happened]] = {}
        self._after, self._before, self._read = after, before, 0

    def catch_up(self, arrived: list[Happened]) -> None:
        """`arrived` has all of the series' samples so far, in log order."""
        if self._read == len(arrived):
            return
        for sample in arrived[self._read :]:
            if self._after < sample.position < self._before:
                insort(self.all, sample)
                if not math.isnan(sample.value):
                    insort(self.valued, sample)
                for (low, high), samples in self._within.items():
                    if low < sample.value < high:
                        insort(samples, sample)
        self._read = len(arrived)

    def within(self, interval: Interval) -> list[Happened]:
        """Those whose values lie strictly between these."""
        if interval not in self._within:
            low, high = interval
            self._within[interval] = [each for each in self.valued if low < each.value < high]
        return self._within[interval]


def count_before(samples: Sequence[Happened], end: Place) -> int:
    return bisect_left(samples, end)


def count_between(samples: Sequence[Happened], start: Place, end: Place) -> int:
    """Both bounds are left out."""
    return max(0, bisect_left(samples, end) - bisect_left(samples, (start[0], start[1] + 1)))
