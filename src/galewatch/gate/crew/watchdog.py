"""Has the kernel end a gate's process that spins."""

import asyncio
import signal
from typing import NoReturn

CPU_S_MAX = 120.0
"""Without a turn of the event loop."""


async def keep_watchdog_fed() -> NoReturn:
    """It counts CPU time, so a process that was only paused or starved is left alone."""
    try:
        while True:
            signal.setitimer(signal.ITIMER_VIRTUAL, CPU_S_MAX)
            await asyncio.sleep(CPU_S_MAX / 100)
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
