"""The chunks that a cache holds."""

import asyncio
from bisect import bisect_right, insort
from collections import deque
from dataclasses import dataclass

from galewatch.frame_cache.api import Chunk
from galewatch.frame_cache.shared_file import SharedFile
from galewatch.frame_cache.sources import opened
from galewatch.log import passes

KEPT_S = 20.0
"""A worker that is further behind starts afresh. For a new shard, older frames are fetched again."""
BYTES_MAX = 3 << 29
CHUNKS_MAX = 2000
"""Each may hold a descriptor."""
OPENED_ROW_BYTES = 10


@dataclass(eq=False)
class Held:
    chunk: Chunk
    since: float
    size: int
    """The chunk and its opened frames take about so many bytes together."""
    opening: asyncio.Future[SharedFile] | None = None
    """It begins when a process of this machine first asks for the chunk."""

    def opened(self) -> asyncio.Future[SharedFile]:
        if self.opening is None:
            rows = sum(frame.count for frame in self.chunk.frames)
            self.opening = passes.begin(lambda: SharedFile(opened(self.chunk.frames)), rows)
        return self.opening


def _first_index(held: Held) -> int:
    return held.chunk.first_index


class ChunkStore:
    def __init__(self) -> None:
        self._by_index, self._by_age, self.size = list[Held](), deque[Held](), 0

    def covering(self, index: int) -> Held | None:
        """Where chunks overlap it may miss one, which is then fetched again."""
        place = bisect_right(self._by_index, index, key=_first_index)
        return held if place and (held := self._by_index[place - 1]).chunk.last_index >= index else None

    def gap_around(self, index: int) -> int:
        """Returns the index after the last chunk before this one, or 0 if there is none or it is covered."""
        place = bisect_right(self._by_index, index, key=_first_index)
        following = self._by_index[place - 1].chunk.last_index + 1 if place else 0
        return following if following <= index else 0

    def add(self, chunk: Chunk, now: float) -> Held:
        held = Held(
            chunk, now, sum(len(frame.payload) + OPENED_ROW_BYTES * frame.count for frame in chunk.frames)
        )
        insort(self._by_index, held, key=_first_index)
        self._by_age.append(held)
        self.size += held.size
        self.trim(now)
        return held

    def trim(self, now: float) -> None:
        """A process that has mapped a chunk's file keeps it for as long as it likes."""
        by_age = self._by_age
        while by_age and (
            now - by_age[0].since > KEPT_S or self.size > BYTES_MAX or len(by_age) > CHUNKS_MAX
        ):
            self._by_index.remove(oldest := by_age.popleft())
            self.size -= oldest.size
