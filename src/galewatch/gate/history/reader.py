"""Answers from the decision history, and fills its holes: from peers if any can, or else from the log.

A hole is left by a borrowed checkpoint, by a lost file, or by damage, which shows when a row is read.

Invariants:
- A reader gets the true rows or `Unavailable`, never a list with a gap.
- Filling works in small steps, and recomputing in another process, so neither holds up a decision.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec

from galewatch.cluster.config import Site
from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.gate import Gate, Output
from galewatch.gate.history import recompute
from galewatch.gate.history.store import History, remove

log = logging.getLogger(__name__)

ROWS_PER_READ_MAX = 5000
ROWS_PER_STEP = 500
STEP_GAP_S = 0.005
RETRY_S = 1.0
PATIENCE_S = 5.0
"""Peers are asked this long before the log is, and longer in each later zone: one gate can do it for all."""
AFTER_FAILURE_S = 60.0

Source = Callable[[range], Awaitable[list[api.Row]]]


class Historian:
    def __init__(self, site: Site, gates: GateClient, gate: Gate) -> None:
        self._site, self._gates, self._gate = site, gates, gate
        self._history = History(site.data / "gate" / "history.sqlite")
        remove(recompute.scratch_path(site))

    @property
    def complete(self) -> bool:
        return self._history.whole_to >= self._gate.memory.totals.decisions

    def skip_to(self, gate: Gate) -> None:
        """For a borrowed checkpoint. The actions that were unfinished here may have ended in the gap."""
        for act in self._gate.actions.live.values():
            self._doubt_after(act.fence - 1)
        self._gate = gate

    def record(self, output: Output) -> None:
        self._history.record(output)

    async def save(self) -> bool:
        return await self._history.save()

    # Reading. The first two give at least one, if there is any after `read.after`.

    async def decisions(self, read: api.Read) -> list[bytes]:
        numbers = self._numbers(read.after, read.limit)
        if (found := self._history.decisions(numbers)) or not numbers:
            return found
        return [row.decision for row in await self.rows(read)]

    async def rows(self, read: api.Read) -> list[api.Row]:
        numbers = self._numbers(read.after, read.limit)
        if (rows := self.local_rows(read)) or not numbers:
            return rows
        if rows := await self._borrow_rows(numbers):
            self._history.add(rows)
            return rows
        raise Unavailable(f"decision {numbers[0]} is still being fetched from a peer, or recomputed")

    def local_rows(self, read: api.Read) -> list[api.Row]:
        numbers = self._numbers(read.after, read.limit)
        rows = self._history.rows(numbers)
        whole = next((count for count, row in enumerate(rows) if self._lacks_its_end(row)), len(rows))
        if whole < len(numbers):
            self._doubt_after(read.after + whole)
        return rows[:whole]

    def _numbers(self, after: int, limit: int) -> range:
        return range(
            after + 1, min(after + min(limit, ROWS_PER_READ_MAX), self._gate.memory.totals.decisions) + 1
        )

    def _lacks_its_end(self, row: api.Row) -> bool:
        action = None if row.action else _decode_action(row.decision).action
        return action is not None and action.id not in self._gate.actions.live

    def _doubt_after(self, number: int) -> None:
        self._history.whole_to = min(self._history.whole_to, number)

    async def _borrow_rows(self, numbers: range) -> list[api.Row]:
        read = api.Read(self._gate.clock.index, numbers[0] - 1, len(numbers))
        for peer in self._gates.peers():
            with contextlib.suppress(Unavailable):
                if rows := await peer.call(api.ROWS, read, 2):
                    return rows
        return []

    # Filling

    async def keep_filling(self) -> NoReturn:
        loop = asyncio.get_running_loop()
        while True:
            # By the clock, since each peer that is frozen takes seconds to ask.
            deadline = loop.time() + PATIENCE_S * (self._site.machine.zone + 1)
            while loop.time() < deadline:
                filled = await self._fill(self._borrow_rows)
                await asyncio.sleep(RETRY_S)
                if filled:
                    break
            else:
                await self._recompute()

    async def _fill(self, source: Source) -> bool:
        """Checks every row past the first doubt, and takes what is missing. False if the source lacks one."""
        history, asked = self._history, None
        while not self.complete:
            after = history.whole_to
            rows = self.local_rows(api.Read(0, after, ROWS_PER_STEP))
            if rows and history.whole_to == after:
                history.whole_to = rows[-1].number
            elif after == asked:
                return False
            elif supplied := await source(self._numbers(asked := after, ROWS_PER_STEP)):
                history.add(supplied)
                if history.unsaved >= ROWS_PER_READ_MAX and not await history.save():
                    await asyncio.sleep(AFTER_FAILURE_S)
            await asyncio.sleep(STEP_GAP_S)
        return True

    async def _recompute(self) -> None:
        log.warning("no peer has decision %d, so it is recomputed from the log", self._history.whole_to + 1)
        path = recompute.scratch_path(self._site)
        try:
            async with asyncio.TaskGroup() as tasks:
                child = tasks.create_task(recompute.in_child_process(self._site))
                while not (await asyncio.wait([child], timeout=RETRY_S))[0]:
                    if await self._fill(self._borrow_rows):
                        child.cancel()
                        return None
            if not child.result():
                log.error("the decisions could not be recomputed; trying again in %g s", AFTER_FAILURE_S)
                return await asyncio.sleep(AFTER_FAILURE_S)
            with contextlib.closing(History(path)) as recomputed:

                async def read(numbers: range) -> list[api.Row]:
                    return recomputed.rows(numbers)

                self._doubt_after(0)  # Damage that nobody has read yet would otherwise cost another pass.
                if await self._fill(read):
                    log.info("the decision history is whole again")
        finally:
            remove(path)


class _Action(msgspec.Struct):
    id: str


class _Acted(msgspec.Struct):
    action: _Action | None


_decode_action = msgspec.json.Decoder(_Acted).decode
