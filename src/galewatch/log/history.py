"""The server's work on sealed segments: reading them for clients, and moving them to the archive."""

import asyncio
import logging
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from galewatch.cluster.config import Site
from galewatch.errors import Malformed, Unavailable
from galewatch.log import segment
from galewatch.log.archive import Archive
from galewatch.log.disk import Disk, DiskFull
from galewatch.log.entries import Entry
from galewatch.log.member import Member
from galewatch.log.segment import Segment, Span
from galewatch.log.settings import Settings

logger = logging.getLogger(__name__)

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
    def __init__(self, site: Site, member: Member, disk: Disk, settings: Settings) -> None:
        cluster, self._name = site.cluster, site.machine.name
        self._archive = Archive(cluster.archive, cluster.id, self._name) if cluster.archive else None
        self._member = member
        self._disk = disk
        self._retry_s = settings.archive_retry_s
        # Each zone keeps one segment more than the last, so one member uploads and the others only check.
        self._kept = settings.segments_kept + site.machine.zone
        self._local_readers = _Readers()
        self._archive_readers = _Readers()

    async def read(self, sealed: Segment, span: Span) -> list[Entry]:
        if sealed.archived:
            if self._archive is None:
                raise Unavailable(
                    f"that part of the log is archived, and {self._name} has no archive configured"
                )
            return await self._archive_readers.run(partial(self._archive.read, sealed, span))
        try:
            return await self._local_readers.run(partial(self._read_local, sealed, span))
        except (Malformed, OSError) as error:
            self._member.found_damage(sealed, str(error))
            raise Unavailable(f"{self._name} cannot read {sealed.name}: {error}") from None

    async def keep_archiving(self) -> None:
        if self._archive is None:
            return
        loop, thread = asyncio.get_running_loop(), ThreadPoolExecutor(1, "archive")
        shelf, trouble = self._member.store.shelf, None
        while True:
            await asyncio.sleep(self._retry_s)
            for local in shelf.local[: -self._kept]:
                try:
                    shelf.add(await loop.run_in_executor(thread, self._archive.take, self._disk, local))
                except Malformed as error:
                    self._member.found_damage(local, str(error))
                except (Unavailable, DiskFull) as error:
                    if str(error) != trouble:
                        logger.warning("keeping segments on this disk for now: %s", error)
                    trouble = str(error)
                    break
                else:
                    trouble = None
                    await loop.run_in_executor(thread, self._disk.remove, local.name)

    def _read_local(self, sealed: Segment, span: Span) -> list[Entry]:
        return segment.read(partial(self._disk.read, sealed.name), self._disk.size(sealed.name), span)
