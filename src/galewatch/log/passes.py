"""How the gate and the feeder follow the log: in passes, each on another thread if that is worth it."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry

T = TypeVar("T")

THREAD_EVENTS_MIN = 40_000
LINGER_S = 0.025
"""A pause between reads of the log's tail. A pass costs about the same for 100 events as for 2,000."""
READ_BYTES_MAX = 2 << 20
READ_WAIT_S = 1.0
RETRY_S = 0.1


async def read_after(log: LogClient, index: int) -> list[Entry]:
    """The next pass's entries. None may come, if the log is idle or out of reach."""
    try:
        return await log.entries(index + 1, READ_WAIT_S, READ_BYTES_MAX)
    except Unavailable:
        await asyncio.sleep(RETRY_S)
        return []


def reached_the_tail(entries: list[Entry]) -> bool:
    return sum(len(entry.payload) for entry in entries) < READ_BYTES_MAX / 2


def is_long(events: int) -> bool:
    return events > THREAD_EVENTS_MIN


def begin(work: Callable[[], T], events: int) -> asyncio.Future[T]:
    loop = asyncio.get_running_loop()
    if is_long(events):
        return loop.run_in_executor(None, work)
    done: asyncio.Future[T] = loop.create_future()
    done.set_result(work())
    return done
