"""Keeps the ledger's snapshot current, at a cost for each sealed segment that follows the segment alone.

A whole snapshot holds every producer's history, which can be 85 MB. So a large one is written a few parts at
each seal, to a partial file. Until that file is complete and takes the old one's place, each seal adds an
*update* to the old one. A small snapshot is complete at once, and needs no updates.
"""

from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

from galewatch.log.entries import Entry
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.storage.disk import PARTIAL, Disk, put_in_place, replace_file
from galewatch.log.storage.survey import SNAPSHOT, Step

_BATCHES_A_PRODUCER = 4
"""A seal writes one more producer's history for so many of its batches. That bounds what a start replays."""


class SnapshotFile:
    """Each method changes the snapshot in memory at once, and returns the steps that change it on disk."""

    def __init__(self, disk: Disk, content: bytes, producers_in_part: int) -> None:
        self._disk, self._producers_in_part = disk, producers_in_part
        self._records = [content]
        self._next_records: list[bytes] = []
        """What the partial file holds."""
        self._parts_left = deque[Callable[[], bytes]]()
        self._next_updates: list[bytes] = []
        """The updates since the partial file's snapshot was taken."""

    @property
    def content(self) -> bytes:
        return b"".join(self._records)

    @property
    def size(self) -> int:
        return sum(map(len, self._records))

    def replace(self, content: bytes) -> list[Step]:
        self._records, self._next_records, self._next_updates = [content], [], []
        self._parts_left.clear()
        return [partial(replace_file, self._disk, SNAPSHOT, content)]

    def advance(self, ledger: Ledger, segment: Sequence[Entry]) -> list[Step]:
        """The ledger has just applied the last of this segment's entries."""
        if not (ledger.may_join and self.size):  # Release 0.9.0 reads only a snapshot's first record.
            return self.replace(ledger.snapshot())
        if self._parts_left:
            self._next_updates.append(ledger.update(segment))
        else:
            self._parts_left.extend(ledger.snapshot_in_parts(self._producers_in_part))
        batches = sum(len(entry.batches) for entry in segment)
        due = min(len(self._parts_left), 1 + batches // (_BATCHES_A_PRODUCER * self._producers_in_part))
        parts = [self._parts_left.popleft()() for _ in range(due)]
        if self._parts_left:
            update = self._next_updates[-1] if self._next_updates else ledger.update(segment)
            return [
                *self._append(SNAPSHOT, self._records, [update]),
                partial(self._disk.sync, SNAPSHOT),
                *self._append(SNAPSHOT + PARTIAL, self._next_records, parts),
                partial(
                    self._disk.sync, SNAPSHOT + PARTIAL
                ),  # Or the last sync would have all of it to write.
            ]
        steps = self._append(SNAPSHOT + PARTIAL, self._next_records, parts + self._next_updates)
        self._records, self._next_records, self._next_updates = self._next_records, [], []
        return [*steps, partial(put_in_place, self._disk, SNAPSHOT, self.size)]

    def _append(self, name: str, held: list[bytes], records: list[bytes]) -> list[Step]:
        steps: list[Step] = []
        offset = sum(map(len, held))
        for record in records:
            steps.append(partial(self._disk.write, name, offset, record))
            offset += len(record)
        held += records
        return steps
