"""A leader that is only collecting writes for the next round takes them in a few at a time.

Waking a process costs several times what queueing a write does. So after a wake-up that did nothing else, the
whole event loop sleeps for a moment, and then reads all that has come. See journal/the-log-at-ten-times.md.
"""

import asyncio
import time
from collections.abc import Callable

NAP_S = 0.008
_SHORTEST_S = 0.001
WATCHFUL_S = 0.2


class WakeupBatcher:
    def __init__(self, idle_until: Callable[[], float]) -> None:
        """`idle_until` gives the monotonic time at which the process next has something to do."""
        self._idle_until = idle_until
        self._is_planned = self._has_output = False
        self._watchful_until = 0.0

    def on_queued(self) -> None:
        if not self._is_planned:
            self._is_planned = True
            asyncio.get_running_loop().call_soon(self._nap)

    def on_output(self) -> None:
        """Replies take a few turns of the loop to leave, and a nap would hold them up."""
        self._has_output = True

    def on_urgency(self) -> None:
        """A caller that waits for each answer before its next call would lose a nap on every one."""
        self._watchful_until = time.monotonic() + WATCHFUL_S

    def _nap(self) -> None:
        had_output, self._has_output, self._is_planned = self._has_output, False, False
        if had_output or (now := time.monotonic()) < self._watchful_until:
            return
        if (nap_s := min(self._idle_until() - now, NAP_S)) >= _SHORTEST_S:
            time.sleep(nap_s)
