"""Tells a long poll from a process that has frozen or lost power, which look alike to their caller.

While any call has waited long, a short one is made beside it. All the waiting calls share that probe, so a
process that is merely behind is not asked once for each of them.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Any

from galewatch.errors import Unavailable
from galewatch.wire.link import fail
from galewatch.wire.methods import Rep

_TIMER_EARLY_S = 0.002


class Silent(Unavailable):
    """A process has stopped answering even the shortest of questions."""


class LivenessProbe:
    def __init__(self, probe: Callable[[], Awaitable[object]]) -> None:
        """`probe` raises `Unavailable` if the process is silent."""
        self._probe = probe
        self._calls: dict[asyncio.Future[Any], tuple[float, float]] = {}
        """When each needs a probe, and the gap between its probes."""
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = 0.0
        self._probing: asyncio.Task[None] | None = None

    async def watch(self, call: "asyncio.Future[Rep]", probe_after_s: float) -> Rep:
        """Awaits the call, but raises `Silent` as soon as a probe fails."""
        due_at = time.monotonic() + probe_after_s
        self._calls[call] = due_at, probe_after_s
        self._look_at(due_at)
        try:
            return await call
        finally:
            del self._calls[call], call  # The call's error refers to this frame, which would make a cycle.

    def _look_at(self, due_at: float) -> None:
        """The timer outlives the call that set it, so that a stream of prompt calls needs few."""
        if self._probing is None and (self._timer is None or due_at < self._timer_at):
            if self._timer is not None:
                self._timer.cancel()
            self._timer = asyncio.get_running_loop().call_later(due_at - time.monotonic(), self._look)
            self._timer_at = due_at

    def _look(self) -> None:
        self._timer = None
        if not self._calls:
            return
        if (due_at := min(self._calls.values())[0]) > time.monotonic() + _TIMER_EARLY_S:
            self._look_at(due_at)
        else:
            self._probing = asyncio.create_task(self._probe_for(list(self._calls)))

    async def _probe_for(self, calls: "list[asyncio.Future[Any]]") -> None:
        try:
            await self._probe()
        except Unavailable as silence:
            for call in self._calls if not all(call.done() for call in calls) else ():
                fail(call, Silent(str(silence)))
        finally:
            now, self._probing = time.monotonic(), None
            self._calls = {call: (now + gap_s, gap_s) for call, (_, gap_s) in self._calls.items()}
        self._look()
