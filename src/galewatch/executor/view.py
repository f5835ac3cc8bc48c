"""Follows the gate for an executor, and checks, just before an effect, that the executor has missed no order.

What an executor knows can be old: its gate may hang or lag, it may have been paused, and a call may have
waited for a connection. So an effect is allowed only by a view that includes the log's head.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from galewatch.actuators.base import Withheld
from galewatch.cluster.config import Port
from galewatch.errors import Unavailable
from galewatch.gate import api, records, work
from galewatch.gate.client import GateClient
from galewatch.log.client import LogClient
from galewatch.log.entries import Head
from galewatch.log.ledger import restraints
from galewatch.notifier import Notifier

STEP_GAP_S = 0.004
"""For each machine, so that all executors together append at most 250 records a second."""
RETRY_S = 0.2
STALL_S = 3.0
"""A gate that lags is waited for while it advances this often. A pause of this process is a stall too."""
CHECK_LIFETIME_S = 1.0
CHECK_TRIES = 3


class ExecutorView:
    def __init__(self, machine: str, log: LogClient, gates: GateClient) -> None:
        self.machine, self._log, self._gates = machine, log, gates
        self.index = 0
        """How far the gate had applied the log when it last told us of our actions."""
        self.gap_s = STEP_GAP_S
        self._needed = 0
        """The highest index that a check has waited for."""
        self._start: Head | None = None
        """The first head that it saw of the log's present generation."""
        self._advanced, self._hurried = Notifier(), Notifier()

    async def follow(
        self, held: Callable[[], list[str]], see: Callable[[work.ExecutorWork], None]
    ) -> NoReturn:
        """It starts from the head, so that a gate that is catching up cannot bring back old settings."""
        while True:
            try:
                start = self._start or await self._barrier()
                if not self.index:
                    await self._gates.ask(api.REACH, start.index)
                told = await self._next_work(held())
            except Unavailable:
                await asyncio.sleep(RETRY_S)
                continue
            if told and start is self._start:
                self.index, self.gap_s = told.index, STEP_GAP_S * max(told.machines, 1)
                see(told)
                self._advanced.notify()
                await asyncio.sleep(self.gap_s)

    async def confirm(
        self, target: str, action: str, objection: Callable[[], Awaitable[str | None]], host: str = ""
    ) -> float:
        """Raises `Withheld`, unless `objection` finds nothing once the view includes every order so far.

        Waiting for the gate takes time, and other gates can acknowledge an order meanwhile. So the last step
        asks the log for its newest stop, and its newest order about this target or action, or about the
        `host` of the instance that it is for. Returns a time before that step, by `time.monotonic`.
        """
        try:
            for _ in range(CHECK_TRIES):
                await self._catch_up()
                seen, start, asked = self.index, self._start, time.monotonic()
                if reason := await objection():
                    raise Withheld(reason)
                needed = restraints.newest_on(await self._barrier(), target, action, host or target)
                if needed <= seen and start is self._start and time.monotonic() - asked < CHECK_LIFETIME_S:
                    return asked
        except Unavailable as error:
            raise Withheld(str(error)) from error
        raise Withheld("its checks for new orders took too long")

    async def unapplied_stop(self) -> records.Stop | None:
        """The log's newest stop, if this view lacks it and no gate gets that far.

        While any gate has, the executors that follow it do what the stop asks. Only a gate can tell a stop
        from a repeat of one that was lifted.
        """
        index = (await self._barrier()).stop_index
        if await self._advanced.wait(lambda: self.index >= index, STALL_S):
            return None
        wanted = work.WorkWanted(self.machine, index, [], index)
        calls = (link.call(work.WORK, wanted, STALL_S) for link in self._gates.beside_gates(Port.GATE))
        if any(
            isinstance(told, work.ExecutorWork)
            for told in await asyncio.gather(*calls, return_exceptions=True)
        ):
            return None
        for entry in (await self._log.entries(index, max_bytes=1))[:1]:
            # A new generation also stops all actions, but leaves them alone: they may be another cluster's.
            if self.index < index and isinstance(stop := records.unpack_record(entry.payload), records.Stop):
                return stop
        return None

    async def _barrier(self) -> Head:
        """In a new generation the view starts over, since its index may be of entries that are gone."""
        head = await self._log.barrier()
        if self._start is None or head.latest.generation != self._start.latest.generation:
            self._start, self.index, self._needed = head, 0, 0
        return head

    async def _catch_up(self) -> None:
        stepped = time.monotonic()
        head = await self._barrier()
        self._needed = max(self._needed, head.index)
        self._hurried.notify()
        while time.monotonic() - stepped < STALL_S:
            if self.index >= head.index:
                return
            stepped = time.monotonic()
            await self._advance_from(self.index)
        raise Unavailable("this machine has not heard the latest orders")

    async def _advance_from(self, index: int) -> None:
        await self._advanced.wait(lambda: self.index > index, STALL_S + RETRY_S)

    async def _next_work(self, held: list[str]) -> work.ExecutorWork | None:
        """None if the poll, which waits for news, was given up because a check needs an answer sooner."""
        through = self._needed if self._needed > self.index else 0
        ask = self._gates.ask(work.WORK, work.WorkWanted(self.machine, self.index, held, through))
        if through:
            return await ask
        poll = asyncio.create_task(ask)
        poll.add_done_callback(lambda _: self._hurried.notify())
        try:
            while not await self._hurried.wait(lambda: poll.done() or self._needed > self.index, STALL_S):
                pass
            return poll.result() if poll.done() else None
        finally:
            poll.cancel()
