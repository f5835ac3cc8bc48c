"""How the gate and the feeder follow the log: in passes, each on another thread if that is worth it."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry

T = TypeVar("T")

THREAD_EVENTS_MIN = 40_000
READ_BYTES_MAX = 2 << 20
READ_WAIT_S = 1.0
RETRY_S = 0.1
SWITCH_INTERVAL_S = 0.0003
"""A pass on another thread needs the interpreter for a moment between long steps that do not."""


async def read_after(log: LogClient, index: int) -> list[Entry]:
    """The next pass's entries, once a round has ended. None may come, if the log is idle or out of reach."""
    try:
        return await log.entries(index + 1, READ_WAIT_S, READ_BYTES_MAX)
    except Unavailable:
        await asyncio.sleep(RETRY_S)
        return []


def begin(work: Callable[[], T], events: int) -> asyncio.Future[T]:
    loop = asyncio.get_running_loop()
    if events > THREAD_EVENTS_MIN:
        return loop.run_in_executor(None, work)
    done: asyncio.Future[T] = loop.create_future()
    done.set_result(work())
    return done
