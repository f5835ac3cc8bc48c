"""Follows a member's own gate and log: the gate's feed for edits and standings, and the log for events.

Invariant: each pass has the events and edits after the last, and none that the gate has not folded.
"""

import asyncio
from bisect import bisect_right
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Generic, NamedTuple, TypeVar

from msgspec.structs import replace

from galewatch.errors import Malformed, Unavailable
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.dealer.opening import read_start
from galewatch.log import passes
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry
from galewatch.policy.world import World
from galewatch.replica.server.progress import Progress
from galewatch.wire import parcels

TRANSFER_S = 30.0
SENDING_S = 0.001
"""A request or a reply takes several turns of the loop to leave, and should not wait out a pass."""

Frames = TypeVar("Frames")


class SourcePass(NamedTuple, Generic[Frames]):
    update: api.FeedUpdate
    run: Frames
    steady: float
    is_midway: bool
    """The gate's update has too many events for one pass. Its standings come with the last of them."""


async def fetch(gates: GateClient, parcel: api.Parcel, progress: Progress) -> list[bytes]:
    ask = partial(gates.ask, parcels.PIECE, timeout_s=TRANSFER_S)
    return await parcels.fetch(lambda wanted: progress.after(ask(wanted)), parcel.ticket)


class LogSource:
    def __init__(self, gates: GateClient, log: LogClient, session: api.Session) -> None:
        self._gates, self._log, self._session = gates, log, session
        self._entries: list[Entry] = []
        """Those after `_index` that have been read already."""
        self._ahead: asyncio.Task[list[Entry]] | None = None
        """It reads those after them."""
        self._index, self._steady = 0, 0.0
        self._rest: api.FeedUpdate | None = None
        """What the feed had brought beyond the world when it was opened."""

    async def open(self, progress: Progress) -> tuple[World, api.FeedUpdate]:
        parcel = await self._gates.ask(api.OPEN_FEED, self._session, TRANSFER_S)
        world, first = await asyncio.to_thread(read_start, await fetch(self._gates, parcel, progress))
        while first.index < parcel.index:
            first = first.then(await self._pull(first.index))
        later = [edit for edit in first.edits if edit.position > parcel.position]
        self._index, self._rest = (
            parcel.index,
            replace(first, edits=later) if first.index > parcel.index else None,
        )
        return world, replace(first, index=parcel.index, position=parcel.position, edits=[], survey=None)

    async def _pull(self, after: int) -> api.FeedUpdate:
        return await self._gates.ask(api.PULL_FEED, replace(self._session, index=after), TRANSFER_S)

    async def passes(self, read: Callable[[list[Entry]], Frames]) -> AsyncIterator[SourcePass[Frames]]:
        """Yields passes until the feed is closed, with what `read` makes of each one's entries. One comes
        each second or so, even if the log stands still.

        An update takes several only if the caller is behind. While it then works on one pass, a thread
        unpacks the next, and the log sends the one after that.
        """
        while True:
            update, self._rest = self._rest or await self._pull(self._index), None
            run = _unpack(read, entries := await self._read_towards(update.index))
            while self._index < update.index:
                last, entries = entries[-1], await self._read_towards(update.index)
                unpacking = passes.begin(
                    partial(_unpack, read, entries), sum(entry.count for entry in entries)
                )
                await asyncio.sleep(SENDING_S)
                due = bisect_right(update.edits, last.last, key=lambda edit: edit.position)
                midway = api.FeedUpdate(last.index, last.last, last.time, [], {}, [], update.edits[:due])
                update = replace(update, edits=update.edits[due:])
                yield SourcePass(midway, run, last.steady, True)
                run = await unpacking
            yield SourcePass(update, run, self._steady, False)

    async def _read_towards(self, index: int) -> list[Entry]:
        if (read := self._index + len(self._entries)) < index:
            ahead, self._ahead = self._ahead, None
            more = (ahead and await ahead) or await self._log.entries(
                read + 1, passes.READ_WAIT_S, passes.READ_BYTES_MAX
            )
            if not more:
                raise Unavailable("its log has not come as far as its gate")
            self._entries += more
            if more[-1].index < index:
                self._ahead = asyncio.create_task(passes.read_after(self._log, more[-1].index))
        entries, self._entries = self._entries[: index - self._index], self._entries[index - self._index :]
        if entries:
            self._index, self._steady = entries[-1].index, entries[-1].steady
        return entries


def _unpack(read: Callable[[list[Entry]], Frames], entries: list[Entry]) -> Frames:
    try:
        return read(entries)
    except Malformed as error:
        raise Unavailable(f"an entry cannot be read, and will be set aside ({error})") from None
