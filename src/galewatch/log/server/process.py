"""The log process: it drives one `Member` with real sockets, files, threads and clocks."""

import asyncio
import contextlib
import fcntl
import gc
import itertools
import logging
import math
import os
import random
import signal
import sys
import time
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NoReturn

import msgspec

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import Expired, InvalidInput, Unavailable
from galewatch.log import api, messages
from galewatch.log.archive.archiver import Archiver
from galewatch.log.entries import Appended, Entry, Head, Kind, LogStatus
from galewatch.log.ledger.attestations import Attested
from galewatch.log.ledger.tokens import Tokens
from galewatch.log.raft.member import Member
from galewatch.log.raft.upkeep import Outcome
from galewatch.log.requests import Answer, Declined, Unknown
from galewatch.log.segment import Segment, Span
from galewatch.log.server.bad_sectors import despite_bad_sectors
from galewatch.log.server.expiry import SegmentExpiry
from galewatch.log.server.history import SegmentReader
from galewatch.log.server.start_check import StartCheck
from galewatch.log.server.thread import DiskThread
from galewatch.log.server.wakeup_batcher import WakeupBatcher
from galewatch.log.server.zone_writes import ZoneWrites
from galewatch.log.settings import LogSettings
from galewatch.log.storage.disk import DiskFull, Folder
from galewatch.log.storage.store import Job
from galewatch.notifier import Notifier
from galewatch.watchdog import pulse
from galewatch.wire import frames
from galewatch.wire.connection import GATHERED_BYTES_MAX
from galewatch.wire.frames import NoticeFrame, SharedReply
from galewatch.wire.rpc import Link, NotSent, Server

logger = logging.getLogger(__name__)

_FULL_DISK_RETRY_S = 0.25
_HAND_OVER_PATIENCE_S = 1.5
_INTRODUCTION_S = 1.0
_PEER_READ_S = 1.5
_EXPIRY_S = 2.0
_HOLDINGS_S = 0.5
_TIMER_STEP_S = 0.001
_ENCODINGS_KEPT = 16
"""Followers are mostly sent the same messages, a window at a time."""
_LANES = {
    messages.Append: "entries",
    messages.Install: "entries",
    messages.LinkProbe: "entries",
    messages.Piece: "copies",
}
"""Bulky messages have connections of their own, so that a heartbeat never queues behind one."""


