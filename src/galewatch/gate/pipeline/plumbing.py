"""What any part's process does beside running the part: it keeps its channels, and answers the history."""

import asyncio
import logging
import os
import socket
import threading
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from typing import NoReturn, TypeVar

from galewatch.cluster.config import LocalMachine
from galewatch.errors import Unavailable
from galewatch.gate.history import snapshot
from galewatch.gate.parts.assembly import encode
from galewatch.gate.pipeline import control, requests
from galewatch.gate.pipeline.api import Refused
from galewatch.gate.pipeline.control import Greeting, Heartbeat, LastWords, Reply, Request, Start
from galewatch.gate.pipeline.member_files import MemberFiles
from galewatch.gate.pipeline.peers import Peers
from galewatch.gate.query_handlers import Handlers
from galewatch.gate.transport import DEALER, HISTORY, Address
from galewatch.idleness import IdleClock
from galewatch.wire import gate_parts
from galewatch.wire.channel import Message

log = logging.getLogger(__name__)

Result = TypeVar("Result")

HEARTBEAT_EVERY_S = 0.25
AWAKE_S = 0.02
"""A virtual machine can take milliseconds to wake an idle core. That adds little to a longer wait."""
ORPHANED_S = 2.0
"""A process that has failed, or has lost a peer that cannot be replaced, ends after this long. By then the
history has heard of the real cause."""


class Plumbing:
    def __init__(self, local_machine: LocalMachine) -> None:
        self.local_machine, self.tasks = local_machine, asyncio.TaskGroup()
        self.peers = Peers(local_machine, self._take, self._note_close)
        self.commands = deque[Message]()
        """They set the order of its work. A dealer's come from the history, and any other's from the
        dealer."""
        self.inputs = defaultdict[Address, deque[bytes]](deque)
        """The messages of the other parts."""
        self.place: tuple[int, float] | None = None
        """The position and the log time that the part has reached, once it has followed a command."""
        self._idle = IdleClock()
        self._start: Start | None = None
        self._is_readable = asyncio.Event()

    async def run(self, work: Callable[[Start], Awaitable[None]]) -> NoReturn:
        """Begins the work once the history has said which part this is, and every channel is open."""
        loop = asyncio.get_running_loop()
        self.peers.keep_accepting(socket.socket(fileno=int(os.environ[gate_parts.HANDOVER])))
        loop.add_reader(self.peers.fileno(), self._is_readable.set)
        try:
            async with self.tasks:
                await work(await self._connect())
        except* Exception as raised:
            error = raised.exceptions[0]
            log.error("this part of the gate has failed", exc_info=error)
            logging.shutdown()
            self._tell_history(LastWords(f"{type(error).__name__}: {error}", isinstance(error, Unavailable)))
        loop.remove_reader(self.peers.fileno())
        await asyncio.sleep(ORPHANED_S)
        os._exit(1)

    async def _connect(self) -> Start:
        while (start := self._start) is None:
            await self.until(lambda: self._start)
        self.tasks.create_task(self._keep_beating())
        self._files, point = MemberFiles(self.local_machine, start.member), start.resume_point
        self.writer = requests.SealWriter(self._files, lambda: list(self.peers.sent.items()))
        self.peers.sent.update(dict(point.sent.get(start.address.number, ())))
        sender = self.local_machine.cluster.secret, start.address, start.successions
        for peer in start.to_dial:
            await self.peers.dial(peer, Greeting(*sender, self.peers.sent[peer.address], point.sealed_at))
        await self.until(lambda: all(caller in self.peers for caller in start.callers))
        return start

    def sealed(self, start: Start) -> snapshot.Sealed | None:
        manifest = start.resume_point.manifest
        return snapshot.Sealed(manifest, self._files.content) if manifest else None

    async def until(self, condition: Callable[[], object]) -> None:
        """Takes in messages until the condition holds. Other tasks always have a turn first."""
        await asyncio.sleep(0)
        while True:
            if self._is_readable.is_set():
                self._is_readable.clear()
                self.peers.poll()
            if condition():
                return
            await self._is_readable.wait()

    async def until_work(self, condition: Callable[[], object]) -> None:
        """As `until`, for a part that has nothing to do meanwhile."""
        await self._idle.wait(self.until(condition))

    def stay_awake_until(self, condition: Callable[[], object]) -> None:
        """Polls for a message that is about to come, for `AWAKE_S` at most. Any other process goes first."""
        began = time.monotonic()
        while not condition() and time.monotonic() < began + AWAKE_S:
            os.sched_yield()
            self.peers.poll()
        self._idle.add(time.monotonic() - began)

    async def meanwhile(self, job: Awaitable[Result]) -> Result:
        """Takes in messages until the job is done. The loop would spin on any that were left unread."""
        (task := asyncio.ensure_future(job)).add_done_callback(lambda _: self._is_readable.set())
        await self.until(task.done)
        return task.result()

    def begin(self, request: Request, handlers: Handlers) -> None:
        """The handler takes its first step in the next call of `until`."""

        async def answer() -> None:
            method = next(method for method in handlers if method.name == request.method)
            answered = await requests.answer(handlers, method, method.request.decode(request.request))
            if isinstance(answered, Refused):
                self._tell_history(Reply(request.number, b"", answered))
            else:
                self._tell_history(Reply(request.number, encode(answered)))

        self.tasks.create_task(answer())

    def _take(self, sender: Address, message: Message) -> None:
        if sender == HISTORY and not self._start:
            self._start = control.decode_start(message.content)
        elif sender in (HISTORY, DEALER):
            self.commands.append(message)
        else:
            self.inputs[sender].append(message.content)

    def _note_close(self, peer: Address) -> None:
        if peer == HISTORY:
            os._exit(0)
        if peer.role != "shard":
            threading.Timer(ORPHANED_S, os._exit, [1]).start()

    def _tell_history(self, message: Reply | Heartbeat | LastWords) -> None:
        self.peers.send(HISTORY, encode(message), is_control=True)

    async def _keep_beating(self) -> NoReturn:
        while True:
            self._tell_history(Heartbeat(self.place, self._idle.reading()))
            await asyncio.sleep(HEARTBEAT_EVERY_S)
