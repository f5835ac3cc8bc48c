"""One turn at following the source: logs how it differs from the inventory, and the deploys that it shows.

A turn begins by reading the inventory and then the source, both after the log has fenced the turn before.
So the inventory never goes back to an older state of the source, however late an old follower wakes.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from typing import NoReturn

import msgspec

from galewatch.discovery.api import Acceptance
from galewatch.discovery.guard import Guard
from galewatch.discovery.source import Deploy, Found, Source, SourceFailed
from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.event import Event
from galewatch.evidence.frame import pack_frame
from galewatch.evidence.index import SeriesIndex
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.gate.trial import SMALL_PATCH_BYTES, try_out
from galewatch.log.client import LogClient
from galewatch.log.entries import Batch, Kind
from galewatch.policy.inventory import Inventory, Patch, parse_patch
from galewatch.policy.world import World

log = logging.getLogger(__name__)

AUTHOR = "discovery"
PATIENCE_S = 30.0
RETRY_S = 1.0
REREAD_EVERY_S = 300.0
"""Someone else's patch is noticed no later than this. Each reading costs the gate a copy of the world."""


class _Logged:
    """The follower's copy of what is in force."""

    def __init__(self, packed_world: bytes) -> None:
        world = World.unpack(packed_world)
        self.inventory, self.policy, self.version = world.topology.inventory(), world.policy, world.version
        self.deploy_signal, self.series = (
            world.deploy_signal,
            SeriesIndex(world.catalog, world.policy.signals),
        )
        self.read_at = time.monotonic()
        self.found: Found | None = None
        """The finding that it was last brought in line with."""


class Follower:
    def __init__(self, session: str, log_client: LogClient, gates: GateClient) -> None:
        self.session, self.guard = session, Guard()
        self.is_current = False
        self.failure: tuple[float, str] | None = None
        """Since when it has not been able to follow, and the latest cause."""
        self._log, self._gates = log_client, gates
        self._logged: _Logged | None = None
        self._changes = 0
        self._writing = asyncio.Lock()
        self._accepted: dict[Acceptance, str] = {}

    async def run(self, open_source: Callable[[], Source], configured_version: Callable[[], int]) -> NoReturn:
        source = await asyncio.to_thread(open_source)  # Its imports may be slow, and peers want an answer.
        try:
            while True:
                try:
                    await self._step(source, configured_version())
                    self.is_current, self.failure = True, None
                except (SourceFailed, Unavailable, InvalidInput) as error:
                    if self.failure is None:
                        log.warning("the inventory is not being followed: %s", error)
                    since = self.failure[0] if self.failure else time.monotonic()
                    self.is_current, self.failure = False, (since, str(error))
                    await asyncio.sleep(RETRY_S)
        finally:
            await source.close()

    async def accept(self, acceptance: Acceptance) -> str:
        async with self._writing:
            if acceptance not in self._accepted:
                if not (self.is_current and self._logged and self._logged.found):
                    raise Unavailable("the inventory's source is not being followed just now")
                if not (loss := self.guard.held):
                    raise InvalidInput("no loss is being held back")
                await self._write(self._logged, self._logged.found.inventory, acceptance.author)
                self.guard.forget()
                self._accepted = {acceptance: loss}
            return self._accepted[acceptance]

    async def _step(self, source: Source, version: int) -> None:
        async with self._writing:
            logged = self._logged
            if not logged or logged.version < version or time.monotonic() - logged.read_at > REREAD_EVERY_S:
                logged = self._logged = await asyncio.to_thread(_Logged, await self._packed_world())
        found = await source.read(logged.inventory, logged.policy)
        async with self._writing:
            if logged is self._logged and found is not logged.found:
                # Notices go first. Once the inventory has the version, no later follower would send one.
                await self._announce(logged, found.deploys)
                await self._write(logged, self.guard.admit(found, logged.inventory, time.monotonic()), AUTHOR)
                logged.found = found

    async def _packed_world(self) -> bytes:
        return await self._gates.ask_any(api.WORLD, (await self._log.barrier()).index, PATIENCE_S)

    async def _announce(self, logged: _Logged, deploys: dict[str, Deploy]) -> None:
        """A notice is dated by the source, so the gate takes a second copy of it for the same one."""
        events = [
            Event(ts=deploy.ts, signal=logged.deploy_signal, service=service.id, text=deploy.version)
            for service in (logged.inventory.services if deploys else ())
            if logged.deploy_signal
            and (deploy := deploys.get(service.id))
            and deploy.version != service.version
        ]
        if events:
            # Events are not fenced, and one that is dated by this machine's clock must be from its turn.
            head = api.Known((await self._log.barrier()).index, -1)
            settings = await self._gates.ask_any(api.SETTINGS, head)
            if settings is None or settings.controls.following != self.session:
                raise Unavailable("another machine has taken over")
            frame = pack_frame([logged.series.rows(events)])
            await self._log.append(Kind.EVENTS, frame, [Batch(len(events))], resend=True)

    async def _write(self, logged: _Logged, inventory: Inventory, author: str) -> None:
        if (patch := Patch.between(logged.inventory, inventory)) != Patch():
            text = msgspec.json.encode(patch)
            packed = await asyncio.to_thread(lambda: records.pack_patch(parse_patch(text)))
            self._logged = None  # Unless the change is known to have been made, the inventory is read again.
            if len(text) > SMALL_PATCH_BYTES:
                world = await asyncio.to_thread(World.unpack, await self._packed_world())
                await asyncio.to_thread(try_out, records.Configure(0, "", patch=packed), world)
            await self._order(packed, author)
        logged.inventory, self._logged = inventory, logged

    async def _order(self, patch: bytes, author: str) -> None:
        """It is sent until it is answered, since a copy that arrived after a later change would undo that."""
        producer = f"{AUTHOR}-{self.session}"
        change = records.Change(patch, producer, self._changes + 1, self.session, author=author)
        while True:
            with contextlib.suppress(Unavailable):
                await self._gates.order(change, resend=True, patience_s=PATIENCE_S, answered_by=api.CHANGED)
                self._changes += 1
                return
            self.is_current = False
            self.failure = self.failure or (time.monotonic(), "the log does not take its changes")
            await asyncio.sleep(RETRY_S)
