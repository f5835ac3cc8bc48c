"""A pass over a run of events, on another thread if that is worth it."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

THREAD_EVENTS_MIN = 40_000
LINGER_S = 0.025
"""A pause between reads of the log's tail. A pass costs about the same for 100 events as for 2,000."""
READ_BYTES_MAX = 2 << 20


def is_long(events: int) -> bool:
    return events > THREAD_EVENTS_MIN


def begin(work: Callable[[], T], events: int) -> asyncio.Future[T]:
    loop = asyncio.get_running_loop()
    if is_long(events):
        return loop.run_in_executor(None, work)
    done: asyncio.Future[T] = loop.create_future()
    done.set_result(work())
    return done
