"""The server's tasks that move old segments to the archive, delete expired ones, and fill a new archive.

Invariants:
- `created` is logged only once a majority of the members has been seen to share the archive.
- `gathered` is logged only once every segment that was sealed before the change of archive has been read back
  from the new one, and is still there. A marker for a later segment can only point to the new one. The only
  exceptions are segments that have expired, and those that an earlier generation deleted and no archive has.
- A segment that a backup brought back leaves this disk only once the log says that this generation uses the
  archive. No move then ends without an answer from there.
- A segment stays on this disk while a gate may need it to start, unless the disk is short of room.
- No segment leaves this disk for what may be a mount point without its mount, however full the disk is.
- An expired segment's marker goes only after its archived copy, so a deletion is finished after any crash.
- What an earlier generation archived is never deleted: this cluster may be a copy of one that still needs it.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar

import msgspec

from galewatch.cluster.config import LocalMachine
from galewatch.errors import InvalidInput, Malformed, Unavailable
from galewatch.log import ranges
from galewatch.log.archive.archive import Archive, check_address
from galewatch.log.archive.sightings import ARCHIVE, LOOK_EVERY_S, RewindDetector, Sighting, unpack
from galewatch.log.archive_setting import ArchiveChange, Archives
from galewatch.log.client import LogClient
from galewatch.log.raft.member import Member
from galewatch.log.ranges import Ranges
from galewatch.log.segment import Segment
from galewatch.log.settings import LogSettings
from galewatch.log.storage.disk import Disk, DiskFull
from galewatch.log.storage.expired import expired_among
from galewatch.trouble import Trouble

logger = logging.getLogger(__name__)

T = TypeVar("T")

_LOOK_S = 0.1
_ROUNDS_PER_CHECK = 30
"""With nothing to move, a round only looks for one object, and the full check is this many rounds apart."""
MEANT_FOR_ROOT = "on-root"
"""A person puts a file of this name into an archive that is meant to be on the root's file system."""


