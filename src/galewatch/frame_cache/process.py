"""A machine's cache of frames. Its supervisor starts it once another process has asked for that.

It fetches a chunk when it is asked for one, and then the next, so that it stays a step ahead of its readers.
"""

import asyncio
import contextlib
import sys
import time
from functools import partial
from typing import NoReturn

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import Unavailable
from galewatch.frame_cache import api
from galewatch.frame_cache.api import Chunk, SharedChunk
from galewatch.frame_cache.sources import NearSource, chunk_from_log, parent_of
from galewatch.frame_cache.store import ChunkStore, Held
from galewatch.log import passes
from galewatch.log.client import LogClient
from galewatch.wire.rpc import Link, Server

PARENTS_PATIENCE_S = api.WAIT_S + 0.6
LOOK_AROUND_EVERY_S = 2.0


async def serve(local_machine: LocalMachine) -> None:
    sys.setswitchinterval(passes.SWITCH_INTERVAL_S)
    await FrameCache(local_machine, LogClient(local_machine)).run()


class FrameCache:
    def __init__(self, local_machine: LocalMachine, log_client: LogClient) -> None:
        self._local_machine, self._log, self._store = local_machine, log_client, ChunkStore()
        self._fetches: dict[int, asyncio.Task[Held | None]] = {}
        """By the index that each is for."""
        self._parent: NearSource[Chunk] | None = None
        self._link: Link | None = None
        self._tasks = asyncio.TaskGroup()

    async def run(self) -> None:
        server = Server(self._local_machine)
        server.on(api.CHUNK, self._chunk_for_child)
        server.on(api.SHARE, self._share)
        async with self._tasks:
            for job in self._look_around(), server.serve(Port.CACHE):
                self._tasks.create_task(job)

    async def _look_around(self) -> NoReturn:
        """Follows the zone's machines, and lets go of old chunks while no new ones come."""
        local_machine = self._local_machine
        while True:
            parent = parent_of(local_machine.machine, roster.read(local_machine).machines)
            self._read_from(parent and roster.locate(local_machine, parent))
            self._store.trim(time.monotonic())
            await asyncio.sleep(LOOK_AROUND_EVERY_S)

    def _read_from(self, parent: Machine | None) -> None:
        if parent == (self._link and self._link.machine):
            return
        if self._link:
            self._link.close()
        self._link = self._parent = None
        if parent:
            self._link = Link(self._local_machine, parent, Port.CACHE)
            ask = partial(self._link.call, api.CHUNK, timeout_s=PARENTS_PATIENCE_S)
            self._parent = NearSource(f"{parent.name}'s cache", ask, PARENTS_PATIENCE_S)

    # Fetching

    async def _held(self, index: int) -> Held | None:
        """Returns None if the entry has not come within a moment. The fetch of an earlier entry may be about
        to bring it, since a reader skips the entries that are no frames."""
        if index not in self._fetches and (earlier := self._fetches.get(self._store.gap_around(index))):
            await asyncio.shield(earlier)
        if held := self._store.covering(index) or await asyncio.shield(self._fetch(index)):
            following = held.chunk.last_index + 1
            if not self._store.covering(following):
                self._fetch(following)
        return held

    def _fetch(self, index: int) -> asyncio.Task[Held | None]:
        async def fetch() -> Held | None:
            try:
                chunk = await self._read(index)
            except Unavailable:
                await asyncio.sleep(passes.RETRY_S)
                return None
            finally:
                del self._fetches[index]
            return self._store.add(chunk, time.monotonic()) if chunk else None

        if index not in self._fetches:
            self._fetches[index] = self._tasks.create_task(fetch())
        return self._fetches[index]

    async def _read(self, index: int) -> Chunk | None:
        if (parent := self._parent) and (chunk := await parent.read(index)):
            return chunk
        if not (parent and parent.is_sound):
            return await chunk_from_log(self._log, index, api.WAIT_S)
        chunk = await chunk_from_log(self._log, index, 0)  # The log may be idle, or the parent may be stuck.
        if chunk and not await parent.read(index):
            parent.give_up("it lacks entries that the log has")
        return chunk

    # Serving

    async def _chunk_for_child(self, index: int) -> Chunk | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(api.WAIT_S):
                while not (held := await self._held(index)):
                    pass
                return held.chunk
        return None

    async def _share(self, index: int) -> SharedChunk | None:
        """It tries twice, since a fetch that began before the entry was committed may end without it."""
        if not (held := await self._held(index) or await self._held(index)):
            return None
        try:
            file = await asyncio.shield(held.opened())
        except Exception as error:  # The reader then opens those frames that its plan names.
            raise Unavailable(f"it cannot open the frames around entry {index}: {error!r}") from error
        return SharedChunk(held.chunk.first_index, held.chunk.last_index, file.address)
