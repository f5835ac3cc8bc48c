"""Waiting, with a time limit, for something that another task changes."""

import asyncio
from collections.abc import Callable


class Notifier:
    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], Callable[[], object]] = {}

    def notify(self) -> None:
        for waiter, condition in self._waiters.items():
            if not waiter.done() and condition():
                waiter.set_result(None)

    async def wait(self, condition: Callable[[], object], timeout_s: float) -> bool:
        """Whether the condition came true. It is tested now, and at each `notify`."""
        if condition():
            return True
        loop = asyncio.get_running_loop()
        waiter: asyncio.Future[None] = loop.create_future()
        timer = loop.call_later(timeout_s, _wake, waiter)
        self._waiters[waiter] = condition
        try:
            await waiter
        finally:
            timer.cancel()
            del self._waiters[waiter]
        return bool(condition())


def _wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)
