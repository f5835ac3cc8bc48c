"""A worker's end of its share of the events. It keeps them in step with the gate's updates.

Invariant: `events_to` gives each of the share's events once, in order, and none beyond the update.
"""

from collections import deque

from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.samples import Samples
from galewatch.gate.api import WAIT_S, Update
from galewatch.replica import api
from galewatch.wire.rpc import Link

ANSWER_S = WAIT_S + 2


class Subscriber:
    def __init__(self, feeder: Link, wanted: api.Subscription) -> None:
        self._feeder, self._wanted = feeder, wanted
        self._pulled_index = self._position = 0
        self._runs = deque[Samples]()

    async def subscribe(self) -> int:
        """Returns the index after which the share starts."""
        try:
            return await self._feeder.call(api.SUBSCRIBE, self._wanted, ANSWER_S)
        except InvalidInput:
            raise Unavailable(f"{self._feeder.machine.name} must be upgraded to feed this machine") from None

    def start_after(self, opening: Update) -> None:
        """The worker has read this far from the log, which must not be short of the share's start."""
        self._pulled_index, self._position = opening.index, opening.position

    async def events_to(self, update: Update) -> list[Samples]:
        while self._pulled_index < update.index:
            pull = api.Pull(self._wanted.worker, self._wanted.session, self._pulled_index, update.index)
            dealt = await self._feeder.call(api.PULL_SHARE, pull, ANSWER_S)
            self._runs += map(Samples.unpack, dealt.pieces)
            self._pulled_index = dealt.index
        taken = []
        while self._runs:
            run = self._runs[0]
            start, stop = run.positions.searchsorted([self._position, update.position], "right")
            taken.append(run.select(slice(start, stop)))
            if stop < len(run.positions):
                break
            self._runs.popleft()
        self._position = update.position
        return taken
