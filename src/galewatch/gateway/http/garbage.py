"""Frees what requests leave in reference cycles, at the pace of their bytes.

Python's collector counts objects, and a body of 16 MiB is one. An exception that is kept in a future, a
stream or a request refers to its own frames, which hold the body. Libraries make such cycles too.
"""

import asyncio
import gc
import time
from typing import NoReturn

from galewatch.notifier import Notifier

BYTES_BETWEEN = 64 << 20
SECONDS_BETWEEN_MAX = 60.0
"""For what no body paid for, such as a table of names that a failed request referred to."""
TIME_SHARE_MAX = 0.02
REST_S_MAX = 10.0
"""Memory must be freed however long a collection takes."""


class Garbage:
    def __init__(self) -> None:
        self._bytes, self._notifier = 0, Notifier()

    def note(self, size: int) -> None:
        """So many bytes have arrived."""
        self._bytes += size
        if self._bytes >= BYTES_BETWEEN:
            self._notifier.notify()

    async def keep_collecting(self) -> NoReturn:
        while True:
            await self._notifier.wait(lambda: self._bytes >= BYTES_BETWEEN, SECONDS_BETWEEN_MAX)
            self._bytes, began = 0, time.thread_time()
            gc.collect()
            await asyncio.sleep(min((time.thread_time() - began) / TIME_SHARE_MAX, REST_S_MAX))
