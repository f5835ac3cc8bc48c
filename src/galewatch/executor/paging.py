"""Delivers the gate's pages and notices, and this machine's own pages, at least once to each receiver."""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable
from functools import partial
from typing import NoReturn

from galewatch.actuators import api
from galewatch.actuators.receivers.messages import Identity, PageMessage, episode_name
from galewatch.actuators.receivers.sender import Sender
from galewatch.actuators.receivers.setting import place_of
from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Unavailable
from galewatch.executor import troubles
from galewatch.executor.channel import Channel
from galewatch.executor.settings import ExecutorSettings
from galewatch.executor.traces import ReceiverTrace
from galewatch.executor.unresolved import Saved, Unresolved
from galewatch.gate import work
from galewatch.gate.client import GateClient
from galewatch.gate.records import Paged, TroubleIncident
from galewatch.log.client import LogClient
from galewatch.notifier import Notifier
from galewatch.trouble import Trouble
from galewatch.wire.fanout import Fanout

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
SAVE_PATIENCE_S = 2.0
"""A trouble's page waits this long to be noted on disk, and no longer: the disk may be the trouble."""
GATE_SAVE_PATIENCE_S = 0.25
"""The gate's pages wait less, since their traces seldom matter."""
CONFIRM_EVERY_S = 10.0
"""How often a listing of pages that has not changed is checked against the head of the log."""
PROBE_PEERS_EVERY_S = 15.0
RESEND_RESOLVES_EVERY_S = 15.0
CLOSE_AFTER_S = 120.0
"""By then every call to a receiver's former address has ended."""


