"""The server's task that moves old segments to the archive, and notices when that keeps failing."""

import asyncio
import logging
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar

import msgspec

from galewatch.cluster.config import Site
from galewatch.errors import Malformed, Unavailable
from galewatch.log.archive import Archive
from galewatch.log.archive_setting import ArchiveChange, Archives
from galewatch.log.disk import Disk, DiskFull
from galewatch.log.member import Member
from galewatch.log.settings import Settings
from galewatch.trouble import Trouble

logger = logging.getLogger(__name__)

T = TypeVar("T")

_LOOK_S = 0.1
_IDLE_ROUNDS = 12
"""With nothing to move, the archive is still checked this many rounds apart."""
_CALL_S = 120.0
"""A call that takes longer has hung, as one to a dead network mount does."""


class Archiver:
    def __init__(
        self, site: Site, member: Member, disk: Disk, settings: Settings, propose: Callable[[bytes], None]
    ) -> None:
        """`propose` appends an `ARCHIVE` entry, if it can."""
        self._site = site
        self._member = member
        self._disk = disk
        self._settings = settings
        self._propose = propose
        self._loop = asyncio.get_running_loop()
        self._thread = ThreadPoolExecutor(1, "archive")
        self._archive = Archive(Archives(), site.cluster.id, site.machine.name)
        # Each zone keeps one segment more than the last, so one member uploads and the others only check.
        self._kept = settings.segments_kept + site.machine.zone
        self._checked_at = -math.inf
        self._gathered_index = 0
        self._failure = ""
        self._failing_since = math.inf
        self._hung_at = math.inf

    @property
    def archive(self) -> Archive:
        """As the log now has it. The one that `init` named is used until the log says otherwise."""
        archives, first = self._member.store.ledger.archives, self._site.cluster.archive
        if first is not None and first not in (archives.current, *archives.former):
            archives = msgspec.structs.replace(archives, former=[*archives.former, first])
        if archives != self._archive.archives:
            self._archive = Archive(archives, self._site.cluster.id, self._site.machine.name)
            self._checked_at, self._gathered_index = -math.inf, 0
        return self._archive

    def troubles(self) -> list[Trouble]:
        now = self._loop.time()
        if now < min(self._hung_at, self._failing_since + self._settings.trouble_s):
            return []
        cause = "it does not answer" if now >= self._hung_at else self._failure
        return [Trouble("archive_failing", f"{self._site.machine.name} cannot use the archive: {cause}")]

    async def run(self) -> NoReturn:
        while True:
            archive = self.archive
            try:
                await self._round(archive)
            except (Unavailable, DiskFull) as error:
                if str(error) != self._failure:
                    logger.warning("keeping segments on this disk for now: %s", error)
                self._failure, self._failing_since = str(error), min(self._failing_since, self._loop.time())
            else:
                self._failure, self._failing_since = "", math.inf
            rest_until = self._loop.time() + self._settings.archive_retry_s
            rest_s = min(_LOOK_S, self._settings.archive_retry_s)
            leads = self._member.leads
            while self._loop.time() < rest_until and archive is self.archive and leads == self._member.leads:
                await asyncio.sleep(rest_s)

    async def _round(self, archive: Archive) -> None:
        archives, member, first = archive.archives, self._member, self._site.cluster.archive
        if archives.position < 0 and first is not None:
            self._record(ArchiveChange("set", first, 0))
        elif archives.current is None:
            return
        elif not archives.created:
            if member.leads and member.census.whole:
                # Markers show that the first archive has been used before, so its place must be there.
                if archives.current != first or not member.store.shelf.archived:
                    await self._in_thread(archive.create)
                self._record(ArchiveChange("created", archives.current, archives.position))
        else:
            await self._move_segments(archive)
            if not archives.gathered and member.leads and member.census.whole:
                await self._gather(archive)

    async def _move_segments(self, archive: Archive) -> None:
        shelf, now = self._member.store.shelf, self._loop.time()
        # Before the former archives may go, the new one needs what other zones have already moved to those.
        is_gathering = self._member.leads and not archive.archives.gathered
        old = shelf.local[: -1 if is_gathering or self._member.store.short_of_room else -self._kept]
        idle_s = _IDLE_ROUNDS * self._settings.archive_retry_s
        if not old and not self._failure and now - self._checked_at < idle_s:
            return
        await self._in_thread(archive.check, [voter.name for voter in self._member.members.voters])
        self._checked_at, generation = now, self._member.members.generation
        for local in old:
            if archive is not self.archive:
                return
            try:
                shelf.add(await self._in_thread(archive.take, self._disk, local, generation))
            except Malformed as error:
                self._member.found_damage(local, str(error))
            else:
                await self._in_thread(self._disk.remove, local.name)
        # An archive that was emptied or swapped would otherwise be found out only by the next reader.
        if shelf.archived and (oldest := shelf.holding(shelf.archived[0][0])):
            await self._in_thread(archive.gather, oldest.object_name)

    async def _gather(self, archive: Archive) -> None:
        """Copies from the former archives for one round's time, so that new segments keep moving too."""
        until = self._loop.time() + self._settings.archive_retry_s
        for held in list(self._member.store.shelf.segments):
            if held.archived and held.first_index > self._gathered_index:
                await self._in_thread(archive.gather, held.object_name)
                if archive is not self.archive:
                    return
                self._gathered_index = held.first_index
                if self._loop.time() > until:
                    return
        self._record(ArchiveChange("gathered", archive.archives.current, archive.archives.position))

    def _record(self, change: ArchiveChange) -> None:
        if self._member.leads:
            self._propose(msgspec.msgpack.encode(change))

    async def _in_thread(self, work: Callable[..., T], *arguments: object) -> T:
        self._hung_at = self._loop.time() + _CALL_S
        try:
            return await self._loop.run_in_executor(self._thread, work, *arguments)
        finally:
            self._hung_at = math.inf
