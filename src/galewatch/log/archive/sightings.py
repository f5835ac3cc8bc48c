"""Finds out that every member has gone back, as when snapshots of whole machines are put back.

To the members that is a power cut. So whatever may outlive their snapshots, a worker or the archive, keeps a
*sighting* of a committed entry. Within a generation no such entry ever changes or goes. If one has, the log
begins a new generation, which stops all actions and pages. `start_check.py` keeps actions from coming first.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable

import msgspec

from galewatch.errors import Expired, Malformed, Unavailable
from galewatch.log import records
from galewatch.log.client import LogClient
from galewatch.log.entries import Head
from galewatch.wire.rpc import Method

ARCHIVE = "its archive"
LOOK_EVERY_S = 0.5
KEEP_EVERY_S = 60.0
"""And at the start, and after each stop. In write-once storage, every one that is kept stays."""


class Sighting(msgspec.Struct, frozen=True, array_like=True):
    cluster: str
    generation: int
    index: int
    time: float
    """Two histories may have the same term and position at an index, but hardly the same microsecond."""


_SIGHTING = msgspec.msgpack.Decoder(Sighting)
LAST: Method[None, Sighting | None] = Method("machine.sighting", None, Sighting | None)
"""Asked of a worker's supervisor."""


def unpack(kept: bytes) -> Sighting | None:
    with contextlib.suppress(Malformed):
        return records.decode(_SIGHTING, kept)[0]
    return None


async def is_lost(log: LogClient, cluster: str, seen: Sighting, head: Head) -> bool:
    """`head` must have been asked for after the sighting was made."""
    if seen.cluster != cluster:
        return False
    if seen.generation != head.latest.generation:
        return seen.generation > head.latest.generation
    try:
        return seen.index > head.index or await _time_at(log, seen.index) != seen.time
    except Expired:
        return False  # Its keeper has been away for longer than entries are kept.


async def report_loss(log: LogClient, who: str, seen: Sighting, head: Head) -> None:
    cause = f"the log has lost entries that {who} saw, as when snapshots are put back"
    await log.begin_generation(head.latest.generation, cause, above=seen.generation)


async def _time_at(log: LogClient, index: int) -> float:
    if not (entries := await log.entries(index, LOOK_EVERY_S, max_bytes=1)):
        raise Unavailable(f"no member within reach has committed entry {index}")
    return entries[0].time


class RewindDetector:
    def __init__(
        self,
        log: LogClient,
        cluster: str,
        who: str,
        last: Sighting | None,
        keep: Callable[[bytes], Awaitable[None]],
    ) -> None:
        """`keep` is given what `unpack` reads, and may raise `Unavailable`."""
        self._log, self._cluster, self._who, self._keep = log, cluster, who, keep
        self.last = last
        self._kept_stop_index, self._kept_at = -1, -math.inf
        self.generation: int | None = None
        """The log's, when it last held all that was seen of it."""

    async def look(self) -> None:
        """Looks once, if the log answers, and waits until the next look is due."""
        with contextlib.suppress(Unavailable):
            head = await self._log.barrier()
            if self.last and await is_lost(self._log, self._cluster, self.last, head):
                await report_loss(self._log, self._who, self.last, head)
            else:
                await self._sight(head)
        await asyncio.sleep(LOOK_EVERY_S)

    async def _sight(self, head: Head) -> None:
        self.generation = head.latest.generation
        self.last = Sighting(
            self._cluster, self.generation, head.index, await _time_at(self._log, head.index)
        )
        if head.stop_index != self._kept_stop_index or time.monotonic() - self._kept_at >= KEEP_EVERY_S:
            await self._keep(records.encode(self.last))
            self._kept_stop_index, self._kept_at = head.stop_index, time.monotonic()
