"""Bounds on the steps of a run, so that one which hangs fails by name."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Iterator
from typing import NoReturn

from galewatch.errors import Unavailable
from galewatch_lab.fleet.workload import Pace, Workload

PATIENCE_MIN_S = 600.0
EVENTS_PER_S_MIN = 50_000
"""Recording, reading back and checking are each many times as quick, even on a crowded host."""


def patience_s(workload: Workload, flood_per_s: float = 0.0) -> float:
    """For a step that handles every event of the run."""
    events = workload.event_rate * float(Pace(workload).beats(workload.end_s))
    return PATIENCE_MIN_S + (events + flood_per_s * workload.duration_s) / EVENTS_PER_S_MIN


@contextlib.asynccontextmanager
async def within(limit_s: float, step: str) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(limit_s) as limit:
            yield
    except TimeoutError:
        if limit.expired():
            _give_up(limit_s, step)
        raise


@contextlib.contextmanager
def interrupted_after(limit_s: float, step: str) -> Iterator[None]:
    """For work that blocks the main thread."""
    earlier = signal.signal(signal.SIGALRM, lambda *_: _give_up(limit_s, step))
    signal.setitimer(signal.ITIMER_REAL, limit_s)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, earlier)


def _give_up(limit_s: float, step: str) -> NoReturn:
    raise Unavailable(f"{step} had not ended after {limit_s:.0f} s")
