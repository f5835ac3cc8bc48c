"""The log process: it drives one `Member` with real sockets, files, threads and clocks."""

import asyncio
import contextlib
import fcntl
import gc
import itertools
import logging
import random
import signal
import sys
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from galewatch.cluster.config import Machine, Port, Site
from galewatch.errors import InvalidInput, Unavailable
from galewatch.log import api, messages
from galewatch.log.disk import DiskFull, Folder
from galewatch.log.entries import Appended, Entry, Head, LogStatus
from galewatch.log.history import History
from galewatch.log.member import Member
from galewatch.log.requests import Answer, Declined, Unknown
from galewatch.log.segment import Segment
from galewatch.log.settings import Settings
from galewatch.log.store import Job
from galewatch.log.upkeep import Chore
from galewatch.wire.rpc import Link, NotSent, Server

logger = logging.getLogger(__name__)

_FULL_DISK_RETRY_S = 0.25
_HAND_OVER_PATIENCE_S = 1.5
_INTRODUCTION_S = 1.0
_LANES = {messages.Append: "entries", messages.Install: "entries", messages.Piece: "copies"}
"""Bulky messages have connections of their own, so that a heartbeat never queues behind one."""


async def serve(site: Site, settings: Settings | None = None) -> NoReturn:
    """Runs until SIGTERM, which hands over leadership and then raises `SystemExit`."""
    sys.setswitchinterval(0.001)  # A thread back from the disk should not wait long for the interpreter.
    disk = Folder(site.data / "log")
    with open(site.data / "log" / "lock", "w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInput(f"another process is using {site.data}") from None
        process = _Process(site, disk, settings or Settings())
        gc.freeze()
        await process.run()
    raise SystemExit(0)


class _Pacer:
    """Lets writes in by the group.

    A round of syncs and messages costs much the same however much it carries.
    """

    def __init__(self, gap_s: float) -> None:
        self._gap_s = gap_s
        self._next_at = 0.0
        self._opening: asyncio.Event | None = None

    async def turn(self) -> None:
        if self._opening is None:
            self._opening = asyncio.Event()
            asyncio.get_running_loop().call_later(self._next_at - time.monotonic(), self._open, self._opening)
        await self._opening.wait()

    def _open(self, opening: asyncio.Event) -> None:
        self._opening, self._next_at = None, time.monotonic() + self._gap_s
        opening.set()


class _Process:
    def __init__(self, site: Site, disk: Folder, settings: Settings) -> None:
        cluster, witness = site.cluster, Folder(site.witness.parent)
        self._member = Member(
            site.machine.name,
            cluster.id,
            cluster.log_machines,
            disk,
            witness,
            time,
            random.Random(),
            settings,
        )
        self._site = site
        self._settings = settings
        self._loop = asyncio.get_running_loop()
        self._links: dict[tuple[str, str], Link] = {}
        self._bulky: deque[tuple[str, messages.Message]] = deque()
        self._introduced: dict[str, Machine] = {}
        self._pacer = _Pacer(settings.round_gap_s)
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[Answer]] = {}
        self._stirred = asyncio.Event()
        self._committed = asyncio.Event()
        self._jobs: asyncio.Queue[Job] = asyncio.Queue()
        self._chores: asyncio.Queue[Chore] = asyncio.Queue()
        self._history = History(site, self._member, disk, settings)

    async def run(self) -> None:
        server = Server(self._site)
        server.on_notice(api.PEER, self._on_peer)
        server.on_notice(api.ADDRESS, self._on_address)
        server.on(api.LEADER, self._on_leader)
        server.on(api.READ, self._on_read)
        server.on(api.VIEW, self._on_view)
        server.on(api.STATUS, self._on_status)
        server.on(api.HAND_OVER, self._on_hand_over)
        terminated = asyncio.Event()
        self._loop.add_signal_handler(signal.SIGTERM, terminated.set)
        async with asyncio.TaskGroup() as group:
            duties = (
                server.serve(Port.LOG),
                self._work(),
                self._beat(),
                self._run_jobs(),
                self._run_chores(),
                self._introduce(),
                self._narrate(),
                self._history.keep_archiving(),
            )
            tasks = [group.create_task(duty) for duty in duties]
            await terminated.wait()
            await self._on_hand_over(None)
            for task in tasks:
                task.cancel()

    async def _work(self) -> NoReturn:
        """Runs once for all the inputs of a turn of the event loop, which is what batches them."""
        commit_index, members = 0, None
        while True:
            await self._stirred.wait()
            self._stirred.clear()
            work = self._member.take_work()
            if members is not self._member.members:
                members = self._member.members
                self._drop_outdated_links()
            if work.job is not None:
                self._jobs.put_nowait(work.job)
            if work.chore is not None:
                self._chores.put_nowait(work.chore)
            for name, message in work.messages:
                if type(message) in _LANES:
                    self._bulky.append((name, message))
                else:
                    self._send(name, message)
            for number, answer in work.answers:
                future = self._waiting.get(number)
                if future is not None and not future.done():
                    future.set_result(answer)
            if commit_index != self._member.store.commit_index:
                commit_index = self._member.store.commit_index
                self._committed.set()
                self._committed.clear()
            await self._send_bulky()

    async def _send_bulky(self) -> None:
        """Copying one huge entry for every follower could take longer than they wait for a heartbeat."""
        deadline = time.monotonic() + self._settings.beat_s
        while self._bulky:
            if time.monotonic() > deadline:
                self._stirred.set()
                await asyncio.sleep(0)
                return
            self._send(*self._bulky.popleft())

    def _send(self, name: str, message: messages.Message) -> None:
        if link := self._link(name, _LANES.get(type(message), "control")):
            link.notify(api.PEER, message)

    async def _beat(self) -> NoReturn:
        while True:
            self._member.tick()
            self._stirred.set()
            await asyncio.sleep(self._settings.beat_s)

    async def _run_jobs(self) -> NoReturn:
        thread = ThreadPoolExecutor(1, "store")
        while True:
            job = await self._jobs.get()
            while job.steps:
                try:
                    await self._loop.run_in_executor(thread, job.run)
                except DiskFull:
                    self._member.job_found_disk_full()
                    await asyncio.sleep(_FULL_DISK_RETRY_S)
            self._member.job_done()
            self._stirred.set()

    async def _run_chores(self) -> NoReturn:
        thread = ThreadPoolExecutor(1, "upkeep")
        while True:
            self._member.chore_done(await self._loop.run_in_executor(thread, await self._chores.get()))
            self._stirred.set()

    async def _introduce(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INTRODUCTION_S)
            for machine in self._member.members.machines:
                if machine.name != self._site.machine.name and (link := self._link(machine.name, "control")):
                    link.notify(api.ADDRESS, self._site.machine)

    async def _narrate(self) -> NoReturn:
        told = None
        while True:
            await asyncio.sleep(0.5)
            status = self._member.status()
            news = f"term {status.term}, led by {status.leader or 'nobody'}"
            news += ", ready" if status.ready else ", not ready"
            if status.waiting_for:
                news += f", waiting for {status.waiting_for}"
            if news != told:
                logger.info("%s", news)
                told = news

    def _link(self, name: str, lane: str) -> Link | None:
        if (name, lane) not in self._links:
            machine = self._machine(name)
            if machine is None:
                return None
            self._links[name, lane] = Link(self._site, machine, Port.LOG)
        return self._links[name, lane]

    def _drop_outdated_links(self) -> None:
        for (name, lane), link in list(self._links.items()):
            if link.machine != self._machine(name):
                self._links.pop((name, lane)).close()

    def _machine(self, name: str) -> Machine | None:
        known = (*self._site.cluster.machines, *self._member.members.machines, *self._introduced.values())
        return next((machine for machine in known if machine.name == name), None)

    def _on_address(self, machine: Machine) -> None:
        self._introduced[machine.name] = machine

    def _on_peer(self, message: messages.Message) -> None:
        self._member.receive(message)
        self._stirred.set()

    async def _on_leader(self, call: api.ForLeader) -> api.FromLeader:
        member, request = self._member, call.request
        leader = member.state.leader
        if (
            call.pass_on
            and leader is not None
            and not member.leads
            and (link := self._link(leader, "requests"))
        ):
            try:
                return await link.call(api.LEADER, api.ForLeader(request, pass_on=False), api.PATIENCE_S)
            except NotSent as error:
                return api.FromLeader(Declined(str(error)))
        if isinstance(request, api.Write):
            await self._pacer.turn()
        self._stirred.set()
        if isinstance(request, api.Replace):
            done = member.replace(request.old, request.new)
            return api.FromLeader(done) if isinstance(done, Declined) else api.FromLeader(replaced=done)
        number = next(self._numbers)
        if isinstance(request, api.Write):
            member.append(number, request.kind, request.payload, request.batches)
        else:
            member.barrier(number)
        match await self._answer(number):
            case Appended() as appended:
                return api.FromLeader(appended=appended)
            case Head() if isinstance(request, api.ListMembers):
                return api.FromLeader(members=member.store.ledger.members or member.members)
            case Head() as head:
                return api.FromLeader(head=head)
            case Declined() as declined:
                return api.FromLeader(declined)
            case Unknown(reason):
                raise Unavailable(reason)

    async def _answer(self, number: int) -> Answer:
        self._waiting[number] = self._loop.create_future()
        try:
            async with asyncio.timeout(api.PATIENCE_S):
                return await self._waiting[number]
        except TimeoutError:
            return Unknown("no majority of the log's members answered in time")
        finally:
            del self._waiting[number]

    async def _on_read(self, read: api.Read) -> list[Entry] | None:
        member, span = self._member, read.span
        if span.start < 1 or (span.count is not None and span.count < 1):
            raise InvalidInput("indexes and positions start at 1, and a count must be at least 1")
        found = member.read(span)
        if found == [] and member.state.keeping_up:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(read.wait_s):
                    while (found := member.read(span)) == []:
                        await self._committed.wait()
        if found is None:
            raise Unavailable(
                f"{self._site.machine.name} has yet to copy that part of the log from its peers"
            )
        if isinstance(found, Segment):
            return await self._history.read(found, span)
        return found if found or member.state.keeping_up else None

    async def _on_view(self, _: None) -> api.View:
        member = self._member
        status = member.status()
        leader = member.state.leader if member.state.hears_leader else None
        return api.View(status.term, leader, member.members, status.waiting_for)

    async def _on_status(self, _: None) -> LogStatus:
        return self._member.status()

    async def _on_hand_over(self, _: None) -> bool:
        """Returns whether this member has stopped leading. It stays to vote for its heir."""
        member = self._member
        if not member.leads or not member.state.peers:
            return not member.leads
        deadline = self._loop.time() + _HAND_OVER_PATIENCE_S
        while (member.leads or not member.state.hears_leader) and self._loop.time() < deadline:
            member.hand_over()
            self._stirred.set()
            await asyncio.sleep(self._settings.beat_s)
        return not member.leads
