"""Keeps a gate across restarts: its checkpoint, its history, and repair of either from peers."""

import asyncio
import contextlib
import logging
import sqlite3
from pathlib import Path
from typing import NoReturn

import msgspec

from galewatch import checkpoints
from galewatch.errors import Malformed, Unavailable
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.gate import Gate, Output
from galewatch.gate.history import History
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

CHECKPOINT_EVERY_S = 10.0
CHECKPOINT_DELAY_S_MAX = 20
BURST_POSITIONS_PER_S = 1_000_000
REPLAY_POSITIONS_MAX = 3_000_000
"""Further behind a peer than this, taking its checkpoint is quicker than reading the log."""
LOOK_AHEAD_EVERY_S = 2.0
ROWS_PER_READ_MAX = 5000


class Diverged(Exception):
    """This gate's decisions are not the majority's."""


class Outrun(Exception):
    """A peer has come within reach whose checkpoint is far ahead of this gate."""


class Keeper:
    def __init__(self, folder: Path, gates: GateClient) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._gates, self._checkpoint = gates, folder / "checkpoint"
        self._history = History(folder / "history.sqlite")
        self.gate = _open(checkpoints.read_sealed(self._checkpoint), "this machine") or Gate()
        self.saved_position = self.gate.clock.position
        self._digests: dict[int, str] = {}

    @property
    def history_complete(self) -> bool:
        return self._history.whole_to >= self.gate.memory.totals.decisions

    async def borrow_if_behind(self) -> None:
        """The gate is deterministic, so any member's checkpoint is as good as our own."""
        for peer in await self._far_ahead():
            with contextlib.suppress(Unavailable):
                theirs = _open(await self._gates.checkpoint_of(peer.machine), peer.machine.name)
                if theirs and theirs.clock.position > self.gate.clock.position:
                    ends_missed = [act.fence - 1 for act in self.gate.actions.live.values()]
                    self._history.whole_to = min([self._history.whole_to, *ends_missed])
                    self.gate = theirs
                    log.info("took %s's checkpoint, at position %d", peer.machine.name, theirs.clock.position)
                    return await self._save()
        return None

    async def _far_ahead(self) -> list[Link]:
        async def saved_position(peer: Link) -> int:
            try:
                return (await peer.call(api.STATUS, None, 0.3)).saved_position
            except Unavailable:
                return 0

        peers = self._gates.peers()
        positions = await asyncio.gather(*map(saved_position, peers))
        far = self.gate.clock.position + REPLAY_POSITIONS_MAX
        return [peer for peer, position in zip(peers, positions, strict=True) if position > far]

    def record(self, output: Output) -> None:
        history = self._history
        for decision, json, digest in output.decisions:
            history.add_decision(decision.number, json)
            history.whole_to += history.whole_to == decision.number - 1
            self._digests[decision.number] = digest
            self._digests.pop(decision.number - ROWS_PER_READ_MAX, None)
        for act in output.acts.values():
            if act.finished is not None:
                history.add_action(act.fence, msgspec.json.encode(act))

    # Reading

    def local_rows(self, read: api.Read) -> list[api.Row]:
        last = min(read.after + min(read.limit, ROWS_PER_READ_MAX), self.gate.memory.totals.decisions)
        rows = self._history.rows(read.after + 1, last)
        for count, row in enumerate(rows):
            if row.action is None and self._has_ended(row):
                return rows[:count]
        return rows

    def _has_ended(self, row: api.Row) -> bool:
        action = msgspec.json.decode(row.decision, type=_Acted).action
        return action is not None and action["id"] not in self.gate.actions.live

    async def rows(self, read: api.Read) -> list[api.Row]:
        """At least one, if there is any after `read.after`."""
        rows = self.local_rows(read)
        return (
            rows if rows or read.after >= self.gate.memory.totals.decisions else await self._borrow_rows(read)
        )

    async def _borrow_rows(self, read: api.Read) -> list[api.Row]:
        limit = min(read.limit, self.gate.memory.totals.decisions - read.after)
        for peer in self._gates.peers():
            with contextlib.suppress(Unavailable):
                if rows := await peer.call(api.ROWS, api.Read(self.gate.clock.index, read.after, limit), 2):
                    self._history.add_rows(rows)
                    return rows
        raise Unavailable(
            f"decision {read.after + 1} is not on this machine yet, and no peer has supplied it"
        )

    def digest(self, number: int) -> str | None:
        return self._digests.get(number)

    def sealed_checkpoint(self) -> bytes:
        return checkpoints.read_sealed(self._checkpoint)

    # Background work

    async def keep_saving(self) -> NoReturn:
        while True:
            await self._await_lull()
            await self._save()

    async def _save(self) -> None:
        checkpoint, position = self.gate.checkpoint(), self.gate.clock.position
        if await self._save_history() and await asyncio.to_thread(
            checkpoints.save, self._checkpoint, checkpoint
        ):
            self.saved_position = position

    async def keep_looking_ahead(self) -> NoReturn:
        """When all start together, a gate with no checkpoint finds no peer up yet, and begins at entry 1."""
        while True:
            await asyncio.sleep(LOOK_AHEAD_EVERY_S)
            for peer in await self._far_ahead():
                with contextlib.suppress(Unavailable, Malformed):
                    checkpoints.unseal(await self._gates.checkpoint_of(peer.machine))
                    raise Outrun(f"{peer.machine.name}'s checkpoint is far ahead")

    async def _await_lull(self) -> None:
        """A checkpoint stops the gate, for half a second at 400,000 services. It can wait out a burst."""
        await asyncio.sleep(CHECKPOINT_EVERY_S)
        for _ in range(CHECKPOINT_DELAY_S_MAX):
            before = self.gate.clock.position
            await asyncio.sleep(1)
            if self.gate.clock.position - before < BURST_POSITIONS_PER_S:
                return

    async def _save_history(self) -> bool:
        unsaved = self._history.unsaved()
        try:
            await asyncio.to_thread(self._history.save, unsaved, self._history.whole_to)
        except sqlite3.OperationalError as error:
            log.warning("the decision history cannot be written, so it stays in memory: %s", error)
            return False
        self._history.release(unsaved)
        return True

    async def keep_filling(self) -> NoReturn:
        """After borrowing a checkpoint, copies the decisions from before it."""
        history = self._history
        while True:
            with contextlib.suppress(Unavailable):
                while not self.history_complete:
                    rows = await self._borrow_rows(api.Read(0, history.whole_to, ROWS_PER_READ_MAX))
                    history.whole_to = max(history.whole_to, rows[-1].number)
                    await self._save_history()
            await asyncio.sleep(1)

    async def keep_comparing(self) -> NoReturn:
        while True:
            await asyncio.sleep(CHECKPOINT_EVERY_S)
            number, ours = self.gate.memory.totals.decisions, self.gate.memory.totals.digest
            theirs = []
            for peer in self._gates.peers():
                with contextlib.suppress(Unavailable):
                    theirs.append(await peer.call(api.DIGEST, number, 1))
            for digest in set(theirs) - {None, ours}:
                log.error("a peer's first %d decisions hash to %s, and ours to %s", number, digest, ours)
                if theirs.count(digest) >= 3:
                    raise Diverged(f"most members disagree with this gate about its first {number} decisions")


class _Acted(msgspec.Struct):
    action: dict[str, object] | None


def _open(sealed: bytes, whose: str) -> Gate | None:
    try:
        return Gate(checkpoints.unseal(sealed)) if sealed else None
    except (Malformed, msgspec.DecodeError) as error:
        log.warning("ignoring the gate's checkpoint from %s: %s", whose, error)
        return None
