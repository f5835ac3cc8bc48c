"""A member's durable state. It changes at once in memory, and reaches the disk through jobs.

The driver runs one job at a time, away from the event loop, and reports back. Whatever changes meanwhile goes
into the next job, which is all that group commit is. Entries that arrive already committed may wait a
moment for more.

Invariants:
- A job writes the promises first, then the log's changes in the order they were made, then the witness.
  A crash between any two of its steps leaves a state that `survey` accepts.
- The promises bar earlier releases before the disk holds anything that those cannot read.
- Entries up to `durable_index` are on disk. Nothing above it is ever acknowledged.
- The witness never claims more than the disk holds, so it is lowered, durably, before entries are dropped.
- A segment is sealed only once its last entry has committed. So a majority holds all of it by then, and a
  member that skips it by installing a snapshot takes no needed copy away.
"""

from collections import deque
from dataclasses import dataclass, field
from functools import partial

import msgspec

from galewatch.log import records, segment
from galewatch.log.entries import Entry
from galewatch.log.ledger import joined
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.messages import LogEnd
from galewatch.log.segment import Segment
from galewatch.log.settings import LogSettings
from galewatch.log.storage.disk import Disk, replace_file
from galewatch.log.storage.expired import EXPIRED
from galewatch.log.storage.reserve import Reserve
from galewatch.log.storage.segments import SealedSegments
from galewatch.log.storage.snapshot_file import SnapshotFile
from galewatch.log.storage.survey import IDENTITY, PROMISES, Promises, Step, open_name, survey
from galewatch.log.storage.tail import Tail
from galewatch.log.storage.witness import Witness


@dataclass
class Job:
    """Disk work.

    If a step raises `DiskFull`, run the job again later. Any other error must end the process.
    """

    reserve: Reserve
    steps: deque[Step] = field(default_factory=deque)
    sealed: list[Segment] = field(default_factory=list)
    expired: int = 0
    size: int = 0
    promises: Promises | None = None
    last_index: int = 0
    started_at: float = 0.0
    writes: bool = False
    """Otherwise it only looks at the disk."""

    def step(self) -> None:
        self.reserve.cover(self.steps[0])
        self.steps.popleft()

    def run(self) -> None:
        while self.steps:
            self.step()


