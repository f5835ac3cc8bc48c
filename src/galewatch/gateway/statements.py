"""How fast one gateway takes facts and deploy notices, which gates and replicas fold one by one in Python.

A body of thousands keeps them busy for seconds, and a vote counts only while it is fresh. So a flood that is
merely slowed to their pace stops every decision for as long as it lasts. Instead, once the gates have been
behind, further such bodies wait until the replicas too have caught up and had time to vote. Every gateway
sees the gates catch up at the same moment, so their pauses overlap. A very large body also waits for a moment
at which the gates are idle, or five gateways could hand them five at once.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import AsyncIterator
from typing import NoReturn

from galewatch.bell import Bell
from galewatch.cluster.config import Port
from galewatch.errors import Unavailable
from galewatch.gateway.backend import Backend

BURST = 50_000
PER_S = 3000
"""After the burst."""
MANY = 500
"""A request with fewer waits only as part of a flood."""
UNFOLDED_MAX = 4000
"""With so many on their way through the gates, the next request waits."""
LARGE = 10_000
SPREAD_S = 1.0
"""Each pause is longer by a random time of up to this, so that one gateway comes first."""
PROMPT_S = 0.5
"""Gates that reach the head of the log within this time have caught up."""
BEHIND_S_HARMLESS = 1.0
BEHIND_S_MAX, PAUSE_S_MAX = 12.0, 30.0
"""Gates that stay behind are so for another reason, which must not keep facts out for good."""
BEHIND_S_EACH = 0.0005
"""The most that one statement at every gateway explains. So gates that hang keep no modest sender waiting."""
REPLICAS_S_MIN = 3.0
"""Replicas take about as long as the gates, but a gateway may have seen only the end of that."""
VOTING_S = 3.0
PATIENCE_S = 10.0
_WATCH_EVERY_S = 0.25


class Statements:
    def __init__(self, backend: Backend) -> None:
        self._backend, self._bell = backend, Bell()
        self._paid_at = -math.inf
        """When those taken so far will have been spread over enough time."""
        self._unfolded = self._stored = 0
        """Of requests with many. The second counts those of the first whose appends have ended."""
        self._large_waiting = 0
        self._may_large_go = False

    def is_in_ration(self, count: int) -> bool:
        owed_s = self._paid_at - time.monotonic()
        return owed_s <= 0 or owed_s * PER_S + count <= BURST

    @contextlib.asynccontextmanager
    async def turn(self, count: int, is_flood: bool) -> AsyncIterator[None]:
        """For the block that stores them. A flood waits however small its requests are."""
        many = count if is_flood or count >= MANY else 0
        if many:
            await self._wait(is_large=count >= LARGE)
        self._paid_at = max(self._paid_at, time.monotonic()) + count / PER_S
        self._unfolded += many
        try:
            yield
        finally:
            self._stored += many
            self._bell.ring()

    async def _wait(self, is_large: bool) -> None:
        def may_go() -> bool:
            return self._unfolded < UNFOLDED_MAX and (self._may_large_go or not is_large)

        deadline = time.monotonic() + PATIENCE_S
        self._large_waiting += is_large
        self._bell.ring()
        try:
            while not await self._bell.wait(may_go, deadline - time.monotonic()):
                if time.monotonic() >= deadline:
                    raise Unavailable("overloaded: the gates are busy with facts and deploy notices")
        finally:
            self._large_waiting -= is_large

    async def run(self) -> NoReturn:
        while True:
            if not await self._bell.wait(lambda: self._stored or self._large_waiting, 60):
                continue
            count, self._stored = self._stored, 0
            if count:
                behind_s = await self._until_gates_catch_up(min(count * BEHIND_S_EACH, BEHIND_S_MAX))
                if behind_s > BEHIND_S_HARMLESS and (self._unfolded >= UNFOLDED_MAX or self._large_waiting):
                    await self._until_quiet(behind_s)
                self._unfolded -= count
                self._bell.ring()
            else:
                await self._until_quiet(0)
                self._may_large_go = True
                self._bell.ring()
                await asyncio.sleep(_WATCH_EVERY_S)
                self._may_large_go = False

    async def _until_quiet(self, behind_s: float) -> None:
        """Returns once votes have had time since the gates were last behind, for any gateway's sake."""
        began = time.monotonic()
        until = began + random.uniform(0, SPREAD_S)
        while True:
            if behind_s:
                pause_s = max(behind_s, REPLICAS_S_MIN) + VOTING_S + random.uniform(0, SPREAD_S)
                until = min(time.monotonic() + pause_s, began + PAUSE_S_MAX)
            if (left_s := until - time.monotonic()) <= 0:
                return
            await asyncio.sleep(min(left_s, _WATCH_EVERY_S))
            behind_s = await self._until_gates_catch_up()

    async def _until_gates_catch_up(self, at_most_s: float = BEHIND_S_MAX) -> float:
        """Returns how long they were behind."""
        behind_s = 0.0
        with contextlib.suppress(Unavailable):
            while behind_s < at_most_s:
                index, asked = await self._backend.head_index(), time.monotonic()
                await self._backend.gates.await_majority(index, Port.GATE)
                if (waited_s := time.monotonic() - asked) < PROMPT_S:
                    break
                behind_s += waited_s
        return behind_s
