"""Holds changes of the inventory back for a moment, so that several share one round of the log.

A round of replication, and the wake-ups that follow it in every gate and replica, costs about three times
what a change does. Each change keeps its own record and position.
"""

import asyncio
import math
import time

GAP_S = 0.04
FULL = 16
"""So many leave at once: more would save little."""
NO_WAITING_S = 1.0
"""After a wait that nobody joined. A sender that awaits each answer gains nothing, and must not be slowed."""


class Bursts:
    def __init__(self) -> None:
        self._next: asyncio.Event | None = None
        self._waiting = 0
        self._left_at = self._no_waiting_until = -math.inf

    async def turn(self) -> None:
        """Callers go on in the order in which they came. One that finds the gateway idle does not wait."""
        now = time.monotonic()
        if self._next is None:
            if now >= self._left_at + GAP_S or now < self._no_waiting_until:
                self._left_at = now
                return
            self._next, self._waiting = asyncio.Event(), 0
            asyncio.get_running_loop().call_later(self._left_at + GAP_S - now, self._leave, self._next)
        burst, self._waiting = self._next, self._waiting + 1
        if self._waiting == FULL:
            asyncio.get_running_loop().call_soon(self._leave, burst)
        await burst.wait()

    def _leave(self, burst: asyncio.Event) -> None:
        if burst.is_set():
            return
        self._next, self._left_at = None, time.monotonic()
        if self._waiting == 1:
            self._no_waiting_until = self._left_at + NO_WAITING_S
        burst.set()
