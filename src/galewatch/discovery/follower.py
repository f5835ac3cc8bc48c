"""One turn at following the source: logs how it differs from the inventory, and the deploys that it shows.

A turn begins by reading the inventory and then the source, both after the log has fenced the turn before.
So the inventory never goes back to an older state of the source, however late an old follower wakes.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Callable
from typing import NoReturn

import msgspec

from galewatch.discovery import node_conditions
from galewatch.discovery.api import LossAcceptance
from galewatch.discovery.guard import LossGuard, missing_from
from galewatch.discovery.handover import HandoverNotes
from galewatch.discovery.source import Deploy, Found, InventorySource, SourceFailed, Subject
from galewatch.discovery.table import InventoryTable
from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import api, records
from galewatch.gate.client import GateClient
from galewatch.gate.state.coverage import Coverage
from galewatch.gate.trial import SMALL_PATCH_BYTES, try_out
from galewatch.log.client import LogClient
from galewatch.log.entries import FrameBatch, Kind
from galewatch.policy.catalog import Catalog
from galewatch.policy.inventory import Patch, parse_patch
from galewatch.policy.schema import Signal
from galewatch.policy.world import World

log = logging.getLogger(__name__)

AUTHOR = "discovery"
PATIENCE_S = 30.0
RETRY_S = 1.0
FRAME_EVENTS = 10_000
REREAD_EVERY_S = 300.0
"""Someone else's patch is noticed no later than this. Each reading costs the gate a copy of the world."""
REPORT_EVERY_S = 10.0
"""The gate takes a minute without a `SourceRead` to mean that the source is unreadable."""


class _Logged:
    """The follower's copy of what is in force."""

    def __init__(self, packed_world: bytes) -> None:
        world = World.unpack(packed_world)
        self.fleet, self.policy, self.version = (
            InventoryTable(world.topology.inventory()),
            world.policy,
            world.version,
        )
        self.deploy_signal = world.deploy_signal
        self.signals = {
            name: Signal(one.of, one.role) if one.role == "deploy" else one
            for name, one in self.policy.signals.items()
        }
        """The deploys that discovery finds count whatever `metric` and `where` their signal has."""
        self.read_at = time.monotonic()
        self.is_compared = False
        """It has been compared with the whole of the source, so it differs only by what changes next."""