class Paging:
    def __init__(
        self,
        local_machine: LocalMachine,
        log_client: LogClient,
        gates: GateClient,
        settings: ExecutorSettings,
    ) -> None:
        self._local_machine, self._log, self._gates, self._settings = (
            local_machine,
            log_client,
            gates,
            settings,
        )
        self._by_place: dict[tuple[str, str], Channel] = {}
        self._retired: list[tuple[float, Sender]] = []
        self._peer_troubles: list[Trouble] = []
        self.trouble_pages = troubles.TroublePages(
            local_machine.machine.name,
            partial(episode_name, local_machine.cluster.id, local_machine.cluster.generation),
        )
        address = f"{local_machine.machine.host}:{local_machine.machine.port}"
        self._unresolved = Unresolved(local_machine.data / "troubles", address, self._traces)
        self._logged_troubles: set[TroubleIncident] = set()
        self._is_enlisted = False
        self.paged_index = 0
        """When the gate's pages last changed."""
        self._listed_index = 0
        self._notifier, self._news = Notifier(), False
        places = [(one.name, one.place) for one in self._channels() if one.place and one.gets_troubles]
        saved = self._unresolved.read(places)
        resolving = {trace.page.identity for trace in saved if not trace.opens}
        for name, place, page, opens, is_trouble in saved:
            self._channel(name, place).traces.restore(page, opens, is_trouble, time.monotonic())
            if is_trouble and page.identity not in resolving:
                self.trouble_pages.inherited[page.key] = page.episode

    @property
    def troubles(self) -> list[Trouble]:
        now = time.monotonic()
        return self._peer_troubles + [one for channel in self._channels() for one in channel.troubles(now)]

    def _receivers(self) -> dict[str, str]:
        return {"pager": self._settings.pager, **self._settings.receivers}

    def _channels(self) -> list[Channel]:
        """One for each receiver, and one for each former place where something may be open."""
        settings = {(name, place_of(name, setting)): setting for name, setting in self._receivers().items()}
        for place in settings:
            self._channel(*place)
        for place, channel in list(self._by_place.items()):
            channel.follow(settings.get(place))
            if channel.is_done and (sender := self._by_place.pop(place).sender):
                self._retired.append((time.monotonic() + CLOSE_AFTER_S, sender))
        return list(self._by_place.values())

    def _channel(self, name: str, place: str) -> Channel:
        if (name, place) not in self._by_place:
            self._by_place[name, place] = Channel(
                self._local_machine, name, place, self._save, self._note_paged
            )
            self._listed_index = 0
        return self._by_place[name, place]

    def senders(self) -> list[Sender]:
        """Those of the present settings. A peer that is no longer listed may be gone for good."""
        return [sender for channel in self._channels() if channel.setting and (sender := channel.sender)]

    async def follow_gate(self, turn: Callable[[str], int]) -> NoReturn:
        """Lists pages only as of the log's head: a gate that is catching up would show old ones as new."""
        confirm_at = 0.0
        while True:
            with contextlib.suppress(Unavailable):
                await self._log_deliveries()
            # Apart from that record, which full disks refuse, since repeats need a listing.
            with contextlib.suppress(Unavailable):
                is_owed = any(channel.is_owed for channel in self._channels())
                if self.paged_index > self._listed_index or is_owed or time.monotonic() >= confirm_at:
                    asked, head = time.monotonic(), await self._log.barrier()
                    pages = await self._pages_at(head.index)
                    if self._has_settings_of(pages):
                        self._show(pages, turn, asked)
                        confirm_at = asked + CONFIRM_EVERY_S if pages.own else math.inf
            await asyncio.sleep(LOOK_EVERY_S)

    async def _log_deliveries(self) -> None:
        channels = self._channels()
        taken = {one.receiver: one for one in map(Channel.taken, channels) if one}
        leftovers = [id_ for channel in channels for id_ in channel.resolved_leftovers()]
        incidents = {incident for channel in channels for incident in channel.trouble_incidents()}
        # A machine that has yet to be enlisted would be taken for one that has left.
        opened = sorted(incidents - self._logged_troubles) if self._is_enlisted else []
        ended = sorted(filter(self._has_ended, self._logged_troubles - incidents))
        if taken or leftovers or opened or ended:
            by_pager = taken.pop("pager", None)
            numbers = by_pager.pages if by_pager else []
            await self._gates.append(Paged(numbers, [*taken.values()], leftovers, opened, ended))
            self._logged_troubles = self._logged_troubles.union(opened).difference(ended)

    def _has_ended(self, incident: TroubleIncident) -> bool:
        """While its trouble stands, a receiver that is set again would get the same episode."""
        episode = episode_name(self._local_machine.cluster.id, incident.generation, incident.number)
        return not self.trouble_pages.stands(incident.key, episode)

    def _has_settings_of(self, listing: work.ExecutorPages) -> bool:
        """Until this machine has heard of an edit, it would send the new place's pages to the old."""
        receivers = self._receivers()
        is_behind = any(receivers.get(name) != edit.setting for name, edit in listing.edits.items())
        return not is_behind and bool(self._settings.pager or not listing.has_pager)

    def _show(self, listing: work.ExecutorPages, turn: Callable[[str], int], asked: float) -> None:
        self._channels()
        for left in listing.leftovers.values():
            self._channel(left.opened.receiver, left.opened.place)
        console = listing.console or self._settings.console
        destinations = {channel: channel.destination for channel in self._by_place.values()}
        standing = defaultdict[Hashable, dict[Identity, PageMessage]](dict)
        for channel, destination in destinations.items():
            standing[destination] |= channel.show(listing, console, turn, asked)
        for channel, destination in destinations.items():
            channel.compare(standing[destination], asked)
        self._logged_troubles, self._is_enlisted = set(listing.troubles), listing.is_enlisted
        self._listed_index = listing.index
        self._tell()

    async def _pages_at(self, index: int) -> work.ExecutorPages:
        """It waits for this one index, since a gate that lags might never reach the newest."""
        keys = sorted({one.page.key for one in self._traces() if not one.is_trouble})
        wanted = work.PagesWanted(self._local_machine.machine.name, index, keys)
        while True:
            with contextlib.suppress(Unavailable):
                return await self._gates.ask(work.PAGES, wanted)
            await asyncio.sleep(LOOK_EVERY_S)

    async def follow_machine(self, gather: Callable[[], Awaitable[list[Trouble]]]) -> NoReturn:
        executors = Fanout(self._local_machine, Port.EXECUTOR)
        others = [
            machine
            for machine in self._local_machine.cluster.machines
            if machine.name != self._local_machine.machine.name
        ]
        started = time.monotonic()
        while True:
            # Nobody would resolve the incidents of a machine that has left, and its troubles harm nothing.
            present = [] if roster.has_departed(self._local_machine) else await gather()
            told = await executors.ask(others, api.TROUBLES, None) if present else {}
            now = time.monotonic()
            # Before then, a page of the last executor's may be for a trouble that has yet to show again.
            if is_all := now - started > troubles.LINGER_S:
                self.trouble_pages.inherited.clear()
            pages = self.trouble_pages.step(present, told, now, time.time())
            for channel in self._channels():
                channel.show_troubles(pages, self._settings.console, now, is_all=is_all)
            self._tell()
            await asyncio.sleep(LOOK_EVERY_S)

    async def keep_sending(self, tasks: asyncio.TaskGroup) -> NoReturn:
        while True:
            await self._notifier.wait(lambda: self._news, LOOK_EVERY_S)
            self._news = False
            for channel in self._channels():
                for send in channel.sends_due():
                    tasks.create_task(send).add_done_callback(lambda _: self._tell())

    def _note_paged(self, channel: Channel, page: PageMessage) -> None:
        if channel.setting or not self._settings.receivers:
            self.trouble_pages.delivered(page)
        if channel.name == "pager":
            log.warning("page: %.1000s", page.summary)

    async def keep_saving(self) -> NoReturn:
        """On its own, so that a disk that hangs delays no page."""
        await self._unresolved.keep_saving()

    async def _save(self, trace: ReceiverTrace) -> None:
        await self._unresolved.await_saving(SAVE_PATIENCE_S if trace.is_trouble else GATE_SAVE_PATIENCE_S)

    def _traces(self) -> list[Saved]:
        return [
            Saved(*place, trace.page, trace.opens, trace.is_trouble)
            for place, channel in self._by_place.items()
            for trace in channel.traces
        ]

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
        self._notifier.notify()
