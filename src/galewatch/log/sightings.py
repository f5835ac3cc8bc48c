"""Finds out that every member has gone back, as when snapshots of whole machines are put back.

To the members that is a power cut. So whatever may outlive their snapshots, a worker or the archive, keeps a
*sighting* of a committed entry. Within a generation no such entry ever changes or goes. If one has, the log
begins a new generation, which stops all actions and pages.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable

import msgspec

from galewatch.errors import Malformed, Unavailable
from galewatch.log import records
from galewatch.log.client import LogClient
from galewatch.log.entries import Head

LOOK_EVERY_S = 0.5
KEEP_EVERY_S = 60.0
"""And at the start, and after each stop. Under Object Lock, every one that is kept stays."""


class Sighting(msgspec.Struct, frozen=True, array_like=True):
    cluster: str
    generation: int
    index: int
    time: float
    """Two histories may have the same term and position at an index, but hardly the same microsecond."""


_SIGHTING = msgspec.msgpack.Decoder(Sighting)


class Lookout:
    def __init__(
        self, log: LogClient, cluster: str, who: str, kept: bytes, keep: Callable[[bytes], Awaitable[None]]
    ) -> None:
        """`kept` is what `keep` was last given, or empty. `keep` may raise `Unavailable`."""
        self._log, self._cluster, self._who, self._keep = log, cluster, who, keep
        self._last: Sighting | None = None
        with contextlib.suppress(Malformed):
            self._last, _ = records.decode(_SIGHTING, kept)
        self._kept_stop_index, self._kept_at = -1, -math.inf
        self.generation: int | None = None
        """The log's, when it last held all that was seen of it."""

    async def look(self) -> None:
        """Looks once, if the log answers, and waits until the next look is due."""
        with contextlib.suppress(Unavailable):
            head = await self._log.barrier()
            if await self._has_lost_the_last(head):
                cause = f"the log has lost entries that {self._who} saw, as when snapshots are put back"
                await self._log.begin_generation(head.latest.generation, cause)
            else:
                await self._sight(head)
        await asyncio.sleep(LOOK_EVERY_S)

    async def _has_lost_the_last(self, head: Head) -> bool:
        last, generation = self._last, head.latest.generation
        if last is None or last.cluster != self._cluster:
            return False
        if last.generation != generation:
            return last.generation > generation
        return last.index > head.index or await self._time_at(last.index) != last.time

    async def _sight(self, head: Head) -> None:
        self.generation = head.latest.generation
        self._last = Sighting(self._cluster, self.generation, head.index, await self._time_at(head.index))
        if head.stop_index != self._kept_stop_index or time.monotonic() - self._kept_at >= KEEP_EVERY_S:
            await self._keep(records.encode(self._last))
            self._kept_stop_index, self._kept_at = head.stop_index, time.monotonic()

    async def _time_at(self, index: int) -> float:
        if not (entries := await self._log.entries(index, LOOK_EVERY_S, max_bytes=1)):
            raise Unavailable(f"no member within reach has committed entry {index}")
        return entries[0].time
