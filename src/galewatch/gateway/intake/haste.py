"""Which changes of the inventory are hurried through the gate.

A pass of the gate, and the replicas' wake-up after it, cost more than a change does. So a steady stream of
changes waits for the passes that happen anyway, which adds at most 25 ms to each answer.
"""

import contextlib
import math
from collections.abc import Callable, Iterator

AT_ONCE_S = 0.004
"""A change that comes so soon after the last answer was probably waiting for it."""
QUIET_S = 0.5
"""Changes that are further apart cost little, and may have nothing to ride on."""


class Haste:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._in_flight = 0
        self._all_answered_at = -math.inf

    @contextlib.contextmanager
    def change(self) -> Iterator[bool]:
        """Says whether to hurry it. The block ends with its answer."""
        since_s = self._now() - self._all_answered_at
        is_hurried = since_s < AT_ONCE_S or (since_s > QUIET_S and not self._in_flight)
        self._in_flight += 1
        try:
            yield is_hurried
        finally:
            self._in_flight -= 1
            if not self._in_flight:
                self._all_answered_at = self._now()
