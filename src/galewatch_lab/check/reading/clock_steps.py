"""Where log time jumped although no time passed, and so when a wait in real time is over."""

from collections.abc import Callable, Iterator
from itertools import pairwise

import msgspec

Step = tuple[int, int]
"""The first position after it, and its size in whole seconds."""


class Tick(msgspec.Struct, gc=False):
    position: int
    time: float
    term: int = 0
    steady: float | None = None


def steps_among(ticks: list[Tick], time_at: Callable[[int], float]) -> Iterator[Step]:
    """A jump counts for no wait, unless steady time moved too."""
    for early, late in pairwise(ticks):
        if early.steady is None or late.steady is None:
            continue
        if (size_s := round(late.time - late.steady - early.time + early.steady)) > 1:
            between = range(early.position + 1, late.position + 1)
            yield max(between, key=lambda position: time_at(position) - time_at(position - 1)), size_s


def end_of_wait(began: int, wait_s: float, steps: list[Step], time_at: Callable[[int], float]) -> float:
    """In log time. `began` is a position."""
    end = time_at(began) + wait_s
    for position, size_s in steps:
        if position > began and time_at(position - 1) < end:
            end += size_s
    return end
