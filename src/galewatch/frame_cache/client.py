"""How a shard or a worker gets the frames that its plans name."""

import asyncio
import contextlib
import time
from typing import NamedTuple, cast

from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Expired, Unavailable
from galewatch.evidence.frames.plans import RowPlan
from galewatch.frame_cache import api, shared_file
from galewatch.frame_cache.sources import NearSource, chunk_from_log, opened
from galewatch.log import passes
from galewatch.log.client import LogClient
from galewatch.wire.machine import MachineClient
from galewatch.wire.rpc import Link

PATIENCE_S = 2.0
"""That leaves the cache time to give up on another cache, and to read the log."""
LOG_PATIENCE_S = 30.0


class OpenedChunk(NamedTuple):
    first_index: int
    last_index: int
    content: bytes


_NO_CHUNK = OpenedChunk(0, -1, b"")


async def start_cache(local_machine: LocalMachine) -> None:
    """Asks the supervisor to keep this machine's cache running. Without one, frames come from the log."""
    with contextlib.closing(MachineClient(local_machine)) as supervisor, contextlib.suppress(Unavailable):
        await supervisor.run("cache", 1)


class CacheClient:
    """It keeps the last chunk mapped, since the next plan often begins there."""

    def __init__(self, local_machine: LocalMachine, log_client: LogClient) -> None:
        self._local_machine, self._log = local_machine, log_client
        self._cache = NearSource("this machine's cache", self._ask_cache, PATIENCE_S)
        self._link, self._last = Link(local_machine, local_machine.machine, Port.CACHE), _NO_CHUNK
        self._from_log: api.Chunk | None = None

    async def fill(self, plan: RowPlan) -> None:
        """Adds the plan's frames to it, or raises `Unavailable`."""
        index, last_index = (plan.range.first_index, plan.range.last_index) if plan.range else (1, 0)
        while index <= last_index:
            if not (chunk := self._last).first_index <= index <= chunk.last_index:
                chunk = self._last = await self._read(index, last_index)
            plan.frames.append(chunk.content)
            index = chunk.last_index + 1

    async def _read(self, index: int, last_index: int) -> OpenedChunk:
        deadline = time.monotonic() + LOG_PATIENCE_S
        while not (found := await self._cache.read(index) or await self._read_log(index, last_index)):
            if time.monotonic() > deadline:
                raise Unavailable(f"neither this machine's cache nor any member gives entry {index}")
        return found

    async def _read_log(self, index: int, last_index: int) -> OpenedChunk | None:
        """It opens only frames that a plan names. Any other may be one that ends whatever opens it."""
        chunk = self._from_log
        try:
            if not (chunk and chunk.first_index <= index <= chunk.last_index):
                chunk = self._from_log = await chunk_from_log(self._log, index, passes.READ_WAIT_S)
        except Expired:
            raise
        except Unavailable:
            await asyncio.sleep(passes.RETRY_S)
            return None
        if chunk is None:
            return None
        frames = [frame for frame in chunk.frames if index <= frame.index <= last_index]
        return OpenedChunk(index, min(last_index, chunk.last_index), opened(frames))

    async def _ask_cache(self, index: int) -> OpenedChunk | None:
        try:
            shared = await self._link.call(api.SHARE, index, PATIENCE_S)
        except Unavailable:
            await start_cache(self._local_machine)
            raise
        if shared is None:
            return None
        return OpenedChunk(
            shared.first_index, shared.last_index, cast(bytes, shared_file.mapped(shared.file))
        )