class Store:
    def __init__(self, disk: Disk, witness: Witness, cluster: str, settings: LogSettings) -> None:
        found = survey(disk, witness.found, cluster, settings)
        self.promises = found.promises
        self.ledger = found.ledger
        self.tail = found.tail
        self.snapshot = SnapshotFile(disk, found.snapshot, settings.producers_in_snapshot_part)
        self.sealed_segments = SealedSegments(found.sealed)
        self.durable_index = found.tail.base_index
        self.witness_record = witness.found
        self._witness_may_know_entries = witness.may_know_entries
        self.running: Job | None = None
        self.write_s = 0.0
        """How long the last job that wrote anything took."""
        self.reserve = Reserve(disk, settings)
        self.full = False
        """Even the reserve is spent, and a job waits for room."""
        self._disk = disk
        self._witness = witness
        self._settings = settings
        self._offsets = found.offsets
        self._damaged = set(found.damaged)
        self._saved_promises: Promises | None = None
        self._next = Job(self.reserve, deque(found.repairs))
        self._unwritten = bytearray()
        """Records for the end of the last open segment."""
        self._identity: str | None = None
        self._due_at = 0.0
        """When to write the records that could wait, and to look at the disk."""
        self.expired = found.expired
        self.sealed_segments.expire(found.expired.index)
        self._follow_horizon()

    @property
    def commit_index(self) -> int:
        return self.ledger.last.index

    @property
    def sealed_index(self) -> int:
        """Where the snapshot is, and the newest sealed segment ends."""
        return max(start for start in self.tail.segment_starts if start <= self.commit_index + 1) - 1

    @property
    def promises_saved(self) -> bool:
        return self._saved_promises is self.promises

    @property
    def repaired(self) -> bool:
        """Whether the first job, which tidies the folder, has finished."""
        return self._saved_promises is not None

    @property
    def holds_entries(self) -> bool:
        return bool(self.tail.last.index or self.sealed_segments.last_index or self._damaged)

    @property
    def may_have_held_entries(self) -> bool:
        return self.holds_entries or self._witness_may_know_entries

    @property
    def backlogged(self) -> bool:
        return self.unsynced_room <= 0

    @property
    def unsynced_room(self) -> int:
        return self._settings.unsynced_bytes_max - self._next.size

    @property
    def short_of_room(self) -> bool:
        return self.reserve.short

    def stalled(self, now: float) -> bool:
        return self.full or (
            self.running is not None and now - self.running.started_at > self._settings.disk_stall_s
        )

    def stuck(self, now: float) -> bool:
        """Stalled, and not merely as slow as it was before. One job can have thrice the syncs of another."""
        took_s = now - self.running.started_at if self.running else 0.0
        return self.full or took_s > max(self._settings.disk_stall_s, 4 * self.write_s)

    def slow(self, now: float) -> bool:
        took_s = now - self.running.started_at if self.running else 0.0
        return max(took_s, self.write_s) > self._settings.slow_write_s

    def promise(self, term: int, vote: str | None) -> None:
        if (term, vote) != (self.promises.term, self.promises.vote):
            self.promises = msgspec.structs.replace(self.promises, term=term, vote=vote)

    def suspect(self, doubt: str) -> None:
        self.promises = msgspec.structs.replace(self.promises, doubt=doubt)

    def trust(self) -> None:
        """Everything that this member may ever have acknowledged is on its disk again."""
        self.promises = msgspec.structs.replace(self.promises, doubt=None)
        self.witness_record, self._witness_may_know_entries = None, False
        self._next.steps += [partial(self._disk.remove, name) for name in sorted(self._damaged)]
        self._damaged.clear()

    def append(self, entry: Entry) -> None:
        start = self.tail.segment_starts[-1]
        self.tail.append(entry)
        if joined.allows_joining(entry):
            self.promises = self.promises.barring_earlier_releases()
        size = records.append(self._unwritten, entry)
        offsets = self._offsets.setdefault(start, [0])
        offsets.append(offsets[-1] + size)
        self._next.size += size
        if self.tail.segment_starts[-1] != start:
            self._queue_records()

    def drop_after(self, index: int) -> None:
        if index < self.commit_index:
            raise AssertionError(f"dropping entries after {index}, but {self.commit_index} has committed")
        self._retreat_to(index)
        self._remove_open_segments(after=index)
        self.tail.drop_after(index)
        start = self.tail.segment_starts[-1]
        if start in self._offsets:
            del self._offsets[start][len(self.tail.between(start - 1, index)) + 1 :]
            name, size = open_name(start), self._offsets[start][-1]
            self._next.steps += [partial(self._disk.truncate, name, size), partial(self._disk.sync, name)]

    def commit(self, index: int) -> list[Entry]:
        entries = self.tail.between(self.commit_index, index)
        for entry in entries:
            self.ledger.apply(entry)
            if entry.index + 1 in self.tail.segment_starts:
                self._seal(min(self._offsets), entry.index)
        self._follow_horizon()
        return entries

    def install(self, snapshot: bytes, ledger: Ledger) -> None:
        """Start again from a snapshot whose last entry this log lacks."""
        if ledger.may_join:
            self.promises = self.promises.barring_earlier_releases()
        self._retreat_to(self.commit_index)
        # Files past the snapshot would seem to follow it, so they go first. The others may hold acknowledged
        # entries, so they stay until the snapshot is safe.
        self._remove_open_segments(after=ledger.last.index)
        self._next.steps += self.snapshot.replace(snapshot)
        self._next.size += len(snapshot)
        self._remove_open_segments(after=0)
        self.ledger, self.tail = ledger, Tail(ledger.last, self._settings)
        self._follow_horizon()

    def take_job(self, now: float) -> Job | None:
        if self.running is not None:
            return None
        job, due = self._next, now >= self._due_at
        if not due and not job.steps and self.promises_saved and self._records_can_wait():
            return None
        self._queue_records()
        if not self.promises_saved:
            job.steps.appendleft(partial(replace_file, self._disk, PROMISES, records.encode(self.promises)))
        if not job.steps and not due:
            return None
        job.writes = bool(job.steps)
        if job.writes:
            self._queue_witness_record(self.tail.end)
        if due:
            self._due_at = now + self._settings.lazy_sync_s
            if self.promises.doubt is None:
                job.steps.append(partial(self._renew_identity, self.promises, self.tail.end))
        if due or not self.promises_saved or job.size >= self._settings.message_bytes:
            snapshot_bytes = max(self.snapshot.size, self.ledger.producers_bytes_max)
            job.steps.append(partial(self.reserve.top_up, snapshot_bytes))
        job.promises, job.last_index, job.started_at = self.promises, self.tail.last.index, now
        self.running, self._next = job, Job(self.reserve)
        return job

    def job_done(self, now: float) -> None:
        job, self.running, self.full = self.running, None, False
        if job is None or job.steps:
            raise AssertionError("no job has finished")
        self._saved_promises = job.promises
        if job.writes:
            self.write_s = now - job.started_at
        self.durable_index = job.last_index
        for sealed in job.sealed:
            self.sealed_segments.add(sealed)
            self.tail.forget_old_segments(before=sealed.first_index)
        if job.expired:
            self.sealed_segments.expire(job.expired)

    def _follow_horizon(self) -> None:
        if (horizon := self.ledger.retention.horizon).index > self.expired.index:
            self._queue_records()
            self._next.steps.append(partial(replace_file, self._disk, EXPIRED, records.encode(horizon)))
            self.expired, self._next.expired = horizon, horizon.index

    def _records_can_wait(self) -> bool:
        """Committed entries are on a majority of disks already. Only a disk in doubt needs them soon."""
        few = len(self._unwritten) < self._settings.window_bytes // 16
        committed = self.tail.last.index == self.commit_index
        return not self._unwritten or (few and committed and self.promises.doubt is None)

    def _queue_records(self) -> None:
        if not self._unwritten:
            return
        start, data = max(self._offsets), self._unwritten
        name, offset = open_name(start), self._offsets[start][-1] - len(data)
        self._unwritten = bytearray()
        self._next.steps += [partial(self._disk.write, name, offset, data), partial(self._disk.sync, name)]
        if offset == 0:
            self._next.steps.append(self._disk.sync_folder)

    def _retreat_to(self, index: int) -> None:
        self._queue_records()
        self._queue_witness_record(self.tail.end_at(index))
        self.durable_index = min(self.durable_index, index)
        if self.running is not None:
            self.running.last_index = min(self.running.last_index, index)

    def _remove_open_segments(self, after: int) -> None:
        for start in sorted(self._offsets, reverse=True):
            if start > after:
                del self._offsets[start]
                self._next.steps += [partial(self._disk.remove, open_name(start)), self._disk.sync_folder]

    def _seal(self, start: int, last_index: int) -> None:
        entries, offsets = self.tail.between(start - 1, last_index), self._offsets.pop(start)
        name, sealed, footer = open_name(start), Segment.of(entries), segment.footer(entries, offsets)
        self._next.sealed.append(sealed)
        self._next.steps += [
            partial(self._disk.write, name, offsets[-1], footer),
            partial(self._disk.sync, name),
            *self.snapshot.advance(self.ledger, entries),
            partial(self._disk.rename, name, sealed.name),
        ]

    def _queue_witness_record(self, end: LogEnd) -> None:
        """While the disk is in doubt, the witness keeps what it knew of the time before."""
        if self.promises.doubt is None:
            self._next.steps.append(partial(self._testify, self.promises, end))

    def _renew_identity(self, promises: Promises, end: LogEnd) -> None:
        """`chown` and `chmod` change an unbranded file's identity. The process that holds it knows better."""
        if self._identity is not None and (identity := self._disk.identity(IDENTITY)) != self._identity:
            self._witness.record(identity, promises.term, promises.vote is not None, end)
            self._identity = identity

    def _testify(self, promises: Promises, end: LogEnd) -> None:
        if self._identity is None:
            if IDENTITY not in self._disk.names():
                self._disk.write(IDENTITY, 0, records.encode(promises.lineage))
            self._disk.brand(IDENTITY)
            self._disk.sync(IDENTITY)
            self._disk.sync_folder()
            self._identity = self._disk.identity(IDENTITY)
        self._witness.record(self._identity, promises.term, promises.vote is not None, end)
