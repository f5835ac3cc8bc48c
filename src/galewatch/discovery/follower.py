"""One turn at following a site's source: logs how it differs from the inventory, and its deploys.

A turn begins by reading the inventory and then the source, both after the log has fenced the turn before.
So the inventory never goes back to an older state of the source, however late an old follower wakes.
The follower works in the site's own names, and gives them the site's prefix only as it writes.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Callable, Container
from typing import NoReturn

import msgspec

from galewatch.discovery import node_conditions
from galewatch.discovery.api import LossAcceptance
from galewatch.discovery.guard import LossGuard, missing_from
from galewatch.discovery.handover import HandoverNotes
from galewatch.discovery.logged import LoggedSite, without_overruled
from galewatch.discovery.reading import compute
from galewatch.discovery.reports import ReadReports
from galewatch.discovery.source import Deploy, Found, InventorySource, SourceFailed, Subject
from galewatch.discovery.trespassers import Trespassers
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
from galewatch.policy.inventory import Inventory, Patch, parse_patch
from galewatch.policy.schema import Target
from galewatch.policy.sites.names import prefix_of, site_of
from galewatch.policy.sites.patches import labels_with_whole_ids, with_whole_ids
from galewatch.policy.world import World, target_key

log = logging.getLogger(__name__)

AUTHOR = "discovery"
PATIENCE_S = 30.0
RETRY_S = 1.0
FRAME_EVENTS = 10_000
REREAD_EVERY_S = 300.0
"""Someone else's patch is noticed no later than this. Each reading has the gate list the site."""
REPORT_EVERY_S = 10.0
"""The gate takes a minute without a `SourceRead` to mean that the source is unreadable."""


class SourceFollower:
    def __init__(
        self,
        session: str,
        notes: bytes,
        log_client: LogClient,
        gates: GateClient,
        reports: ReadReports,
        now: Callable[[], float] = time.time,
        site: str = "",
    ) -> None:
        """`notes` are those that the turn before left in the log. `now` gives Unix time."""
        self.session, self.guard = session, LossGuard(notes, site)
        self._site, self._prefix, self._reports = site, prefix_of(site), reports
        self._named_sites: Container[str] = ()
        self.trespassers = Trespassers()
        self.is_current = False
        self.stepped_at = time.monotonic()
        """When it last finished a step, well or not."""
        self.failure: tuple[float, str] | None = None
        """Since when it has not been able to follow, and the latest cause."""
        self.unnoticed_s = 0.0
        """How long before that its source may have stopped answering."""
        self.source_is_busy = False
        self._log, self._gates, self._now = log_client, gates, now
        self._logged: LoggedSite | None = None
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
        settings: Callable[[], api.ClusterSettings],
    ) -> NoReturn:
        # Its imports may be slow, and peers want an answer.
        source = await asyncio.to_thread(open_source, self.guard.handover)
        try:
            while True:
                try:
                    self._named_sites = settings().controls.sites
                    await self._step(source, settings().version)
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
                listed = await self._gates.ask_any(api.SITE_INVENTORY, await self._lookup(), PATIENCE_S)
                logged = self._logged = await compute(LoggedSite, listed, self._site)
                self.trespassers = Trespassers()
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
            if self.trespassers.hide_instances:
                return  # The gate takes the source for unread, and lets no host go out of service.
            if self.guard.handover != self._reported_handover:
                await self._report()
            elif (
                self._reported_at < found.answered_at
                and time.monotonic() - self._reported_at >= REPORT_EVERY_S
            ):
                self._reports.add(self._take_report())

    async def _patch_for(self, found: Found, logged: LoggedSite) -> Patch:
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

    async def _acted_on(self, logged: LoggedSite, missing: list[Subject]) -> set[Subject]:
        """Returns those of the missing subjects that are under an action or a hold."""
        index = (await self._log.barrier()).index
        subjects = {target_key(of, self._prefix + name): (of, name) for of, name in missing}
        acted_on = await self._gates.ask_any(api.ACTED_ON, api.TargetsLookup(index, list(subjects)))
        settings = await self._gates.ask_any(api.SETTINGS, api.Known(index, -1))
        kinds, prefix, held = logged.policy.actions, self._prefix, set[Subject]()
        if settings is None:
            raise Unavailable("the gate gave no settings")

        def labels_of(of: Target, whole_id: str) -> dict[str, str]:
            return labels_with_whole_ids(logged.fleet.labels_of(of, whole_id[len(prefix) :]), of, self._site)

        if settings.controls.holds:
            hold_on = Coverage(settings.controls, labels_of).hold_on
            held = {
                (of, name)
                for of, name in missing
                if any(hold_on(of, prefix + name, kind) for kind in (None, *kinds))
            }
        return held | {subjects[key] for key in acted_on}

    async def _report(self) -> None:
        before = self._reported_at, self._reported, self._reported_handover
        try:
            await self._reports.send(self._take_report())
        except Unavailable:
            self._reported_at, self._reported, self._reported_handover = before
            raise

    def _take_report(self) -> records.SourceRead:
        self._reported_at, self._reported = time.monotonic(), (self.guard.peak, self.guard.losses)
        self._reported_handover = self.guard.handover
        intervals_s = self._found.fleet.scrape_intervals_s if self._found else {}
        return records.SourceRead(self.session, self.guard.notes, intervals_s)

    async def _lookup(self) -> api.SiteLookup:
        return api.SiteLookup((await self._log.barrier()).index, self._site)

    async def _write(self, logged: LoggedSite, patch: Patch, deploys: dict[str, Deploy], author: str) -> None:
        if patch == Patch():
            return
        news = without_overruled(patch, logged.fleet, self._site)
        if self._named_sites and not self._site:
            news = self.trespassers.taken_from(news, self._named_sites)
        if news != Patch():
            # Notices go first. Once the inventory has the version, no later follower would send one.
            await self._announce(logged, deploys)
            await self._order(await compute(self._packed, logged, news), author)
        logged.fleet.apply(patch)

    def _packed(self, logged: LoggedSite, patch: Patch) -> bytes:
        """It is never split: between its parts, the rules would judge a fleet that does not exist."""
        text = msgspec.json.encode(with_whole_ids(patch, self._site))
        packed = records.pack_patch(parse_patch(text, of_any_size=True))
        if len(text) > SMALL_PATCH_BYTES:  # No site refers to another, so it is tried on its own site alone.
            before = logged.fleet.inventory()
            whole = with_whole_ids(Patch(before.hosts, before.tenants, before.services), self._site)
            world = World.of(logged.policy, Inventory(whole.hosts, whole.tenants, whole.services))
            try_out(records.Configure(0, "", patch=packed), world)
        return packed

    async def _announce(self, logged: LoggedSite, deploys: dict[str, Deploy]) -> None:
        if not (deploys and logged.deploy_signal):
            return
        events = [
            Event(ts=deploy.ts, signal=logged.deploy_signal, service=service, text=deploy.version)
            for service, deploy in deploys.items()
        ]
        await self._send(logged, events)

    async def _send(self, logged: LoggedSite, events: list[Event]) -> None:
        if not events:
            return
        # Events are not fenced, and one that is dated by this machine's clock must be from its turn.
        if await self._gates.ask_any(api.FOLLOWER, await self._lookup()) != self.session:
            raise Unavailable("another machine has taken over")
        for event in events:
            event.service, event.host = (name and self._prefix + name for name in (event.service, event.host))
        events = [
            event
            for event in events
            if self._site or not site_of(event.service or event.host or "", self._named_sites)
        ]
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
