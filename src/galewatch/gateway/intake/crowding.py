"""Sends producers on to other machines when their bodies are slow to arrive at this one.

A client stays with the machine that last answered, and grows more patient as that grows slower. So a narrow
link or a starved processor would keep its senders for a whole storm, where a dead machine loses them at once.
One refusal moves a client on. The slowness may as well be the senders' own, so it takes several of them, and
each is refused only seldom.
"""

import math
from collections import OrderedDict

import msgspec

from galewatch.errors import Unavailable

SLOW_S, SLOW_IN_A_ROW = 0.25, 3
TOGETHER_S = 10.0
REFUSED_EVERY_S = 60.0
PRODUCERS_MAX = 1024


class _Slow(msgspec.Struct):
    at: float
    in_a_row: int = 0
    refused_at: float = -math.inf


class Crowding:
    def __init__(self) -> None:
        self._slow = OrderedDict[str, _Slow]()
        """The producers that have had a slow body, the most recent last."""

    def admit(self, producer: str | None, now: float) -> None:
        """Before its body is read."""
        its = self._slow.get(producer or "")
        if not its or its.in_a_row < SLOW_IN_A_ROW or now < its.refused_at + REFUSED_EVERY_S:
            return
        other = next((one for one in reversed(self._slow.values()) if one is not its), None)
        if other and now - min(its.at, other.at) < TOGETHER_S:
            its.in_a_row, its.refused_at = 0, now
            raise Unavailable("overloaded: bodies are slow to arrive at this machine, so try another")

    def arrived(self, producer: str | None, began: float, now: float) -> None:
        if producer is None:
            return
        if now - began >= SLOW_S:
            its = self._slow.setdefault(producer, _Slow(now))
            self._slow.move_to_end(producer)
            its.at, its.in_a_row = now, its.in_a_row + 1
            if len(self._slow) > PRODUCERS_MAX:
                self._slow.popitem(last=False)
        elif producer in self._slow:
            self._slow[producer].in_a_row = 0
