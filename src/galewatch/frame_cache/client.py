"""How a shard or a worker gets the frames that its plans name."""

import asyncio
import contextlib
import mmap
import os
import socket
import time
from typing import NamedTuple, cast

from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Expired, Unavailable
from galewatch.evidence.frames.plans import RowPlan
from galewatch.frame_cache import api
from galewatch.frame_cache.sources import NearSource, chunk_from_log, opened
from galewatch.log import passes
from galewatch.log.client import LogClient
from galewatch.wire import local
from galewatch.wire.machine import MachineClient

PATIENCE_S = 2.0
"""That leaves the cache time to give up on another cache, and to read the log."""
LOG_PATIENCE_S = 30.0


class OpenedChunk(NamedTuple):
    first_index: int
    last_index: int
    content: bytes


async def start_cache(local_machine: LocalMachine) -> None:
    """Asks the supervisor to keep this machine's cache running. Without one, frames come from the log."""
    with contextlib.closing(MachineClient(local_machine)) as supervisor, contextlib.suppress(Unavailable):
        await supervisor.run("cache", 1)


class FrameReader:
    """One task at a time may use it."""

    def __init__(self, local_machine: LocalMachine, log_client: LogClient) -> None:
        self._local_machine, self._log = local_machine, log_client
        self._cache = NearSource("this machine's cache", self._ask_cache, PATIENCE_S)
        self._idle_connection: socket.socket | None = None
        self._last = OpenedChunk(0, -1, b"")

    def __del__(self) -> None:
        if self._idle_connection:
            self._idle_connection.close()

    async def fill(self, plan: RowPlan) -> None:
        """Adds the plan's frames to it, or raises `Unavailable`."""
        index, last_index = (plan.range.first_index, plan.range.last_index) if plan.range else (1, 0)
        while index <= last_index:
            if not self._last.first_index <= index <= self._last.last_index:
                self._last = await self._read(index)
            plan.frames.append(self._last.content)
            index = self._last.last_index + 1

    async def _read(self, index: int) -> OpenedChunk:
        deadline = time.monotonic() + LOG_PATIENCE_S
        while not (found := await self._cache.read(index) or await self._read_log(index)):
            if time.monotonic() > deadline:
                raise Unavailable(f"neither this machine's cache nor any member gives entry {index}")
        return found

    async def _read_log(self, index: int) -> OpenedChunk | None:
        try:
            chunk = await chunk_from_log(self._log, index, passes.READ_WAIT_S)
        except Expired:
            raise
        except Unavailable:
            await asyncio.sleep(passes.RETRY_S)
            return None
        return OpenedChunk(chunk.first_index, chunk.last_index, opened(chunk.frames)) if chunk else None

    async def _ask_cache(self, index: int) -> OpenedChunk:
        """A connection is used again only if its last question was answered."""
        connection, self._idle_connection = self._idle_connection or await self._connect(), None
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(connection).send(api.WANTED.pack(index))
            await _until_readable(connection)
            answer, descriptors, _, _ = socket.recv_fds(connection, api.OPENED.size, 1)
            if not descriptors:
                raise ConnectionResetError("it has closed the connection")
            try:
                content = mmap.mmap(descriptors[0], 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
            finally:
                os.close(descriptors[0])
            on_failure.pop_all()
        self._idle_connection = connection
        first_index, last_index = api.OPENED.unpack(answer)
        return OpenedChunk(first_index, last_index, cast(bytes, content))

    async def _connect(self) -> socket.socket:
        try:
            return local.connect(self._local_machine, Port.CACHE)
        except ConnectionRefusedError:
            await start_cache(self._local_machine)
            raise Unavailable("it has yet to start") from None


async def _until_readable(connection: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection.fileno())
