"""Holds actions back after a start, until the log has been compared with the sightings that are in reach.

Snapshots that are put back restart every member, so whichever leads has yet to finish this. The lookouts
would find the same loss, but an action could get ahead of them. An archive or a worker that does not answer
in time is left to its lookout, since three members must be able to act with neither.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Unavailable
from galewatch.log import api
from galewatch.log.archive import sightings
from galewatch.log.archive.archiver import Archiver
from galewatch.log.archive.sightings import Sighting
from galewatch.log.client import LogClient
from galewatch.log.entries import Head, Kind
from galewatch.log.ledger import joined
from galewatch.log.ledger.orders import record_type
from galewatch.log.raft.member import Member
from galewatch.log.requests import Declined
from galewatch.wire.fanout import Fanout

RETRY_S = 0.1
PATIENCE_S = 5.0
"""For workers, which may be starting too, and for a sighted entry, which may be only in a dead archive."""
ARCHIVE_PATIENCE_S = 8.0
"""For all of its calls together. One that answers each slowly still gives its first sighting in time."""
_WITH_CLAIMS = b"claim", b"steps"
_UNCHECKED = Declined(
    "the log is still being compared with what its workers and its archive saw", overloaded=True
)


class StartCheck:
    def __init__(self, local_machine: LocalMachine, member: Member, archiver: Archiver) -> None:
        self._local_machine, self._member, self._archiver = local_machine, member, archiver
        self._is_done = False

    def objection(self, write: api.Write) -> Declined | None:
        if self._is_done or write.kind not in (Kind.RECORD, Kind.RECORDS):
            return None
        records = joined.unpack(write.payload).payloads if write.kind == Kind.RECORDS else [write.payload]
        return _UNCHECKED if any(record_type(record) in _WITH_CLAIMS for record in records) else None

    async def run(self) -> None:
        with contextlib.closing(LogClient(self._local_machine)) as log:
            head = await _head(log)
            while self._member.store.commit_index < head.index:  # Only then does it know its archive.
                await asyncio.sleep(RETRY_S)
            await asyncio.gather(
                self._check_workers(log),
                self._check_archive(log, self._archiver.sighting()),
                self._check_archive(log, self._archiver.sighting(is_first=True)),
            )
        self._is_done = True

    async def _check_workers(self, log: LogClient) -> None:
        seen = await self._ask_workers()
        await asyncio.gather(*(self._compare(log, who, one) for who, one in seen.items() if one))

    async def _check_archive(self, log: LogClient, asking: Awaitable[Sighting | None]) -> None:
        with contextlib.suppress(TimeoutError):
            if seen := await asyncio.wait_for(asking, ARCHIVE_PATIENCE_S):
                await self._compare(log, sightings.ARCHIVE, seen)

    async def _ask_workers(self) -> dict[str, Sighting | None]:
        workers = [one for one in roster.read(self._local_machine).machines if not one.holds_log]
        told, deadline = dict[str, Sighting | None](), time.monotonic() + PATIENCE_S
        with contextlib.closing(Fanout(self._local_machine, Port.SUPERVISOR)) as supervisors:
            while workers and time.monotonic() < deadline:
                told |= await supervisors.ask(workers, sightings.LAST, None)
                if workers := [one for one in workers if one.name not in told]:
                    await asyncio.sleep(RETRY_S)
        return told

    async def _compare(self, log: LogClient, who: str, seen: Sighting) -> None:
        """Returns once the log has that entry, or has begun a generation for lack of it."""
        unreadable_s = 0.0
        while unreadable_s < PATIENCE_S:
            head, began = await _head(log), time.monotonic()
            try:
                if not await sightings.is_lost(log, self._local_machine.cluster.id, seen, head):
                    return
            except Unavailable:
                unreadable_s += time.monotonic() - began + RETRY_S
            else:
                with contextlib.suppress(Unavailable):
                    await sightings.report_loss(log, who, seen, head)
            await asyncio.sleep(RETRY_S)


async def _head(log: LogClient) -> Head:
    while True:
        with contextlib.suppress(Unavailable):
            return await log.barrier()
        await asyncio.sleep(RETRY_S)
