"""A worker's end of its share of the events. It keeps them in step with the gate's updates.

Every feeder deals the same events, so any will do. A worker takes the nearest that answers, and moves to the
nearest of all once that one does, without a break.

Invariant: `events_to` gives each of the share's events once, in order, and none beyond the update.
"""

import asyncio
from collections import deque

import msgspec

from galewatch.errors import Unavailable
from galewatch.evidence.frames.samples import Samples
from galewatch.gate.api import WAIT_S, Update
from galewatch.replica import api
from galewatch.wire.rpc import Link

SUBSCRIBE_S = WAIT_S
PULL_S = WAIT_S + 2
EMPTY_PULLS_MAX = 3
"""Each has waited `WAIT_S`. The next session passes over a feeder that is behind."""
GO_HOME_EVERY_S = 3.0


class Subscriber:
    def __init__(self, feeders: list[Link], wanted: api.Subscription) -> None:
        """`feeders` come nearest first."""
        self._feeders, self._feeder, self._wanted = feeders, feeders[0], wanted
        self._home_from: int | None = None
        """The index after which the nearest feeder has a share waiting."""
        self._pulled_index = self._pulled_position = 0
        self._runs = deque[Samples]()

    async def subscribe(self) -> int:
        """Returns the index after which the share starts."""
        for feeder in self._feeders:
            if (index := await self._ask(feeder)) is not None:
                self._feeder = feeder
                return index
        raise Unavailable("no log member can feed this machine its events")

    async def go_home(self) -> None:
        while self._feeder is not self._feeders[0] and self._home_from is None:
            await asyncio.sleep(GO_HOME_EVERY_S)
            self._home_from = await self._ask(self._feeders[0])

    async def _ask(self, feeder: Link) -> int | None:
        wanted = msgspec.structs.replace(self._wanted, index=max(self._wanted.index, self._pulled_index))
        try:
            return await feeder.call(api.SUBSCRIBE, wanted, SUBSCRIBE_S)
        except Unavailable:
            return None

    def start_after(self, index: int, position: int) -> None:
        """The worker's beliefs stand there, which must not be short of the share's start."""
        self._pulled_index, self._pulled_position = index, position

    async def events_to(self, update: Update) -> list[Samples]:
        empty_pulls = 0
        while (before := self._pulled_index) < update.index:
            await self._pull(update.index)
            if (empty_pulls := empty_pulls + (self._pulled_index == before)) >= EMPTY_PULLS_MAX:
                raise Unavailable("its feeder has fallen behind the gate")
        taken = []
        while self._runs and self._runs[0].positions[0] <= update.position:
            early, late = self._runs.popleft().split_after(update.position)
            taken.append(early)
            self._runs.extendleft([late] if len(late.series) else [])
        return taken

    async def _pull(self, to: int) -> None:
        if self._home_from is not None and self._home_from <= self._pulled_index:
            self._feeder = self._feeders[0]
        pull = api.Pull(self._wanted.worker, self._wanted.session, self._pulled_index, to)
        dealt = await self._feeder.call(api.PULL_SHARE, pull, PULL_S)
        for piece in dealt.pieces:
            _, new = Samples.unpack(piece).split_after(self._pulled_position)
            if len(new.series):
                self._runs.append(new)
                self._pulled_position = new.positions.item(-1)
        self._pulled_index = dealt.index
