"""Reading sealed segments for clients: from this disk, or else from a peer's, or else from the archive."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import TypeVar

from galewatch.errors import Expired, Malformed, Unavailable
from galewatch.log import ranges, segment
from galewatch.log.archive.archive import Archive
from galewatch.log.archive.archiver import Archiver
from galewatch.log.entries import Entry, Horizon
from galewatch.log.raft.member import Member
from galewatch.log.segment import Segment, Span
from galewatch.log.storage.disk import Disk

T = TypeVar("T")
AskPeer = Callable[[str, Span], Awaitable[list[Entry] | None]]

_READERS = 4
_READS_WAITING_MAX = 256


class _Readers:
    """A few threads with a bounded queue.

    The archive has its own, so that its outage holds up no local read.
    """

    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(_READERS, "read")
        self._room = asyncio.Semaphore(_READS_WAITING_MAX)

    async def run(self, read: Callable[[], T]) -> T:
        if self._room.locked():
            raise Unavailable("overloaded: too many reads of old entries are waiting")
        async with self._room:
            return await asyncio.get_running_loop().run_in_executor(self._threads, read)


class SegmentReader:
    def __init__(self, member: Member, disk: Disk, archiver: Archiver, ask_peer: AskPeer) -> None:
        self._member = member
        self._disk = disk
        self._archiver = archiver
        self._ask_peer = ask_peer
        self._local_readers = _Readers()
        self._archive_readers = _Readers()
        self._deleted = Horizon()
        """How far earlier generations have deleted what this one has markers for. Its times are the next
        entry's."""
        self._looked_at: tuple[Archive, ranges.Ranges] | None = None

    @property
    def horizon(self) -> Horizon:
        """Everything after it is kept."""
        return max(self._member.store.expired, self._deleted)

    async def look_for_deletions(self, entry_at: Callable[[int], Awaitable[Entry]]) -> None:
        """The cluster that a backup was taken of went on deleting. Only the archive knows how far."""
        member, archive, run = self._member, self._archiver.archive, self._archive_readers.run
        segments = member.store.sealed_segments.segments
        if not segments or not (forebears := self._archiver.forebears_with(segments[0])):
            return
        # In an outage no note can be read, which brings nothing back.
        noted = max(await run(partial(archive.deleted_by, forebears)), self._deleted.index)
        suspects = ranges.intersection(member.store.sealed_segments.archived, ranges.span(1, noted))
        suspects = ranges.difference(suspects, member.census.on_peers_disks)
        if (looking_at := (archive, suspects)) == self._looked_at:
            return
        markers = [
            one for one in member.store.sealed_segments.segments if ranges.contains(suspects, one.last_index)
        ]
        if last := await run(partial(self._newest_deleted, archive, markers)):
            after = await entry_at(last.last_index + 1)
            self._deleted = Horizon(last.last_index, last.last_position, after.time, after.steady)
        else:
            self._deleted = Horizon()
        self._looked_at = looking_at

    async def read(self, sealed: Segment, span: Span, own_disk_only: bool) -> list[Entry]:
        name = self._member.state.name
        if not sealed.archived:
            try:
                return await self._local_readers.run(partial(self._read_local, sealed, span))
            except (Malformed, OSError) as error:
                self._member.found_damage(sealed, str(error))
                raise Unavailable(f"{name} cannot read {sealed.name}: {error}") from None
        if own_disk_only:
            raise Unavailable(f"{name} has archived that part of the log")
        for peer in self._member.census.with_a_copy(sealed.first_index):
            with contextlib.suppress(Unavailable):
                if entries := await self._ask_peer(peer, span):
                    return entries
        read = partial(self._read_archived, self._archiver.archive, sealed, span)
        try:
            return await self._archive_readers.run(read)
        except Expired:
            if sealed.last_index > self._deleted.index:
                self._looked_at = None  # A deletion is noted before it is made.
            raise

    def _read_local(self, sealed: Segment, span: Span) -> list[Entry]:
        return segment.read(partial(self._disk.read, sealed.name), self._disk.size(sealed.name), span)

    def _read_archived(self, archive: Archive, marker: Segment, span: Span) -> list[Entry]:
        try:
            return archive.read(marker, span)
        except Unavailable:
            if self._archiver.was_deleted(archive, marker):
                raise Expired(
                    "that part of the log was deleted under an earlier generation's retention_s"
                ) from None
            raise

    def _newest_deleted(self, archive: Archive, held: list[Segment]) -> Segment | None:
        return next((one for one in reversed(held) if self._archiver.was_deleted(archive, one)), None)
