"""When requests are let in to the leader. A round of syncs and messages costs much the same however much it
carries, so requests share rounds wherever that keeps no events waiting.

- Events start a round at once, unless rounds have been coming faster than `round_gap_s` for a while.
- While events flow, anything else waits for the next of them, or for the flow to pause.
- Writes go in in the order that they came.
"""

import asyncio
import math
import time
from collections.abc import Callable

from galewatch.log.settings import Settings


class Door:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._loop = asyncio.get_running_loop()
        self._queue: list[Callable[[], None]] = []
        self._next_round_at = -math.inf
        self._opens_at = math.inf
        self._timer: asyncio.TimerHandle | None = None

    def write(self, enter: Callable[[], None], not_before: float = -math.inf) -> None:
        self._queue.append(enter)
        self._open_by(max(not_before, self._next_round_at))

    def read(self, enter: Callable[[], None], not_before: float) -> None:
        """By itself a read costs no sync, so it is not paced."""
        if not_before > time.monotonic():
            self.write(enter, not_before)
        else:
            enter()

    def _open_by(self, deadline: float) -> None:
        if deadline >= self._opens_at:
            return
        if self._timer is not None:
            self._timer.cancel()
        if (wait_s := deadline - time.monotonic()) > 0:
            self._opens_at, self._timer = deadline, self._loop.call_later(wait_s, self._open)
        else:
            self._open()

    def _open(self) -> None:
        gap_s, saved = self._settings.round_gap_s, self._settings.rounds_saved_max
        self._next_round_at = max(self._next_round_at, time.monotonic() - saved * gap_s) + gap_s
        queue, self._queue, self._opens_at, self._timer = self._queue, [], math.inf, None
        for enter in queue:
            enter()