class _Duty:
    """Work that is done in rounds, on a thread of its own, and how it has been faring."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._thread = ThreadPoolExecutor(1, "archive")
        self._worked_at = self._loop.time()
        self.failure = ""
        self.failing_since = math.inf

    async def call(self, work: Callable[..., T], *arguments: object) -> T:
        result = await self._loop.run_in_executor(self._thread, work, *arguments)
        self._worked_at = self._loop.time()
        return result

    def failed(self, cause: str) -> None:
        if cause != self.failure:
            logger.warning("the archive cannot be used for now: %s", cause)
        self.failure, self.failing_since = cause, min(self.failing_since, self._worked_at)

    def succeeded(self) -> None:
        self.failure, self.failing_since, self._worked_at = "", math.inf, self._loop.time()


def _founding_address(local_machine: LocalMachine) -> str | None:
    """One that a setting could not have is left unused, since it may hold a key."""
    try:
        if local_machine.cluster.archive is not None:
            check_address(local_machine.cluster.archive)
    except InvalidInput as error:
        logger.warning("cluster.json's archive is ignored: %s", error)
        return None
    return local_machine.cluster.archive


class Archiver:
    def __init__(
        self,
        local_machine: LocalMachine,
        member: Member,
        disk: Disk,
        settings: LogSettings,
        propose: Callable[[bytes], None],
        root_device: int | None = None,
    ) -> None:
        """`propose` appends an `ARCHIVE` entry, if it can.

        `root_device` is the number of the root's file system, unless the data folder is on that one too.
        """
        self._root_device = root_device
        self._local_machine = local_machine
        self._first = _founding_address(local_machine)
        self._member = member
        self._disk = disk
        self._settings = settings
        self._propose = propose
        self._loop = asyncio.get_running_loop()
        self._moving, self._gathering, self._looking_out = _Duty(), _Duty(), _Duty()
        self._deleting = _Duty()
        self._archive = Archive.of(local_machine, Archives())
        # Each zone keeps one segment more than the last, so one member uploads and the others only check.
        self._kept = settings.segments_kept + local_machine.machine.zone
        self._checked_at = -math.inf
        self._ungathered: Ranges | None = None
        """The entries that this member has yet to read back from a new archive, once it has begun to."""
        self._gathering_index = 0
        """The first of the segment that is being copied to it now."""

    @property
    def archive(self) -> Archive:
        """As the log now has it. The one that `init` named is used until the log says otherwise."""
        archives, first = self._member.store.ledger.archives, self._first
        archives = msgspec.structs.replace(archives, gathered_index=0)  # Progress makes it no other archive.
        if first is not None and first not in (archives.current, *archives.former):
            former, drained = [*archives.former, first], [*archives.drained, first]
            archives = msgspec.structs.replace(archives, former=former, drained=drained)
        if archives != self._archive.archives:
            self._archive = Archive.of(self._local_machine, archives)
            self._checked_at, self._ungathered = -math.inf, None
        return self._archive

    def troubles(self) -> list[Trouble]:
        for duty in (self._moving, self._gathering, self._looking_out, self._deleting):
            if self._loop.time() >= duty.failing_since + self._settings.trouble_s:
                summary = f"{self._local_machine.machine.name} cannot use the archive: {duty.failure}"
                return [Trouble("archive_failing", summary)]
        return []

    async def run(self) -> None:
        """Apart, so that a former archive that is slow or dead keeps no segment from the present one."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_doing(self._moving, self._move))
            tasks.create_task(self._keep_doing(self._gathering, self._gather))
            tasks.create_task(self._keep_doing(self._deleting, self._delete_expired))

    def forebears_with(self, sealed: Segment) -> list[int]:
        """The earlier generations that had this segment too, and so may have deleted it from the archive."""
        is_inherited = sealed.last_index < self._member.store.ledger.retention.own_from
        return self._member.members.forebears if is_inherited else []

    def was_deleted(self, archive: Archive, held: Segment) -> bool:
        """Whether an earlier generation has deleted it for good. It blocks."""
        return archive.was_deleted(held, self.forebears_with(held), self._voters)

    @property
    def _voters(self) -> list[str]:
        return [voter.name for voter in self._member.members.voters]

    async def sighting(self, is_first: bool = False) -> Sighting | None:
        """The archive's newest or first, if it can be read now."""
        read = self.archive.first_sighting if is_first else self.archive.sighting
        if self.archive.archives.created:
            with contextlib.suppress(Unavailable):
                return unpack(await _Duty().call(read, self._member.members.generation))
        return None

    async def keep_looking_out(self) -> NoReturn:
        """See `sightings.py`."""
        duty = self._looking_out
        while True:
            if self._member.leads and self.archive.archives.created:
                try:
                    with contextlib.closing(LogClient(self._local_machine)) as log:
                        await self._look_out(duty, self.archive, log)
                except Unavailable as error:
                    duty.failed(f"its sighting of the log cannot be read: {error}")
            else:
                duty.succeeded()
            await asyncio.sleep(LOOK_EVERY_S)

    async def _look_out(self, duty: _Duty, archive: Archive, log: LogClient) -> None:
        """Each leader checks the log against the archive's sighting before it writes another."""
        member, generation = self._member, self._member.members.generation
        kept = unpack(await duty.call(archive.sighting, generation))
        duty.succeeded()

        async def keep(sighting: bytes) -> None:
            if lookout.generation != generation:
                return
            if not duty.failure:
                duty.succeeded()  # The minute since the last one was no time of failure.
            try:
                await duty.call(archive.keep_sighting, generation, sighting)
            except Unavailable as error:
                duty.failed(f"it takes no sighting, so snapshots that are put back may go unnoticed: {error}")
                raise
            duty.succeeded()

        lookout: RewindDetector = RewindDetector(log, self._local_machine.cluster.id, ARCHIVE, kept, keep)
        while member.leads and archive is self.archive and member.members.generation == generation:
            await lookout.look()

    async def _keep_doing(self, duty: _Duty, do_round: Callable[[Archive], Awaitable[None]]) -> NoReturn:
        while True:
            archive, leads = self.archive, self._member.leads
            try:
                await do_round(archive)
            except (Unavailable, DiskFull) as error:
                duty.failed(str(error))
            else:
                duty.succeeded()
            rest_until = self._loop.time() + self._settings.archive_retry_s
            while self._loop.time() < rest_until and archive is self.archive and leads == self._member.leads:
                await asyncio.sleep(min(_LOOK_S, self._settings.archive_retry_s))

    async def _move(self, archive: Archive) -> None:
        archives, member, first = archive.archives, self._member, self._first
        if archives.position < 0 and first is not None:
            self._record(ArchiveChange("set", first, 0))
        elif archives.created:
            await self._move_segments(archive)
        elif archives.current is not None and member.is_current and member.census.whole:
            # Markers show that the first archive has been used before, so its place must be there.
            if archives.current != first or archives.former or not member.store.sealed_segments.archived:
                await self._moving.call(archive.create)
            await self._check(archive)
            self._record(ArchiveChange("created", archives.current, archives.position))

    async def _check(self, archive: Archive) -> None:
        await self._moving.call(archive.check, self._voters)
        self._checked_at = self._loop.time()

    async def _move_segments(self, archive: Archive) -> None:
        sealed_segments, duty = self._member.store.sealed_segments, self._moving
        old = self._old_segments()
        is_due = self._loop.time() - self._checked_at >= _ROUNDS_PER_CHECK * self._settings.archive_retry_s
        archives, generation = archive.archives, self._member.members.generation
        is_use_logged = archives.used_by.get(archives.current or "", 0) == generation
        if old or duty.failure or is_due or not is_use_logged:
            await self._check(archive)
        if not is_use_logged:
            self._record(ArchiveChange("created", archives.current, archives.position, 0, generation))
        if old:
            await self._refuse_bare_mount_point(duty, archive)
        deleted = await self._maybe_deleted(duty, archive)
        for local in old:
            if archive is not self.archive:
                return
            try:
                marker = await duty.call(archive.take, self._disk, local)
            except Malformed as error:
                self._member.found_damage(local, str(error))
                continue
            may_have_moved = archive is not self.archive or not self._member.ready
            if (may_have_moved or not is_use_logged) and ranges.contains(deleted, local.first_index):
                continue  # A move may have looked for it before it arrived, or may not insist on looking.
            sealed_segments.add(marker)
            await duty.call(self._remove, local)
        # An archive that was emptied or swapped would otherwise be found out only by the next reader.
        expected = ranges.difference(sealed_segments.archived, deleted)
        oldest = sealed_segments.holding(expected[0][0]) if expected and archive.archives.gathered else None
        if oldest is None:
            await duty.call(archive.look_for_sign)
        elif not await duty.call(archive.holds, oldest.object_name):
            deleted_index = await duty.call(archive.deleted_by, [self._member.members.generation])
            # A member that is cut off has not heard what the others have deleted.
            if oldest.last_index > deleted_index:
                await duty.call(archive.gather, self._disk, oldest)

    async def _maybe_deleted(self, duty: _Duty, archive: Archive) -> Ranges:
        """The entries that have expired, here or in a generation that went on after our backup was taken.

        The backup may hold some of the latter, and then they are kept like any others.
        """
        store = self._member.store
        forebears = (
            self.forebears_with(store.sealed_segments.segments[0]) if store.sealed_segments.segments else []
        )
        by_forebears = await duty.call(archive.deleted_by, forebears) if forebears else 0
        own_from = store.ledger.retention.own_from
        first_own = store.sealed_segments.holding(
            own_from
        )  # It begins with inherited entries, and yet is ours alone.
        inherited = (
            first_own.first_index - 1 if first_own else min(own_from - 1, store.sealed_segments.last_index)
        )
        return ranges.span(1, max(store.expired.index, min(by_forebears, inherited)))

    async def _delete_expired(self, archive: Archive) -> None:
        member, duty = self._member, self._deleting
        # Until it is current, its ledger may name an earlier archive or generation.
        if not (through := member.store.sealed_segments.expired) or not member.is_current:
            return
        own_from, generation = member.store.ledger.retention.own_from, member.members.generation
        markers = [one for one in expired_among(await duty.call(self._disk.names), through) if one.archived]
        try:
            if markers and markers[-1].last_index >= own_from:
                await duty.call(archive.announce_deletion, generation, through)
            for marker in markers:
                if archive is not self.archive:
                    return
                if marker.first_index == self._gathering_index:
                    continue  # The move would put it back.
                if marker.last_index >= own_from:
                    await duty.call(archive.delete, marker)
                await duty.call(self._remove, marker)
        except Unavailable as error:
            raise Unavailable(f"expired segments cannot be deleted from it: {error}") from None

    def _remove(self, held: Segment) -> None:
        with contextlib.suppress(FileNotFoundError):  # It has just expired.
            self._disk.remove(held.name)

    async def _refuse_bare_mount_point(self, duty: _Duty, archive: Archive) -> None:
        """Members on one host cannot tell a bare mount point from a folder that is meant as the archive.

        It then lies on the root's file system, which a container or a reinstall throws away while the data's
        volume lives on. An archive on the data's own file system lasts as long as the data.
        """
        if self._root_device is None or await duty.call(archive.device) != self._root_device:
            return
        if not await duty.call(archive.holds, MEANT_FOR_ROOT):
            folder = f"{archive.archives.current}/{self._local_machine.cluster.id}"
            raise Unavailable(
                f"{folder} is on the root file system and the data is not, so segments stay with the data. "
                f"Is it mounted? If the root will last, and is meant, run `touch {folder}/{MEANT_FOR_ROOT}`"
            )

    def _old_segments(self) -> list[Segment]:
        store = self._member.store
        if store.short_of_room:
            return store.sealed_segments.local[:-1]
        old, attested = store.sealed_segments.local[: -self._kept], store.ledger.attested
        if not attested.confirmed:
            return old  # No gate has ever read this log.
        # A gate starts from the newest seal, or from the one before if it cannot get that.
        needed_after = min((seal.index for seal in attested.seals[-2:]), default=0)
        return [one for one in old if one.last_index <= needed_after]

    async def _gather(self, archive: Archive) -> None:
        """Goes on past a segment that cannot be had, and logs how far it has got for the next leader."""
        archives, member, store = archive.archives, self._member, self._member.store
        if archives.gathered or not archives.created or not member.leads:
            return
        if self._ungathered is None:
            self._ungathered = ranges.span(1, store.sealed_index)
        passed = ranges.span(1, max(store.ledger.archives.gathered_index, store.expired.index))
        left = self._ungathered = ranges.difference(
            self._ungathered, ranges.union(passed, member.census.lost)
        )
        await self._gathering.call(archive.check, self._voters)
        await self._refuse_bare_mount_point(self._gathering, archive)
        generation = member.members.generation
        await self._gathering.call(archive.copy_deletion_notes, [*member.members.forebears, generation])
        failures, told_at = [], self._loop.time()
        for index in [
            one.first_index
            for one in store.sealed_segments.segments
            if ranges.contains(left, one.first_index)
        ]:
            try:
                done = await self._gather_segment(archive, index)
            except Unavailable as error:
                failures.append(str(error))
                self._gathering.failed(failures[0])
                done = []
            if archive is not self.archive or not member.leads:
                return
            left = self._ungathered = ranges.difference(left, done)
            if left and left[0][0] > index and self._loop.time() - told_at >= self._settings.archive_retry_s:
                told_at = self._loop.time()
                self._record(ArchiveChange("created", archives.current, archives.position, left[0][0] - 1))
        if failures:
            raise Unavailable(f"{len(failures)} segments cannot be copied to it. The first: {failures[0]}")
        if not left and await self._is_all_in(archive):
            if deleted := await self._maybe_deleted(self._gathering, archive):
                await self._gathering.call(archive.note_left_behind, generation, deleted[-1][1])
            self._record(ArchiveChange("gathered", archives.current, archives.position))

    async def _is_all_in(self, archive: Archive) -> bool:
        """Looks for every kept segment, and copies any that is missing.

        The logged progress is no proof. It may be days old, or have come with a backup.
        """
        store = self._member.store
        for held in list(store.sealed_segments.segments):
            is_there = held.archived and await self._gathering.call(archive.holds, held.object_name)
            is_settled = is_there or await self._gather_segment(archive, held.first_index)
            if archive is not self.archive or not (is_settled or held.last_index <= store.expired.index):
                return False
        return self._member.census.whole

    async def _gather_segment(self, archive: Archive, index: int) -> Ranges:
        """Returns its entries, or none if this member's copy has just gone. A peer then supplies another."""
        store = self._member.store
        if index > store.expired.index and (held := store.sealed_segments.holding(index)):
            self._gathering_index = index
            try:
                if not await self._gathering.call(self.was_deleted, archive, held):
                    await self._gathering.call(archive.gather, self._disk, held)
            except Malformed as error:
                self._member.found_damage(held, str(error))
            else:
                return held.indexes
            finally:
                self._gathering_index = 0
        return []

    def _record(self, change: ArchiveChange) -> None:
        if self._member.leads:
            self._propose(msgspec.msgpack.encode(change))
