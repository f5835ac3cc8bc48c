"""Delivers the gate's pages and notices, and this machine's own pages, at least once to each receiver."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NoReturn

from galewatch.actuators import api
from galewatch.actuators.receivers.messages import Page
from galewatch.actuators.receivers.sender import Sender
from galewatch.bell import Bell
from galewatch.cluster.config import Port, Site
from galewatch.errors import Unavailable
from galewatch.executor import troubles
from galewatch.executor.channel import Channel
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
CLOSE_AFTER_S = 120.0
"""By then every call to a receiver's former address has ended."""


class Paging:
    def __init__(self, site: Site, log_client: LogClient, gates: GateClient, settings: Settings) -> None:
        self._site, self._log, self._gates, self._settings = site, log_client, gates, settings
        self._by_name: dict[str, Channel] = {}
        self._retired: list[tuple[float, Sender]] = []
        self._peer_troubles: list[Trouble] = []
        self.trouble_pages = troubles.TroublePages(site.machine.name)
        self._unresolved = Unresolved(site.data / "troubles")
        self.paged_index = 0
        """When the gate's pages last changed."""
        self._listed_index = 0
        self._bell, self._news = Bell(), False

    @property
    def troubles(self) -> list[Trouble]:
        now = time.monotonic()
        return self._peer_troubles + [one for channel in self._channels() for one in channel.troubles(now)]

    def _channels(self) -> list[Channel]:
        """One whose setting has changed starts afresh, since what it took for sent went elsewhere."""
        wanted = {"pager": self._settings.pager, **self._settings.receivers}
        before = dict(self._by_name)
        for name, channel in before.items():
            if channel.setting != wanted.get(name) and (sender := self._by_name.pop(name).sender):
                self._retired.append((time.monotonic() + CLOSE_AFTER_S, sender))
        for name in wanted.keys() - self._by_name.keys():
            self._by_name[name], self._listed_index = Channel(self._site, name, wanted[name]), 0
            if name in before:
                self._by_name[name].succeed(before[name])
        return list(self._by_name.values())

    def senders(self) -> list[Sender]:
        return [sender for channel in self._channels() if (sender := channel.sender)]

    async def follow_gate(self, turn: Callable[[str], int]) -> NoReturn:
        """Lists pages only as of the log's head: a gate that is catching up would show old ones as new."""
        confirm_at = 0.0
        while True:
            with contextlib.suppress(Unavailable):
                if taken := {one.receiver: one for one in map(Channel.taken, self._channels()) if one}:
                    by_pager = taken.pop("pager", None)
                    await self._gates.append(Paged(by_pager.pages if by_pager else [], list(taken.values())))
            # Apart from that record, which full disks refuse, since repeats need a listing.
            with contextlib.suppress(Unavailable):
                is_owed = any(channel.is_owed for channel in self._channels())
                if self.paged_index > self._listed_index or is_owed or time.monotonic() >= confirm_at:
                    asked, head = time.monotonic(), await self._log.barrier()
                    pages = await self._pages_at(head.index)
                    # Until this machine has heard of a new pager, it would call the pages delivered.
                    if self._settings.pager or not pages.has_pager:
                        for channel in self._channels():
                            channel.show(pages, pages.console or self._settings.console, turn, asked)
                        self._listed_index = pages.index
                        confirm_at = asked + CONFIRM_EVERY_S if pages.own else math.inf
                        self._tell()
            await asyncio.sleep(LOOK_EVERY_S)

    async def _pages_at(self, index: int) -> work.Pages:
        """It waits for this one index, since a gate that lags might never reach the newest."""
        while True:
            with contextlib.suppress(Unavailable):
                return await self._gates.ask(work.PAGES, work.PagesWanted(self._site.machine.name, index))
            await asyncio.sleep(LOOK_EVERY_S)

    async def follow_machine(self, gather: Callable[[], Awaitable[list[Trouble]]]) -> NoReturn:
        executors = Fanout(self._site, Port.EXECUTOR)
        others = [machine for machine in self._site.cluster.machines if machine != self._site.machine]
        started = time.monotonic()
        while True:
            present = await gather()
            told = await executors.ask(others, api.TROUBLES, None) if present else {}
            now = time.monotonic()
            pages, gone = self.trouble_pages.step(present, told, now, time.time()), []
            if self._settings.pager or self._settings.receivers:
                self._unresolved.add(pages)
                # Before then, a page of the last executor's may be for a trouble that has yet to show again.
                if now - started > troubles.LINGER_S:
                    gone = self._unresolved.all_but(pages)
            owed = [one.show_troubles(pages, gone, self._settings.console, now) for one in self._channels()]
            self._unresolved.forget({page.key for page in gone}.difference(*owed))
            self._tell()
            await asyncio.sleep(LOOK_EVERY_S)

    async def keep_sending(self, tasks: asyncio.TaskGroup) -> NoReturn:
        before_trouble = partial(self._unresolved.await_saving, patience_s=SAVE_PATIENCE_S)
        while True:
            await self._bell.wait(lambda: self._news, LOOK_EVERY_S)
            self._news = False
            for channel in self._channels():
                for send in channel.sends_due(before_trouble, self._note_paged):
                    tasks.create_task(send).add_done_callback(lambda _: self._tell())

    def _note_paged(self, channel: Channel, page: Page) -> None:
        if channel.setting or not self._settings.receivers:
            self.trouble_pages.delivered(page)
        if channel.name == "pager":
            log.warning("page: %.1000s", page.summary)

    async def keep_saving(self) -> NoReturn:
        """On its own, so that a disk that hangs delays no page."""
        while True:
            await self._unresolved.save()
            await asyncio.sleep(SAVE_EVERY_S)

    async def keep_resolving(self) -> NoReturn:
        while True:
            await asyncio.gather(*(sender.resend_resolves() for sender in self.senders()))
            while self._retired and self._retired[0][0] <= time.monotonic():
                await self._retired.pop(0)[1].close()
            await asyncio.sleep(RESEND_RESOLVES_EVERY_S)

    async def watch_peers(self) -> NoReturn:
        failed_before = False
        while True:
            found = await asyncio.gather(*(sender.failing_peers() for sender in self.senders()))
            failing = [peer for peers in found for peer in peers]
            trouble = Trouble("pager_peer", f"An Alertmanager takes no pages: {', '.join(failing)}")
            self._peer_troubles = [trouble] if failing and failed_before else []  # A restart is no trouble.
            failed_before = bool(failing)
            await asyncio.sleep(PROBE_PEERS_EVERY_S)

    def _tell(self) -> None:
        self._news = True
        self._bell.ring()
