"""Runs parts of the zone's gate on this machine, for as long as the member that asked for them watches them.

It restarts nothing, because only the gate knows what a successor needs. It also listens on the parts' common
port, and hands each connection to the process that the dialler names (see `wire/channel.py`).
"""

import asyncio
import contextlib
import dataclasses
import logging
import socket
from asyncio.subprocess import Process
from collections.abc import Coroutine, Iterable
from typing import Any, NoReturn

from galewatch.cluster import roster, sizing
from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import InvalidInput, Unavailable
from galewatch.node import children
from galewatch.notifier import Notifier
from galewatch.watchdog.watch import ChildWatch
from galewatch.wire import gate_parts, local
from galewatch.wire.channel import TOKEN_BYTES
from galewatch.wire.gate_parts import Capacity, PartProcess, ProcessState, StartParts
from galewatch.wire.rpc import Server

log = logging.getLogger(__name__)

LOOK_EVERY_S, UNWATCHED_LOOKS_MAX = 1.0, 60
"""Looks are counted in place of seconds, since this whole machine may have been paused."""
TOKEN_WAIT_S = 5.0
ACCEPT_RETRY_S = 0.1


@dataclasses.dataclass
class _Hosted:
    member: str
    run: str
    process: Process
    watch: ChildWatch
    handover: socket.socket
    ending: ProcessState | None = None
    unwatched_looks: int = 0

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()


