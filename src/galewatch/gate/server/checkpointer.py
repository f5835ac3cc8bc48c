"""Keeps a gate across restarts: saves its checkpoint, borrows a peer's, and compares decisions with peers."""

import asyncio
import contextlib
import logging
import time
from typing import NoReturn

from galewatch import checkpoints
from galewatch.capture import Parts
from galewatch.cluster.config import ZONES, Site
from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.gate import Gate, Output
from galewatch.gate.history.reader import Historian
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

COMPARE_EVERY_S = 10.0
DIGESTS_MAX = 5000
BEHIND_S = 1.0
TURNS_MISSED_MAX = 2
"""Enough to wait out a storm. A gate that reads a long log, or has a wrong clock, still saves."""


class Diverged(Exception):
    """This gate's decisions are not the majority's."""


class Outrun(Exception):
    """The keeper holds a peer's checkpoint that is far ahead. Stop the gate, and call `borrow_if_behind`."""


class Keeper:
    def __init__(self, site: Site, gates: GateClient) -> None:
        self._gates, self._zone, self._path = gates, site.machine.zone, site.data / "gate" / "checkpoint"
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self.gate = checkpoints.load(self.sealed_checkpoint(), Gate, "the gate's own checkpoint") or Gate()
        self.history = Historian(site, gates, self.gate)
        self.saved_position = self.gate.clock.position
        self._turns_missed = 0
        self._ahead: Gate | None = None
        self._digests: dict[int, str] = {}

    def record(self, output: Output) -> None:
        self.history.record(output)
        for decision, _, digest in output.decisions:
            self._digests[decision.number] = digest
            self._digests.pop(decision.number - DIGESTS_MAX, None)

    def digest(self, number: int) -> str | None:
        return self._digests.get(number)

    def sealed_checkpoint(self) -> bytes:
        return checkpoints.read_sealed(self._path)

    # Saving

    async def keep_saving(self) -> NoReturn:
        await checkpoints.keep_saving(self._zone / ZONES, self._capture_unless_behind, self._store)

    def _capture_unless_behind(self) -> tuple[int, Parts] | None:
        """Encoding takes turns with deciding, and a gate that is behind has none to give."""
        if time.time() - self.gate.clock.time > BEHIND_S and self._turns_missed < TURNS_MISSED_MAX:
            self._turns_missed += 1
            return None
        self._turns_missed = 0
        return self._capture()

    def _capture(self) -> tuple[int, Parts]:
        return self.gate.clock.position, self.gate.capture()

    async def _store(self, captured: tuple[int, Parts]) -> None:
        """A restart never makes the decisions before its checkpoint again, so they reach the disk first."""
        position, parts = captured
        if await self.history.save() and await asyncio.to_thread(checkpoints.save, self._path, parts):
            self.saved_position = position

    # Borrowing. The gate is deterministic, so any member's checkpoint is as good as our own.

    async def borrow_if_behind(self) -> None:
        """Call it while the gate is not running."""
        theirs, self._ahead = self._ahead or await self._fetch_ahead(), None
        if theirs and theirs.clock.position > self.gate.clock.position:
            log.info("took a peer's checkpoint, at position %d", theirs.clock.position)
            self.history.skip_to(theirs)
            self.gate = theirs
            self._digests.clear()
            await self._store(self._capture())

    async def keep_looking_ahead(self) -> NoReturn:
        """When all start together, a gate with no checkpoint finds no peer up yet, and begins at entry 1."""
        while self._ahead is None:
            await asyncio.sleep(checkpoints.LOOK_AHEAD_EVERY_S)
            self._ahead = await self._fetch_ahead()
        raise Outrun("a peer's checkpoint is far ahead")

    async def _fetch_ahead(self) -> Gate | None:
        async def saved_position(peer: Link) -> int:
            try:
                return (await peer.call(api.STATUS, None, 0.3)).saved_position
            except Unavailable:
                return 0

        peers = self._gates.peers()
        for peer, position in zip(peers, await asyncio.gather(*map(saved_position, peers)), strict=True):
            if checkpoints.is_far_behind(self.gate.clock.position, position):
                with contextlib.suppress(Unavailable):
                    sealed = await self._gates.checkpoint_of(peer.machine)
                    theirs = checkpoints.load(sealed, Gate, f"{peer.machine.name}'s checkpoint of the gate")
                    if theirs and theirs.clock.position > self.gate.clock.position:
                        return theirs
        return None

    # Comparing

    async def keep_comparing(self) -> NoReturn:
        while True:
            await asyncio.sleep(COMPARE_EVERY_S)
            number, ours = self.gate.memory.totals.decisions, self.gate.memory.totals.digest
            theirs = []
            for peer in self._gates.peers():
                with contextlib.suppress(Unavailable):
                    theirs.append(await peer.call(api.DIGEST, number, 1))
            for digest in set(theirs) - {None, ours}:
                log.error("a peer's first %d decisions hash to %s, and ours to %s", number, digest, ours)
                if theirs.count(digest) >= 3:
                    raise Diverged(f"most members disagree with this gate about its first {number} decisions")
