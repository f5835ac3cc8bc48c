"""Delivers the gate's pages and this machine's own, at least once each."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from yarl import URL

from galewatch.actuators import api, credentials
from galewatch.actuators.pager import Page, Pager
from galewatch.bell import Bell
from galewatch.cluster.config import ZONES, Port, Site
from galewatch.errors import Unavailable
from galewatch.executor import troubles
from galewatch.executor.deliveries import Deliveries, Delivery, Step
from galewatch.executor.settings import Settings
from galewatch.executor.unresolved import Unresolved
from galewatch.gate import work
from galewatch.gate.client import GateClient
from galewatch.gate.records import Paged
from galewatch.log.client import LogClient
from galewatch.trouble import Trouble
from galewatch.wire.fanout import Fanout

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
SAVE_EVERY_S = 0.5
SAVE_PATIENCE_S = 2.0
"""A trouble's page waits this long to be noted on disk, and no longer: the disk may be the trouble."""
CONFIRM_EVERY_S = 10.0
"""How often a listing of pages that has not changed is checked against the head of the log."""
PROBE_PEERS_EVERY_S = 15.0
RESEND_RESOLVES_EVERY_S = 15.0
TURN_S = 5.0
"""How long each zone has to deliver a page and log that, before the next one tries."""


class Paging:
    def __init__(self, site: Site, log_client: LogClient, gates: GateClient, settings: Settings) -> None:
        self._site, self._log, self._gates, self._settings = site, log_client, gates, settings
        self._pager = Pager(self._pager_urls)
        self.troubles: list[Trouble] = []
        self._of_gate = Deliveries((site.machine.zone + 1) / ZONES)
        self._of_machine = Deliveries(1)
        self.trouble_pages = troubles.TroublePages(site.machine.name)
        self._unresolved = Unresolved(site.data / "troubles")
        self.paged_index = 0
        """When the gate's pages last changed."""
        self._unlogged: dict[int, Delivery] = {}
        """The pages that the gate takes for undelivered."""
        self._bell, self._news = Bell(), False
        self._resolves_bell, self._has_resolves = Bell(), False

    async def follow_gate(self, turn: Callable[[str], int]) -> NoReturn:
        """Lists pages only as of the log's head: a gate that is catching up would show old ones as new."""
        listed, confirm_at = 0, 0.0
        while True:
            with contextlib.suppress(Unavailable):
                if delivered := [number for number, delivery in self._unlogged.items() if delivery.taken]:
                    await self._gates.append(Paged(numbers=delivered))
            # Apart from that record, which full disks refuse, since repeats need a listing.
            with contextlib.suppress(Unavailable):
                if self.paged_index > listed or self._unlogged or time.monotonic() >= confirm_at:
                    asked, head = time.monotonic(), await self._log.barrier()
                    pages = await self._pages_at(head.index)
                    # Until this machine has heard of a new pager, it would call the pages delivered.
                    if self._settings.pager or not pages.has_pager:
                        listed, confirm_at = pages.index, asked + CONFIRM_EVERY_S if pages.own else math.inf
                        self._show(pages, turn, asked)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _pages_at(self, index: int) -> work.Pages:
        """It waits for this one index, since a gate that lags might never reach the newest."""
        while True:
            with contextlib.suppress(Unavailable):
                return await self._gates.ask(work.PAGES, work.PagesWanted(self._site.machine.name, index))
            await asyncio.sleep(LOOK_EVERY_S)

    def _show(self, pages: work.Pages, turn: Callable[[str], int], now: float) -> None:
        self._unlogged = {}
        for page in pages.own:
            delivery = self._of_gate.show(
                Page(page.key, page.summary, page.time, page.details, page.number),
                now,
                wait_s=TURN_S * (turn(page.key) + ZONES * pages.is_reserve),
                taken=page.delivered,
                stands=not page.resolved,
            )
            if not page.delivered:
                self._unlogged[page.number] = delivery
        self._of_gate.keep_only_shown(now, set(pages.others))
        self._tell()

    async def follow_machine(self, gather: Callable[[], Awaitable[list[Trouble]]]) -> NoReturn:
        executors = Fanout(self._site, Port.EXECUTOR)
        others = [machine for machine in self._site.cluster.machines if machine != self._site.machine]
        started, had_pager = time.monotonic(), bool(self._settings.pager)
        while True:
            if self._settings.pager and not had_pager:
                self._of_machine = Deliveries(1)  # What it took for sent went nowhere.
            had_pager = bool(self._settings.pager)
            present = await gather()
            told = await executors.ask(others, api.TROUBLES, None) if present else {}
            now = time.monotonic()
            pages = self.trouble_pages.step(present, told, now, time.time())
            for page in pages:
                self._of_machine.show(page, now)
            if self._settings.pager:
                self._unresolved.add(pages)
                # Before then, a page of the last executor's may be for a trouble that has yet to show again.
                if now - started > troubles.LINGER_S:
                    self._has_resolves |= self._unresolved.resolve_all_but(pages, self._pager)
                    self._resolves_bell.ring()
            self._of_machine.keep_only_shown(now, set())
            self._tell()
            await asyncio.sleep(LOOK_EVERY_S)

    async def keep_sending(self, tasks: asyncio.TaskGroup) -> NoReturn:
        while True:
            await self._bell.wait(lambda: self._news, LOOK_EVERY_S)
            self._news = False
            for deliveries in self._of_machine, self._of_gate:
                for delivery, step in deliveries.start(time.monotonic()):
                    tasks.create_task(self._send(deliveries, delivery, step))

    async def _send(self, deliveries: Deliveries, delivery: Delivery, step: Step) -> None:
        page = delivery.page
        if not self._settings.pager:
            why_not = None
        elif step == "page":
            if deliveries is self._of_machine:
                await self._unresolved.await_saving(page, SAVE_PATIENCE_S)
            why_not = await self._pager.page(page)
        else:
            why_not = await self._pager.update(page, resolved=step == "resolve")
        if why_not and not delivery.failures:
            log.warning("could not send the page %.200s: %s", page.key, why_not)
        elif not why_not and step == "page":
            self.trouble_pages.delivered(page)
            log.warning("page: %.1000s", page.summary)
        deliveries.finish(delivery, step, time.monotonic(), taken=why_not is None)
        self._tell()

    async def keep_saving(self) -> NoReturn:
        """On its own, so that a disk that hangs delays no page."""
        while True:
            await self._unresolved.save()
            await asyncio.sleep(SAVE_EVERY_S)

    async def keep_resolving(self) -> NoReturn:
        while True:
            self._has_resolves = False
            await self._pager.resend_resolves()
            await self._resolves_bell.wait(lambda: self._has_resolves, RESEND_RESOLVES_EVERY_S)

    async def watch_peers(self) -> NoReturn:
        failed_before = False
        while True:
            failing = await self._pager.failing_peers()
            trouble = Trouble("pager_peer", f"An Alertmanager takes no pages: {', '.join(failing)}")
            self.troubles = [trouble] if failing and failed_before else []  # A restart is no trouble.
            failed_before = bool(failing)
            await asyncio.sleep(PROBE_PEERS_EVERY_S)

    def _pager_urls(self) -> list[URL]:
        return credentials.resolve_all(self._site.folder, self._settings.pager or "")

    def _tell(self) -> None:
        self._news = True
        self._bell.ring()
