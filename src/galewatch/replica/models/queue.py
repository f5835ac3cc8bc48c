"""Orders one machine's calls to a model, and keeps a backlog out of the server's own queue.

A server that has more calls than it can work on queues them in silence, so every answer is slow and the last
ones are paid for and thrown away. The queue therefore narrows its *window* of calls while the server is
jammed. The backlog then waits here, where it costs nothing and can be put in order:

1. Needs that can still be decided in time, oldest first.
2. Needs that are overdue, oldest first.
3. Extra calls, which only stand in for another replica's, in the order of their turns. Among those the
   newest need is first, since the vote that the call is to join has not lapsed yet.

Every machine uses the same order, so that the two votes of a need come together.
`journal/a-models-limits.md` has the numbers.
"""

import asyncio
import contextlib
import heapq
import itertools
import statistics
from collections import deque
from collections.abc import AsyncIterator, Iterator
from typing import NamedTuple

from galewatch.policy.world import Need
from galewatch.replica.reasoner import Question

OVERDUE_S = 10.0
"""A need that has waited so long has little chance of a decision within 15 s."""
SLOW_S = 5.0
"""An answer is slow if it takes this long, and twice the model's usual time."""
SLOW_IN_A_ROW = 4
"""One slow answer is chance. So many in a row narrow a narrowed window further."""
JAMMED_S, JAMMED_IN_A_ROW = 12.0, 6
"""A full window narrows only after so many calls in a row took so long. A model that has merely slowed needs
all of its window, and gives some quicker answers in between."""
TIMES_KEPT = 8
"""The model's usual time is learnt from so many calls."""


class _Waiter(NamedTuple):
    extra: int
    is_overdue: bool
    place: float
    """It comes from the log's time, on which machines agree."""
    need: Need
    number: int
    overdue_at: float
    admitted: asyncio.Future[None]


class CallQueue:
    def __init__(self, calls_at_once: int) -> None:
        self._calls_at_once = calls_at_once
        self._window = float(calls_at_once)
        """How many calls may be at the server now."""
        self._is_narrowed = False
        """It is so from when the window has halved until that is whole again."""
        self._running = self._waiting = self._jammed_calls = 0
        self._fits = deque[float](maxlen=SLOW_IN_A_ROW)
        """The windows that the slow answers since the last prompt one call for."""
        self._waiters: list[_Waiter] = []
        """A heap, which also holds some that have left."""
        self._numbers = itertools.count()
        self._usual_times_s = deque[float](maxlen=TIMES_KEPT)
        """The times of the last calls that had no queue ahead of them."""
        self._narrowest_times_s: list[float] = []

    @contextlib.asynccontextmanager
    async def turn(self, question: Question) -> AsyncIterator[None]:
        """Waits until the call may be made, and holds its place in the window."""
        overdue_at = _now() + OVERDUE_S - question.wanted_for_s
        if question.extra and self._is_narrowed:  # The first line is probably only slow.
            await asyncio.sleep(overdue_at - _now())
        admitted = asyncio.get_running_loop().create_future()
        since = round(question.began - question.wanted_for_s, 2)
        place = -since if question.extra else since
        waiter = _Waiter(
            question.extra, False, place, question.need, next(self._numbers), overdue_at, admitted
        )
        heapq.heappush(self._waiters, waiter)
        self._waiting += 1
        try:
            self._admit()
            await admitted
            yield
        finally:
            if admitted.cancelled():
                self._waiting -= 1
            else:
                self._running -= 1
            self._admit()

    @contextlib.contextmanager
    def timing(self) -> Iterator[None]:
        """Learns from a call that is answered, or is late, whether calls queue at the server."""
        began, running, is_narrowest = _now(), self._running, self._window < 2
        try:
            yield
        except TimeoutError:
            self._note_slow(running / 2, is_jammed=True)
            raise
        took_s = _now() - began
        if running == 1 and not self._is_narrowed:
            self._usual_times_s.append(took_s)
        slow_s = max(SLOW_S, 2 * statistics.median(self._usual_times_s or [0.0]))
        if took_s <= slow_s:
            self._note_prompt()
            return
        self._note_slow(running * slow_s / took_s, is_jammed=took_s > JAMMED_S)
        if is_narrowest:
            self._note_slow_at_narrowest(took_s)

    def _note_prompt(self) -> None:
        """The window grows by one for each window of prompt answers."""
        self._fits.clear()
        self._jammed_calls = 0
        self._narrowest_times_s.clear()
        self._window = min(self._window + 1 / self._window, self._calls_at_once)
        self._is_narrowed &= self._window < self._calls_at_once

    def _note_slow(self, fit: float, is_jammed: bool) -> None:
        """`fit` is how many of the calls that were running would have been answered promptly."""
        self._fits.append(fit)
        self._jammed_calls = self._jammed_calls + 1 if is_jammed else 0
        is_still_slow = self._is_narrowed and len(self._fits) == SLOW_IN_A_ROW
        if self._waiting and (self._jammed_calls >= JAMMED_IN_A_ROW or is_still_slow):
            self._window = max(1.0, min(self._window, max(self._fits)))
            self._is_narrowed |= self._window <= self._calls_at_once / 2

    def _note_slow_at_narrowest(self, took_s: float) -> None:
        """If the fewest calls are still slow, that is the model's own time, and no queue."""
        self._narrowest_times_s.append(took_s)
        if len(self._narrowest_times_s) == TIMES_KEPT:
            self._usual_times_s.extend([min(self._narrowest_times_s)] * TIMES_KEPT)
            self._window = self._calls_at_once
            self._note_prompt()

    def _admit(self) -> None:
        if len(self._waiters) > 2 * self._waiting:
            self._waiters = sorted(waiter for waiter in self._waiters if not waiter.admitted.done())
        while (waiter := self._first()) and self._running < self._room_for(waiter):
            heapq.heappop(self._waiters).admitted.set_result(None)
            self._running, self._waiting = self._running + 1, self._waiting - 1

    def _room_for(self, waiter: _Waiter) -> int:
        """A need that is not overdue may go beyond the window, so that it does not wait for the backlog."""
        window = int(self._window)
        if waiter.extra:
            return max(1, window // 2) if self._is_narrowed else window
        return window if waiter.is_overdue else min(2 * window + 1, self._calls_at_once)

    def _first(self) -> _Waiter | None:
        while self._waiters:
            first = self._waiters[0]
            if first.admitted.done():
                heapq.heappop(self._waiters)
            elif not (first.is_overdue or first.extra) and _now() >= first.overdue_at:
                heapq.heapreplace(self._waiters, first._replace(is_overdue=True))
            else:
                return first
        return None


def _now() -> float:
    return asyncio.get_running_loop().time()