class SourceFollower:
    def __init__(
        self,
        session: str,
        notes: bytes,
        log_client: LogClient,
        gates: GateClient,
        now: Callable[[], float] = time.time,
    ) -> None:
        """`notes` are those that the turn before left in the log. `now` gives Unix time."""
        self.session, self.guard = session, LossGuard(notes)
        self.is_current = False
        self.stepped_at = time.monotonic()
        """When it last finished a step, well or not."""
        self.failure: tuple[float, str] | None = None
        """Since when it has not been able to follow, and the latest cause."""
        self.unnoticed_s = 0.0
        """How long before that its source may have stopped answering."""
        self.source_is_busy = False
        self._log, self._gates, self._now = log_client, gates, now
        self._logged: _Logged | None = None
        self._found: Found | None = None
        self._is_unguarded = True
        """The source has given a list that the guard has yet to pass, and the log to take."""
        self._reported_at, self._reported = -math.inf, (self.guard.peak, self.guard.losses)
        self._reported_handover = self.guard.handover
        self._changes, self._conditions = 0, node_conditions.NodeConditions()
        self._writing = asyncio.Lock()
        self._accepted: dict[LossAcceptance, str] = {}

    async def run(
        self,
        open_source: Callable[[HandoverNotes | None], InventorySource],
        configured_version: Callable[[], int],
    ) -> NoReturn:
        # Its imports may be slow, and peers want an answer.
        source = await asyncio.to_thread(open_source, self.guard.handover)
        try:
            while True:
                try:
                    await self._step(source, configured_version())
                    self.is_current, self.failure = True, None
                except (SourceFailed, Unavailable, InvalidInput) as error:
                    self._fail(error)
                    await asyncio.sleep(RETRY_S)
                self.stepped_at = time.monotonic()
        finally:
            await source.close()

    async def accept(self, acceptance: LossAcceptance) -> str:
        async with self._writing:
            if acceptance not in self._accepted:
                if not (self.is_current and self._logged and self._found):
                    raise Unavailable("the inventory's source is not being followed just now")
                loss = self.guard.check_acceptance(acceptance.loss)
                logged, self._logged = self._logged, None
                patch = logged.fleet.patch_to(self.guard.without_loss(self._found.fleet, logged.fleet))
                await self._write(logged, patch, {}, acceptance.author)
                self._logged = logged
                self.guard.note_acceptance()
                self._accepted = {acceptance: loss}
                await self._report()
            return self._accepted[acceptance]

    def _fail(self, error: Exception) -> None:
        cause, self.source_is_busy = str(error), isinstance(error, SourceFailed) and error.is_busy
        if self.failure is None:
            self.unnoticed_s = error.unnoticed_s if isinstance(error, SourceFailed) else 0
            log.warning("the inventory is not being followed: %s", cause)
        self.is_current, self.failure = False, (self.failure[0] if self.failure else time.monotonic(), cause)

    async def _step(self, source: InventorySource, version: int) -> None:
        async with self._writing:
            logged = self._logged
            if not logged or logged.version < version or time.monotonic() - logged.read_at > REREAD_EVERY_S:
                logged = self._logged = await asyncio.to_thread(_Logged, await self._packed_world())
        found = await source.read(logged.fleet, logged.policy)
        self._is_unguarded |= found.changed is None
        async with self._writing:
            if logged is not self._logged:
                return
            self._logged = None  # Unless all that was found is known to be logged, it is all read again.
            self._found = found  # Under the lock, so that an acceptance removes only what the guard has seen.
            await self._write(logged, await self._patch_for(found, logged), found.deploys, AUTHOR)
            self._logged, logged.is_compared, self._is_unguarded = logged, True, False
            if found.node_conditions and node_conditions.are_read_by(logged.policy):
                due = self._conditions.due(found.node_conditions, self._now(), found.nodes_confirmed_at)
                await self._send(logged, due)
            if self.guard.handover != self._reported_handover or (
                self._reported_at < found.answered_at
                and time.monotonic() - self._reported_at >= REPORT_EVERY_S
            ):
                await self._report()

    async def _patch_for(self, found: Found, logged: _Logged) -> Patch:
        if not (self._is_unguarded or self.guard.is_keeping):
            patch = logged.fleet.patch_to(found.fleet, found.changed if logged.is_compared else None)
            if patch != Patch():
                self.guard.forget()
            return patch
        missing = missing_from(found.fleet, logged.fleet)
        acted_on = await self._acted_on(logged, missing) if missing else set()
        admitted = self.guard.admit(found.fleet, logged.fleet, acted_on, self._now())
        if (self.guard.peak, self.guard.losses) != self._reported:
            # Only the notes tell the next follower how large the inventory was, and what people were shown.
            await self._report()
        return logged.fleet.patch_to(admitted)

    async def _acted_on(self, logged: _Logged, missing: list[Subject]) -> set[Subject]:
        """The subjects with an action in force, and those of the missing ones that are under a hold."""
        index = (await self._log.barrier()).index
        overview = await self._gates.ask_any(api.OVERVIEW, index)
        settings = await self._gates.ask_any(api.SETTINGS, api.Known(index, -1))
        kinds, held = logged.policy.actions, set[Subject]()
        if settings and settings.controls.holds:
            hold_on = Coverage(settings.controls, logged.fleet.labels_of).hold_on
            held = {one for one in missing if any(hold_on(*one, kind) for kind in (None, *kinds))}
        return (
            held
            | {(one.of, one.target) for one in overview.unfinished}
            | {
                (kinds[force.kind].target, force.target)
                for force in overview.in_force
                if force.kind in kinds and not force.shadow
            }
        )

    async def _report(self) -> None:
        intervals_s = self._found.fleet.scrape_intervals_s if self._found else {}
        await self._gates.append(records.SourceRead(self.session, self.guard.notes, intervals_s))
        self._reported_at, self._reported = time.monotonic(), (self.guard.peak, self.guard.losses)
        self._reported_handover = self.guard.handover

    async def _packed_world(self) -> bytes:
        return await self._gates.ask_any(api.WORLD, (await self._log.barrier()).index, PATIENCE_S)

    async def _write(self, logged: _Logged, patch: Patch, deploys: dict[str, Deploy], author: str) -> None:
        if patch == Patch():
            return
        # Notices go first. Once the inventory has the version, no later follower would send one.
        await self._announce(logged, deploys)
        text = msgspec.json.encode(patch)
        # It is never split: between its parts, the rules would judge a fleet that does not exist.
        packed = await asyncio.to_thread(lambda: records.pack_patch(parse_patch(text, of_any_size=True)))
        if len(text) > SMALL_PATCH_BYTES:
            world = await asyncio.to_thread(World.unpack, await self._packed_world())
            await asyncio.to_thread(try_out, records.Configure(0, "", patch=packed), world)
        await self._order(packed, author)
        logged.fleet.apply(patch)

    async def _announce(self, logged: _Logged, deploys: dict[str, Deploy]) -> None:
        if not (deploys and logged.deploy_signal):
            return
        events = [
            Event(ts=deploy.ts, signal=logged.deploy_signal, service=service, text=deploy.version)
            for service, deploy in deploys.items()
        ]
        await self._send(logged, events)

    async def _send(self, logged: _Logged, events: list[Event]) -> None:
        if not events:
            return
        # Events are not fenced, and one that is dated by this machine's clock must be from its turn.
        settings = await self._gates.ask_any(api.SETTINGS, api.Known((await self._log.barrier()).index, -1))
        if settings is None or settings.controls.following != self.session:
            raise Unavailable("another machine has taken over")
        # An empty catalog numbers nothing. So each row carries its names, which no patch can outdate.
        index = SeriesIndex(Catalog(), logged.signals, logged.policy.labels)
        for start in range(0, len(events), FRAME_EVENTS):
            rows = index.rows(events[start : start + FRAME_EVENTS])
            await self._log.append(
                Kind.EVENTS, pack_frame([rows]), [FrameBatch(len(rows.series))], resend=True
            )

    async def _order(self, patch: bytes, author: str) -> None:
        """It is sent until it is answered, since a copy that arrived after a later change would undo that."""
        producer, key = f"{AUTHOR}-{self.session}", secrets.token_hex(8)
        change = records.Change(patch, producer, self._changes + 1, self.session, author=author, key=key)
        while True:
            with contextlib.suppress(Unavailable):
                await self._gates.order(change, resend=True, patience_s=PATIENCE_S)
                self._changes += 1
                return
            self._fail(Unavailable("the log does not take its changes"))
            await asyncio.sleep(RETRY_S)
