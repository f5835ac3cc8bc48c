"""A thread for disk work. `run_in_executor` costs more CPU than the sync that it would be waiting for."""

import asyncio
import queue
import threading
from collections.abc import Callable
from typing import Any

Ending = Callable[[Any, Exception | None], object]


class DiskThread:
    def __init__(self, name: str) -> None:
        self._loop = asyncio.get_running_loop()
        self._queue = queue.SimpleQueue[tuple[Callable[[], object], Ending]]()
        threading.Thread(target=self._serve, name=name, daemon=True).start()

    def run(self, work: Callable[[], object], then: Ending) -> None:
        """`then` is called on the event loop, with what `work` returned and what it raised."""
        self._queue.put((work, then))

    def _serve(self) -> None:
        while True:
            work, then = self._queue.get()
            try:
                outcome: tuple[object, Exception | None] = work(), None
            except Exception as error:
                outcome = None, error
            try:
                self._loop.call_soon_threadsafe(then, *outcome)
            except RuntimeError:  # The loop has closed, and the process is ending.
                return
            del work, then, outcome  # They may hold a large entry, and the next job may be long in coming.