class PartHost:
    def __init__(self, local_machine: LocalMachine, server: Server) -> None:
        self._local_machine, self._notifier = local_machine, Notifier()
        self._hosted: dict[str, _Hosted] = {}
        """By token."""
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_serving = self._is_listening = False
        self._starting = asyncio.Lock()
        server.on(gate_parts.CAPACITY, self._capacity)
        server.on(gate_parts.START, self._start)
        server.on(gate_parts.WATCH, self._watch)
        server.on(gate_parts.END, self._end)

    async def serve(self) -> NoReturn:
        """Cancelling it ends every part."""
        self._is_serving = True
        try:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                for hosted in self._hosted.values():
                    hosted.unwatched_looks += 1
                barred = set(filter(self._is_barred, {hosted.member for hosted in self._hosted.values()}))
                await self._end(
                    [
                        token
                        for token, hosted in self._hosted.items()
                        if hosted.unwatched_looks > UNWATCHED_LOOKS_MAX or hosted.member in barred
                    ]
                )
        finally:
            self._is_serving = self._is_listening = False
            await self._end(list(self._hosted))
            for task in self._tasks:
                task.cancel()

    def _begin(self, job: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(job))
        task.add_done_callback(self._tasks.discard)

    def _require_serving(self) -> None:
        if not self._is_serving:
            raise Unavailable(f"{self._local_machine.machine.name} takes no part in the cluster")

    def _is_barred(self, member: str) -> bool:
        """A machine that has left the cluster runs no part for another, and no other runs one for it."""
        own = self._local_machine.machine.name
        return member != own and not roster.read(self._local_machine).departed.isdisjoint((own, member))

    async def _capacity(self, _: None) -> Capacity:
        self._require_serving()
        return Capacity(sizing.usable_cores(self._local_machine), gate_parts.installed_release())

    # Processes

    async def _start(self, wanted: StartParts) -> None:
        if unknown := {process.role for process in wanted.processes} - set(children.GATE_PARTS):
            raise InvalidInput(f"a gate has no part called {min(unknown)!r}")
        if self._is_barred(wanted.member):
            raise Unavailable(f"{self._local_machine.machine.name} or {wanted.member} has left the cluster")
        async with self._starting:
            await self._end(
                [
                    token
                    for token, hosted in self._hosted.items()
                    if hosted.member == wanted.member and hosted.run != wanted.run
                ]
            )
            try:
                for process in wanted.processes:
                    self._require_serving()
                    await self._listen()
                    await self._spawn(wanted, process)
            except OSError as error:
                name = self._local_machine.machine.name
                raise Unavailable(f"{name} cannot start a part of the gate: {error}") from error

    async def _spawn(self, wanted: StartParts, part: PartProcess) -> None:
        local_machine, watch = dataclasses.replace(self._local_machine, number=part.number), ChildWatch()
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs, contextlib.ExitStack() as on_failure:
            on_failure.enter_context(ours).setblocking(False)
            process = await children.spawn(
                part.role, local_machine, watch, {gate_parts.HANDOVER: theirs.fileno()}
            )
            on_failure.pop_all()
        self._hosted[part.token] = hosted = _Hosted(wanted.member, wanted.run, process, watch, ours)
        self._begin(self._await_end(hosted))

    async def _await_end(self, hosted: _Hosted) -> None:
        async def kill_when_hung() -> None:
            hang = await hosted.watch.until_hung()
            hosted.ending = ProcessState(False, hang.cause, has_hung=True, has_spun=hang.has_spun)
            hosted.kill()
            self._notifier.notify()  # A dead disk can put its death off for ever.

        with hosted.handover:
            watching = asyncio.create_task(kill_when_hung())
            try:
                status = await hosted.process.wait()
            finally:
                watching.cancel()
        hosted.ending = hosted.ending or ProcessState(False, f"ended {children.how_it_ended(status)}")
        self._notifier.notify()

    def _known(self, tokens: Iterable[str]) -> dict[str, _Hosted]:
        return {token: self._hosted[token] for token in tokens if token in self._hosted}

    async def _watch(self, tokens: list[str]) -> dict[str, ProcessState]:
        watched = self._known(tokens).values()
        for hosted in watched:
            hosted.unwatched_looks = 0
        await self._notifier.wait(lambda: any(hosted.ending for hosted in watched), gate_parts.WATCH_S)
        return {
            token: hosted.ending or ProcessState(hosted.watch.is_running)
            for token, hosted in self._known(tokens).items()
        }

    async def _end(self, tokens: list[str]) -> None:
        doomed = [self._hosted.pop(token) for token in self._known(tokens)]
        for hosted in doomed:
            hosted.kill()
        await self._notifier.wait(lambda: all(hosted.ending for hosted in doomed), children.STOP_PATIENCE_S)

    # Connections

    async def _listen(self) -> None:
        """The port opens with the first part, so a small cluster never uses it."""
        if self._is_listening:
            return
        machine = self._local_machine.machine
        found = await asyncio.get_running_loop().getaddrinfo(
            machine.host, machine.port + Port.PARTS, type=socket.SOCK_STREAM
        )
        with contextlib.ExitStack() as on_failure:
            listeners = [
                on_failure.enter_context(socket.create_server(found[0][4], family=found[0][0], backlog=1024)),
                on_failure.enter_context(local.listener(self._local_machine, Port.PARTS)),
            ]
            on_failure.pop_all()
        self._is_listening = True
        for listener in listeners:
            self._begin(self._keep_accepting(listener))

    async def _keep_accepting(self, listener: socket.socket) -> None:
        with listener:
            listener.setblocking(False)
            while True:
                try:
                    connection, _ = await asyncio.get_running_loop().sock_accept(listener)
                except OSError as error:
                    log.warning("cannot accept a connection for a part of the gate: %s", error)
                    await asyncio.sleep(ACCEPT_RETRY_S)
                else:
                    self._begin(self._hand_over(connection))

    async def _hand_over(self, connection: socket.socket) -> None:
        """Anything that goes wrong closes the connection, which tells the dialler."""
        token = b""
        with connection, contextlib.suppress(OSError):
            if connection.family == socket.AF_UNIX and not local.accepts(connection):
                return
            async with asyncio.timeout(TOKEN_WAIT_S):
                while len(token) < TOKEN_BYTES:
                    if not (
                        more := await asyncio.get_running_loop().sock_recv(
                            connection, TOKEN_BYTES - len(token)
                        )
                    ):
                        return
                    token += more
            if hosted := self._hosted.get(token.decode(errors="replace")):
                socket.send_fds(hosted.handover, [b"."], [connection.fileno()])
