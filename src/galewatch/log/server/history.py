"""Reading sealed segments for clients: from this disk, or else from a peer's, or else from the archive."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from galewatch.errors import Expired, Malformed, Unavailable
from galewatch.log import segment
from galewatch.log.archive.archive import Archive
from galewatch.log.archive.archiver import Archiver
from galewatch.log.entries import Entry
from galewatch.log.raft.member import Member
from galewatch.log.segment import Segment, Span
from galewatch.log.storage.disk import Disk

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

    async def run(self, read: "partial[list[Entry]]") -> list[Entry]:
        if self._room.locked():
            raise Unavailable("overloaded: too many reads of old entries are waiting")
        async with self._room:
            return await asyncio.get_running_loop().run_in_executor(self._threads, read)


class History:
    def __init__(self, member: Member, disk: Disk, archiver: Archiver, ask_peer: AskPeer) -> None:
        self._member = member
        self._disk = disk
        self._archiver = archiver
        self._ask_peer = ask_peer
        self._local_readers = _Readers()
        self._archive_readers = _Readers()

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
        archive, forebears = self._archiver.archive, self._archiver.forebears_with(sealed)
        return await self._archive_readers.run(partial(_read_archived, archive, sealed, span, forebears))

    def _read_local(self, sealed: Segment, span: Span) -> list[Entry]:
        return segment.read(partial(self._disk.read, sealed.name), self._disk.size(sealed.name), span)


def _read_archived(archive: Archive, marker: Segment, span: Span, forebears: list[int]) -> list[Entry]:
    try:
        return archive.read(marker, span)
    except Unavailable:
        if marker.last_index <= archive.deleted_by(forebears):
            raise Expired(
                "that part of the log was deleted under an earlier generation's retention_s"
            ) from None
        raise
