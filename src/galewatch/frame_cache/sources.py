"""Where chunks come from: from a cache that is nearer than the log, and from the log when that fails."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from operator import attrgetter
from typing import Generic, TypeVar

import msgspec

from galewatch.cluster.config import Machine
from galewatch.errors import Unavailable
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.frame_cache.api import Chunk
from galewatch.log import passes
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry, Kind

log = logging.getLogger(__name__)

Answer = TypeVar("Answer")

CHILDREN = 2
"""So many caches read from each. That is as many copies as the log's leader sends."""
TRY_AGAIN_S = 0.5


def parent_of(machine: Machine, machines: Sequence[Machine]) -> Machine | None:
    """Returns the machine whose cache this one's reads from, or None if it reads the log."""
    zone = [other for other in machines if other.zone == machine.zone]
    tree = [other for other in zone if other.holds_log][:1]
    tree += sorted((other for other in zone if not other.holds_log), key=attrgetter("name"))
    place = next((place for place, other in enumerate(tree) if other.name == machine.name), 0)
    return tree[(place - 1) // CHILDREN] if place and not machine.holds_log else None


async def chunk_from_log(log_client: LogClient, index: int, wait_s: float) -> Chunk | None:
    """Reads on until it has a frame, or that time is up. It returns None if it has no entry by then."""
    deadline, last_index, frames = time.monotonic() + wait_s, index - 1, list[Entry]()
    while entries := await log_client.entries(last_index + 1, max(0, wait_s), passes.READ_BYTES_MAX):
        last_index, frames, wait_s = entries[-1].index, _frames_among(entries), deadline - time.monotonic()
        if frames or wait_s <= 0:
            break
    return Chunk(index, last_index, frames) if last_index >= index else None


def _frames_among(entries: list[Entry]) -> list[Entry]:
    frames = []
    for entry in entries:
        if entry.kind is Kind.EVENTS and entry.count:
            with contextlib.suppress(msgspec.DecodeError):  # No plan names it, since gates fail on it first.
                frames.append(Frame(entry).only_columns())
    return frames


def opened(frames: list[Entry]) -> bytes:
    """Opens them all, or raises. An error may be the process's own, so it never marks a frame as bad."""
    return OpenedRun.read(frames).content


class NearSource(Generic[Answer]):
    """A cache that is asked before the log. Once it has failed, nobody waits for it until it has answered
    again, which is tried on the side."""

    def __init__(self, name: str, ask: Callable[[int], Awaitable[Answer | None]], patience_s: float) -> None:
        """`ask` takes an index, and raises `Unavailable` or `OSError` if it fails."""
        self._name, self._ask, self._patience_s = name, ask, patience_s
        self.is_sound = True
        self._trial: asyncio.Task[None] | None = None

    async def read(self, index: int) -> Answer | None:
        if self.is_sound:
            try:
                async with asyncio.timeout(self._patience_s):
                    return await self._ask(index)
            except (Unavailable, OSError) as error:
                self.give_up(str(error) or "it does not answer")
        elif self._trial is None or self._trial.done():
            self._trial = asyncio.create_task(self._try(index))
        return None

    def give_up(self, cause: str) -> None:
        if self.is_sound:
            log.info("frames now come from the log, and not from %s: %s", self._name, cause)
        self.is_sound = False

    async def _try(self, index: int) -> None:
        with contextlib.suppress(Unavailable, OSError):
            async with asyncio.timeout(self._patience_s):
                self.is_sound = await self._ask(index) is not None
        if self.is_sound:
            log.info("frames come from %s again", self._name)
        else:
            await asyncio.sleep(TRY_AGAIN_S)
