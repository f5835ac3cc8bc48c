"""The end of the log, in memory: the open segments, the last sealed one, and any others of the last seconds.

Raft works on this alone, so it never waits for a read. A follower that needs something older gets a snapshot,
and copies the sealed segments in the background.
"""

import bisect
from collections.abc import Sized
from typing import Protocol

from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.ledger import Members, members_in
from galewatch.log.messages import LogEnd
from galewatch.log.segment import Span, check_follows
from galewatch.log.settings import LogSettings

SEGMENT_END = b"\x91\xabsegment_end"
"""The payload of a `Kind.MARK` entry with which the leader ends a segment early. Gates pass over it."""


class _Content(Protocol):
    """An entry, or a write that will become one."""

    @property
    def payload(self) -> bytes: ...

    @property
    def batches(self) -> Sized: ...


def weight(entry: _Content) -> int:
    """Roughly what an entry costs in memory. Segments end by this measure, so it is part of the format."""
    return len(entry.payload) + 256 + 128 * len(entry.batches)


class Tail:
    """As the end of a range, an index inside a joined entry stands for the end of the entry before."""

    def __init__(self, base: Entry, settings: LogSettings) -> None:
        self._settings = settings
        self._entries = [base]
        """The first only says what the others follow. It cannot be read."""
        self._indexes = [base.index]
        """The last index of each entry."""
        self._weights = [0]
        """Running totals."""
        self._changes: list[tuple[int, Members]] = []
        self.base_index = base.index
        self.last = base
        self.segment_starts = [base.index + 1]
        """The last is where the next entry's segment starts."""

    @property
    def end(self) -> LogEnd:
        return LogEnd(self.last.term, self.last.index)

    @property
    def latest_change(self) -> tuple[int, Members] | None:
        return self._changes[-1] if self._changes else None

    def at(self, index: int) -> Entry:
        """Returns the entry that covers this index."""
        self._require(index)
        return self._entries[bisect.bisect_left(self._indexes, index)]

    def end_at(self, index: int) -> LogEnd:
        """Returns the end of the last entry that does not go past this index."""
        self._require(index)
        entry = self._entries[self._slot(index)]
        return LogEnd(entry.term, entry.index)

    def has(self, end: LogEnd) -> bool:
        return self.base_index <= end.last_index <= self.last.index and self.end_at(end.last_index) == end

    def last_that_may_match(self, other: LogEnd) -> LogEnd:
        """Returns our last entry that a log which ends at `other` could share."""
        within_term = max(0, bisect.bisect_right(self._entries, other.term, key=lambda entry: entry.term) - 1)
        return self.end_at(max(self.base_index, min(other.last_index, self._indexes[within_term])))

    def between(self, after: int, through: int) -> list[Entry]:
        return self._entries[self._slot(after) + 1 : self._slot(through) + 1]

    def weight_between(self, after: int, through: int) -> int:
        if after == through:
            return 0
        return self._weights[self._slot(through)] - self._weights[self._slot(after)]

    def take(self, after: int, through: int, max_bytes: int) -> list[Entry]:
        """Works like `between`, but stops at `max_bytes`, after at least one entry."""
        start = self._slot(after)
        fitting = bisect.bisect_right(self._weights, self._weights[start] + max_bytes) - 1
        return self._entries[start + 1 : min(self._slot(through), max(start + 1, fitting)) + 1]

    def read(self, span: Span, through: int) -> list[Entry] | None:
        """Returns the start of `span`, as far as index `through`, or None if it starts before the tail."""
        if span.count is None:
            after = span.start - 1
        else:
            after = self._index_holding(span.start) - 1
            through = min(through, self._index_holding(span.start + span.count - 1))
        if after < self.base_index:
            return None
        return self.take(after, through, span.max_bytes) if after < through else []

    def append(self, entry: Entry) -> None:
        check_follows(self.last, entry)
        if entry.kind == Kind.MEMBERS:
            self._changes.append((entry.index, members_in(entry)))
        self._entries.append(entry)
        self._indexes.append(entry.index)
        self._weights.append(total := self._weights[-1] + weight(entry))
        self.last = entry
        before = self._slot(self.segment_starts[-1] - 1)
        if (
            len(self._entries) - 1 - before >= self._settings.segment_entries
            or total - self._weights[before] >= self._settings.segment_bytes
            or (entry.kind == Kind.MARK and entry.payload == SEGMENT_END)
        ):
            self.segment_starts.append(entry.index + 1)

    def drop_after(self, index: int) -> None:
        self.last = self.at(index)
        if self.last.index != index:
            raise AssertionError(f"index {index} is inside entry {self.last.index}, which cannot be cut")
        kept = self._slot(index) + 1
        del self._entries[kept:], self._indexes[kept:], self._weights[kept:]
        self._changes = [change for change in self._changes if change[0] <= index]
        self.segment_starts = [start for start in self.segment_starts if start <= index + 1]

    def forget_old_segments(self, before: int) -> None:
        """Forgets the segments before that index, except for the recent ones of a very busy log."""
        settings, last = self._settings, self.last

        def is_recent(start: int) -> bool:
            is_young = last.steady - self.at(start).steady < settings.tail_s
            return is_young and self.weight_between(start - 1, last.index) <= settings.tail_bytes_max

        self.forget_before(
            next((start for start in self.segment_starts if start < before and is_recent(start)), before)
        )

    def forget_before(self, segment_start: int) -> None:
        if count := self._slot(segment_start - 1):
            del self._entries[:count], self._indexes[:count], self._weights[:count]
            self.base_index = self._indexes[0]
            self._changes = [change for change in self._changes if change[0] >= segment_start]
            self.segment_starts = [start for start in self.segment_starts if start >= segment_start]

    def _slot(self, index: int) -> int:
        """Returns where the last entry that does not go past this index is kept, or else the base."""
        return bisect.bisect_right(self._indexes, index, 1) - 1

    def _require(self, index: int) -> None:
        if not self.base_index <= index <= self.last.index:
            raise IndexError(f"entry {index} is not in the tail, from {self.base_index} to {self.last.index}")

    def _index_holding(self, position: int) -> int:
        slot = bisect.bisect_left(self._entries, position, key=lambda entry: entry.last)
        return self._indexes[slot] if slot < len(self._indexes) else self.last.index + 1
