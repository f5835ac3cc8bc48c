"""Long polls for decisions, shared by all the clients that wait at the same number."""

import asyncio

import msgspec

from galewatch.gate import api
from galewatch.gate.client import GateClient


class DecisionPolls:
    def __init__(self, gates: GateClient) -> None:
        self._gates = gates
        self._polls: dict[api.ReadDecisions, asyncio.Task[api.Decisions]] = {}

    async def read(self, read: api.ReadDecisions) -> api.Decisions:
        """The gate's answer from `read.index` on. It may come empty before `read.wait_s` has passed.

        The empty answer to a read that waits is not settled, so that idle polls cost no marks.
        """
        key = msgspec.structs.replace(read, index=0)
        if (poll := self._polls.get(key)) is None:
            # Naming the index would make the gate read the log at once. A poll is happy to wait its turn.
            unhurried = key if read.wait_s else read
            poll = self._polls[key] = asyncio.create_task(self._gates.ask_any(api.DECISIONS, unhurried))
            poll.add_done_callback(lambda _: self._polls.pop(key))
        found = await asyncio.shield(poll)
        if (found.index if read.wait_s and not found.lines else found.settled) >= read.index:
            return found
        # The poll ended before the gate had all that this read must see.
        return await self._gates.ask_any(api.DECISIONS, msgspec.structs.replace(read, wait_s=0))