async def serve(local_machine: LocalMachine, settings: LogSettings | None = None) -> NoReturn:
    """Runs until SIGTERM, which hands over leadership and then raises `SystemExit`."""
    sys.setswitchinterval(0.001)  # A thread back from the disk should not wait long for the interpreter.
    disk = Folder(local_machine.data / "log")
    with open(local_machine.data / "log" / "lock", "w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInput(f"another process is using {local_machine.data}") from None
        process = await despite_bad_sectors(
            local_machine, partial(_Process, local_machine, disk, settings or LogSettings())
        )
        gc.freeze()
        await process.run()
    raise SystemExit(0)


class _Caller(msgspec.Struct):
    reply: asyncio.Future[api.FromLeader]
    came_at: float
    wants_members: bool


class _Process:
    """A write passes through callbacks alone. Each task on its way would cost as much as Raft does."""

    def __init__(self, local_machine: LocalMachine, disk: Folder, settings: LogSettings) -> None:
        cluster, witness = local_machine.cluster, Folder(local_machine.witness.parent)
        self._member = Member(
            local_machine.machine.name,
            cluster.lineage,
            cluster.machines,
            disk,
            witness,
            time,
            random.SystemRandom(),
            settings,
            roster.successors(local_machine, roster.read(local_machine)),
        )
        self._local_machine = local_machine
        self._read_roster()
        self._settings = settings
        self._loop = asyncio.get_running_loop()
        self._links: dict[tuple[str, str], Link] = {}
        self._bulky: deque[tuple[str, messages.Message]] = deque()
        self._introduced: dict[str, Machine] = {}
        self._alarm: asyncio.TimerHandle | None = None
        self._alarm_at = math.inf
        self._numbers = itertools.count()
        self._callers: dict[int, _Caller] = {}
        self._stirred = False
        self._server, self._wakeup_batcher = Server(local_machine), WakeupBatcher(self._idle_until)
        self._commits = Notifier()
        self._last_reply: tuple[list[Entry], SharedReply] | None = None
        self._commit_index, self._members = 0, self._member.members
        self._store_thread, self._upkeep_thread = DiskThread("store"), DiskThread("upkeep")
        self._failure: asyncio.Future[NoReturn] = self._loop.create_future()
        root, data = (os.stat(path).st_dev for path in ("/", local_machine.data / "log"))
        self._archiver = Archiver(
            local_machine, self._member, disk, settings, self._propose_archive, None if root == data else root
        )
        self._start_check = StartCheck(local_machine, self._member, self._archiver)
        self._zone_writes = ZoneWrites(self._member, self._on_leader)
        self._history = SegmentReader(self._member, disk, self._archiver, self._read_from_peer)

    async def run(self) -> None:
        server = self._server
        server.dial_back.log_members = lambda: self._member.members.machines
        server.on_notice(api.PEER, self._on_peer)
        server.on_notice(api.ADDRESS, self._on_address)
        server.on(api.LEADER, self._on_leader)
        server.on(api.THROUGH_ZONE, self._zone_writes.on_write)
        server.on(api.READ, self._on_read)
        server.on_question(api.VIEW, self._on_view)
        server.on_question(api.STATUS, self._on_status)
        server.on(api.FEWEST_COPIES, self._on_fewest_copies)
        server.on_question(api.ABSENCES, lambda _: self._member.absences)
        server.on_question(api.HOLDINGS, self._on_holdings)
        server.on_question(api.ATTESTED, self._on_attested)
        server.on_question(api.TOKENS, self._on_tokens)
        server.on(api.HAND_OVER, self._on_hand_over)
        terminated = asyncio.Event()
        self._loop.add_signal_handler(signal.SIGTERM, terminated.set)
        async with asyncio.TaskGroup() as group:
            duties = (
                server.serve(Port.LOG),
                self._watch_for_failure(),
                self._beat(),
                self._introduce(),
                self._narrate(),
                self._keep_expiring(),
                self._keep_looking_for_deletions(),
                self._archiver.run(),
                self._archiver.keep_looking_out(),
                self._start_check.run(),
            )
            tasks = [group.create_task(duty) for duty in duties]
            await terminated.wait()
            await self._on_hand_over(None)
            for task in tasks:
                task.cancel()

    async def _watch_for_failure(self) -> None:
        await self._failure

    def _guarded(self, callback: Callable[..., None], *arguments: object) -> None:
        """The event loop would only log a callback's error. It must end the process, and all work."""
        if not self._failure.done():
            try:
                callback(*arguments)
            except Exception as error:
                self._failure.set_exception(error)

    def _stir(self) -> None:
        if not self._stirred:
            self._stirred = True
            self._loop.call_soon(self._guarded, self._work)

    def _work(self) -> None:
        """Runs once for all the inputs of a turn of the event loop, which is what batches them."""
        self._stirred, member = False, self._member
        work = member.take_work()
        if self._members is not member.members:
            self._members = member.members
            self._drop_outdated_links()
        if work.answers or self._commit_index != member.store.commit_index:
            self._wakeup_batcher.on_output()
        for number, answer in work.answers:
            self._reply(number, answer)
        for name, message in work.messages:
            if type(message) in _LANES:
                self._bulky.append((name, message))
            else:
                self._send(name, message)
        if self._bulky:
            self._send_bulky()
        if work.job is not None:
            self._start(work.job)
        if work.chore is not None:
            self._upkeep_thread.run(work.chore, partial(self._guarded, self._chore_ended))
        if self._commit_index != member.store.commit_index:
            self._commit_index = member.store.commit_index
            self._commits.notify()
        if (wake_at := member.state.now + work.rest_s) < self._alarm_at - _TIMER_STEP_S:
            if self._alarm is not None:
                self._alarm.cancel()
            wait_s = max(wake_at - time.monotonic(), _TIMER_STEP_S)
            self._alarm, self._alarm_at = self._loop.call_later(wait_s, self._guarded, self._wake), wake_at

    def _idle_until(self) -> float:
        is_busy = self._stirred or self._member.awaits_replies or self._server.is_sending()
        return 0.0 if is_busy else self._alarm_at

    def _wake(self) -> None:
        self._alarm, self._alarm_at = None, math.inf
        self._member.wake()
        self._work()

    def _send_bulky(self) -> None:
        """Copying one huge entry for every follower could take longer than they wait for a heartbeat."""
        deadline = time.monotonic() + self._settings.beat_s
        encoded = deque[tuple[messages.Message, bytearray]](maxlen=_ENCODINGS_KEPT)
        while self._bulky:
            if time.monotonic() > deadline:
                self._stir()
                return
            name, message = self._bulky.popleft()
            if link := self._link(name, _LANES[type(message)]):
                if not (notice := next((notice for sent, notice in encoded if sent == message), None)):
                    encoded.append((message, notice := frames.encode(NoticeFrame(api.PEER.name, message))))
                link.notify_encoded(notice)

    def _send(self, name: str, message: messages.Message) -> None:
        if link := self._link(name, "control"):
            link.notify(api.PEER, message)

    async def _beat(self) -> NoReturn:
        pulse.vital()
        while True:
            rest_s = self._member.tick()
            self._zone_writes.tick()
            self._stir()
            now = self._loop.time()
            while self._longest_wait_s(now) > api.PATIENCE_S and not self._is_committing:
                self._reply(
                    next(iter(self._callers)), Unknown("no majority of the log's members answered in time")
                )
            await asyncio.sleep(rest_s)

    @property
    def _is_committing(self) -> bool:
        return self._member.commit_overdue_s < api.PATIENCE_S

    def _longest_wait_s(self, now: float) -> float:
        return next((now - caller.came_at for caller in self._callers.values()), 0.0)

    def _start(self, job: Job) -> None:
        self._store_thread.run(job.run, partial(self._guarded, self._job_ended, job))

    def _job_ended(self, job: Job, _: None, error: Exception | None) -> None:
        if isinstance(error, DiskFull):
            self._member.job_found_disk_full()
            self._loop.call_later(_FULL_DISK_RETRY_S, self._start, job)
        elif error is not None:
            raise error
        else:
            self._member.job_done()
            self._work()

    def _chore_ended(self, outcome: Outcome, error: Exception | None) -> None:
        if error is not None:
            raise error
        self._member.chore_done(outcome)
        self._stir()

    async def _introduce(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INTRODUCTION_S)
            self._read_roster()
            self._drop_outdated_links()
            for machine in self._member.members.machines:
                if machine.name != self._local_machine.machine.name and (
                    link := self._link(machine.name, "control")
                ):
                    link.notify(api.ADDRESS, self._local_machine.machine)

    async def _keep_expiring(self) -> NoReturn:
        expiry = SegmentExpiry(self._member, self._entry_at)
        while True:
            await asyncio.sleep(_EXPIRY_S)
            if due := await expiry.due():
                self._write(next(self._numbers), api.Write(Kind.MARK, msgspec.msgpack.encode(due), []))

    async def _keep_looking_for_deletions(self) -> NoReturn:
        while True:
            with contextlib.suppress(Unavailable):
                await self._history.look_for_deletions(self._entry_at)
            await asyncio.sleep(self._settings.archive_retry_s)

    async def _entry_at(self, index: int) -> Entry:
        if not (entries := await self._read(api.ReadLog(Span(index, None, 1), 0))):
            raise Unavailable(f"entry {index} has not committed")
        return entries[0]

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
            self._links[name, lane] = Link(self._local_machine, machine, Port.LOG)
        return self._links[name, lane]

    def _drop_outdated_links(self) -> None:
        for (name, lane), link in list(self._links.items()):
            if link.machine != self._machine(name):
                self._links.pop((name, lane)).close()

    def _machine(self, name: str) -> Machine | None:
        listed = self._listed
        known = (
            *self._member.members.machines,
            *self._introduced.values(),
            *listed.machines,
            *self._local_machine.cluster.machines,
        )
        # A member that has been away may have a name at an address that is retired.
        named = [machine for machine in known if machine.name == name]
        named.sort(key=lambda machine: roster.is_outdated(self._local_machine, machine, listed))
        return roster.locate(self._local_machine, named[0].as_member(), listed) if named else None

    def _read_roster(self) -> None:
        """An address that the log has retired is no sign that this cluster is a copy at other addresses."""
        local_machine = self._local_machine
        self._listed = listed = roster.read(local_machine)
        self._member.state.configured = [
            one
            for one in local_machine.cluster.machines
            if not roster.is_outdated(local_machine, one, listed)
        ]

    def _on_address(self, machine: Machine) -> None:
        self._introduced[machine.name] = machine

    def _on_peer(self, message: messages.Message) -> None:
        self._member.receive(message)
        self._stir()

    def _on_leader(self, call: api.ForLeader) -> Awaitable[api.FromLeader]:
        member, request = self._member, call.request
        leader = member.state.leader
        if (
            call.pass_on
            and leader is not None
            and not member.leads
            and (link := self._link(leader, "requests"))
        ):
            return _pass_on(link, request)
        if isinstance(request, api.Write):
            return self._on_write(request)
        if isinstance(request, api.Replace):
            return self._replace(request)
        if isinstance(request, api.Book):
            return self._book(request)
        if isinstance(request, api.BeginGeneration):
            return self._begin_generation(request)
        number, reply = self._new_caller(wants_members=isinstance(request, api.ListMembers))
        if member.barrier(number):
            self._stir()
        return reply

    def _new_caller(self, wants_members: bool = False) -> tuple[int, asyncio.Future[api.FromLeader]]:
        number, reply = next(self._numbers), self._loop.create_future()
        self._callers[number] = _Caller(reply, self._loop.time(), wants_members)
        return number, reply

    def _on_write(self, write: api.Write) -> Awaitable[api.FromLeader]:
        number, reply = self._new_caller()
        try:
            self._write(number, write)
        except InvalidInput:
            del self._callers[number]
            raise
        return reply

    def _write(self, number: int, write: api.Write) -> None:
        member = self._member
        if write.is_hurried:
            self._wakeup_batcher.on_urgency()
        if member.leads and (declined := self._start_check.objection(write)):
            self._reply(number, declined)
        elif member.append(number, *msgspec.structs.astuple(write)):
            self._stir()
        else:
            self._wakeup_batcher.on_queued()

    def _propose_archive(self, change: bytes) -> None:
        self._write(next(self._numbers), api.Write(Kind.ARCHIVE, change, []))

    def _reply(self, number: int, answer: Answer) -> None:
        caller, member = self._callers.pop(number, None), self._member
        if caller is None or caller.reply.done():
            return
        match answer:
            case Appended():
                caller.reply.set_result(
                    api.FromLeader(appended=answer, takes_joined=member.store.ledger.may_join)
                )
            case Head() if caller.wants_members:
                caller.reply.set_result(api.FromLeader(members=member.store.ledger.members or member.members))
            case Head():
                caller.reply.set_result(
                    api.FromLeader(
                        head=answer, agreed_time=member.agreed_time, median_time=member.median_time
                    )
                )
            case Declined():
                caller.reply.set_result(api.FromLeader(answer))
            case Unknown(reason):
                caller.reply.set_exception(Unavailable(reason))

    async def _book(self, request: api.Book) -> api.FromLeader:
        booked = self._member.book(request.work_s, request.is_spent, request.key)
        return api.FromLeader(booked) if isinstance(booked, Declined) else api.FromLeader(wait_s=booked)

    async def _replace(self, request: api.Replace) -> api.FromLeader:
        self._stir()
        done = self._member.replace(request.old, request.new, request.abandons)
        return api.FromLeader(done) if isinstance(done, Declined) else api.FromLeader(replaced=done)

    async def _begin_generation(self, request: api.BeginGeneration) -> api.FromLeader:
        self._stir()
        return api.FromLeader(self._member.begin_generation(request.ended, request.cause, request.above))

    async def _on_read(self, read: api.ReadLog) -> list[Entry] | SharedReply | None:
        """Readers that keep up all want the same entries, so a large reply is kept for the next of them."""
        entries = await self._read(read)
        if not entries or sum(len(entry.payload) for entry in entries) <= GATHERED_BYTES_MAX:
            return entries
        if self._last_reply is None or self._last_reply[0] != entries:
            self._last_reply = entries, SharedReply(entries)
        return self._last_reply[1]

    async def _read(self, read: api.ReadLog) -> list[Entry] | None:
        member, span = self._member, read.span
        if span.start < 1 or (span.count is not None and span.count < 1):
            raise InvalidInput("indexes and positions start at 1, and a count must be at least 1")
        if read.wait_s and member.state.keeping_up:
            await self._commits.wait(partial(member.has_news, span), read.wait_s)
        self._refuse_expired(span)
        found = member.read(span)
        if found is None:
            raise Unavailable(
                f"{self._local_machine.machine.name} has yet to copy that part of the log from its peers"
            )
        if isinstance(found, Segment):
            self._wakeup_batcher.on_urgency()
            try:
                return await self._history.read(found, span, read.own_disk_only)
            except Unavailable:
                self._refuse_expired(span)  # It may have been deleted under the reader.
                raise
        if found and span.count is None and found[-1].index < member.store.commit_index:
            self._wakeup_batcher.on_urgency()  # The reader is catching up.
        return found if found or member.state.keeping_up else None

    def _refuse_expired(self, span: Span) -> None:
        if self._member.has_expired(span):
            first = self._member.store.expired.position + 1
            raise Expired(
                f"that part of the log was deleted under retention_s: it begins at position {first}"
            )

    async def _read_from_peer(self, name: str, span: Span) -> list[Entry] | None:
        link = self._link(name, "reads")
        return (
            await link.call(api.READ, api.ReadLog(span, 0, own_disk_only=True), _PEER_READ_S)
            if link
            else None
        )

    def _on_view(self, _: None) -> api.LeaderView:
        member = self._member
        member.wake()
        leader = member.state.leader if member.state.hears_leader else None
        is_late = self._is_committing and self._longest_wait_s(self._loop.time()) > api.PATIENCE_S / 4
        return api.LeaderView(member.state.term, leader, member.members, member.waiting_for(), is_late)

    def _on_status(self, _: None) -> LogStatus:
        status, archiver = self._member.status(), self._archiver
        troubles = status.troubles + archiver.troubles()
        return msgspec.structs.replace(
            status, troubles=troubles, archives=archiver.archive.archives, expired=self._history.horizon
        )

    async def _on_fewest_copies(self, _: None) -> int:
        """A peer that does not answer now holds no copy that anybody should count on."""
        census, calls = self._member.census, []
        for name in census.in_touch:
            if link := self._link(name, "holdings"):
                with contextlib.suppress(NotSent):
                    calls.append(link.start(api.HOLDINGS, None, _HOLDINGS_S))
        told = await asyncio.gather(*calls, return_exceptions=True)
        return census.fewest_copies([one for one in told if isinstance(one, messages.HeldEntries)])

    def _on_holdings(self, _: None) -> messages.HeldEntries:
        return self._member.census.own_holdings

    def _on_attested(self, _: None) -> Attested:
        return self._member.store.ledger.attested

    def _on_tokens(self, _: None) -> tuple[int, Tokens | None]:
        ledger = self._member.store.ledger
        return ledger.last.index, ledger.tokens

    async def _on_hand_over(self, _: None) -> bool:
        """Returns whether this member has stopped leading. It stays to vote for its heir."""
        member = self._member
        if not member.leads or not member.state.peers:
            return not member.leads
        deadline = self._loop.time() + _HAND_OVER_PATIENCE_S
        while (member.leads or not member.state.hears_leader) and self._loop.time() < deadline:
            member.hand_over()
            self._stir()
            await asyncio.sleep(self._settings.beat_s)
        return not member.leads


async def _pass_on(link: Link, request: api.Request) -> api.FromLeader:
    try:
        call = api.ForLeader(request, pass_on=False)
        return await link.start(api.LEADER, call, api.patience_s(request), may_wait=True)
    except NotSent as error:
        return api.FromLeader(Declined(str(error)))
