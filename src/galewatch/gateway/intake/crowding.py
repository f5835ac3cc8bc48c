"""Sends producers on to other machines when this one is starved, or their bodies are slow to arrive at it.

A client stays with the machine that last answered, and grows more patient as that grows slower. So a narrow
link or a starved processor would keep its senders for a whole storm, where a dead machine loses them at once.
One refusal moves a client on, so each is refused only seldom.

A slow body may as well be its sender's fault, so it takes several senders, or one beside whom nobody is
quick. A slow answer may be the whole cluster's, so it only makes the gateway time something local.

A sender with no producer, such as Prometheus, may not send again after a refusal, and mostly knows one URL.
It is served, and asked to close its connection, so that DNS or a load balancer can give it another machine.
"""

import asyncio
import contextlib
import math
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec

from galewatch.errors import Unavailable

SLOW_S, SLOW_IN_A_ROW = 0.25, 3
TOGETHER_S = 10.0
REFUSED_EVERY_S = 60.0
CLOSING_FOR_S = 5.0
"""Long enough to reach each of a sender's connections."""
PRODUCERS_MAX = 1024
STALL_S, STALLS_IN_A_ROW = 0.1, 5
PROBE_GAP_S, REST_S = 0.05, 1.0


class _Slow(msgspec.Struct):
    at: float
    in_a_row: int = 0
    row_began: float = 0.0
    refused_at: float = -math.inf


class Crowding:
    def __init__(self) -> None:
        self._slow = OrderedDict[str, _Slow]()
        """The producers that have had a slow body, the most recent last."""
        self._quick_at = -math.inf
        self._has_slow_answer, self._is_starved = asyncio.Event(), False
        self._kept_waiting = set[str]()
        """A refusal takes a producer out of these, so one that knows no other machine still gets through."""
        self._unnumbered = _Slow(-math.inf)
        """All senders with no producer, taken together."""

    def admit(self, producer: str | None, now: float) -> None:
        """Before its body is read."""
        if self._is_starved and producer in self._kept_waiting:
            self._kept_waiting.remove(producer)
            raise Unavailable("overloaded: this machine is short of processor time, so try another")
        its = self._slow.get(producer or "")
        if not its or its.in_a_row < SLOW_IN_A_ROW or now < its.refused_at + REFUSED_EVERY_S:
            return
        other = next((one for one in reversed(self._slow.values()) if one is not its), None)
        is_shared = other and now - other.at < TOGETHER_S
        if now - its.at < TOGETHER_S and (is_shared or self._quick_at < its.row_began):
            its.in_a_row, its.refused_at = 0, now
            raise Unavailable("overloaded: bodies are slow to arrive at this machine, so try another")

    def arrived(self, producer: str | None, began: float, now: float) -> None:
        if now - began < SLOW_S:
            self._quick_at = now
        if producer is None:
            return
        if now - began >= SLOW_S:
            its = self._slow.setdefault(producer, _Slow(now))
            self._slow.move_to_end(producer)
            its.row_began = its.row_began if its.in_a_row else began
            its.at, its.in_a_row = now, its.in_a_row + 1
            if len(self._slow) > PRODUCERS_MAX:
                self._slow.popitem(last=False)
        elif producer in self._slow:
            self._slow[producer].in_a_row = 0

    def answered(self, producer: str | None, took_s: float) -> None:
        if producer and took_s >= 2 * STALL_S and len(self._kept_waiting) < PRODUCERS_MAX:
            self._kept_waiting.add(producer)
            self._has_slow_answer.set()

    def should_reconnect(self, began: float, arrived_at: float, now: float) -> bool:
        """Ask it of each request with no producer, once that has been served."""
        its, was_kept_waiting = self._unnumbered, now - began >= 2 * STALL_S
        if was_kept_waiting:
            self._has_slow_answer.set()
        if is_slow := arrived_at - began >= SLOW_S:
            its.at, its.in_a_row = arrived_at, 1 + its.in_a_row * (began - its.at < TOGETHER_S)
        if not ((is_slow and its.in_a_row >= SLOW_IN_A_ROW) or (was_kept_waiting and self._is_starved)):
            return False
        if now >= its.refused_at + REFUSED_EVERY_S:
            its.refused_at = now
        return now < its.refused_at + CLOSING_FOR_S

    async def watch_for_stalls(self, ask_locally: Callable[[], Awaitable[object]]) -> NoReturn:
        """A timer and that question take milliseconds, however slow the disks, the gates or the leader."""
        while True:
            await self._has_slow_answer.wait()
            stalls = 0
            while await _stalls(ask_locally):
                self._is_starved = (stalls := stalls + 1) >= STALLS_IN_A_ROW
            self._is_starved = False
            self._kept_waiting.clear()
            self._has_slow_answer.clear()
            await asyncio.sleep(REST_S)


async def _stalls(ask: Callable[[], Awaitable[object]]) -> bool:
    due_at = time.monotonic() + PROBE_GAP_S
    await asyncio.sleep(PROBE_GAP_S)
    with contextlib.suppress(Unavailable):
        await ask()
    return time.monotonic() - due_at >= STALL_S
