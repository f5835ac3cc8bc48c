"""The end of the log, in memory: the open segments and the last sealed one.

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
    def __init__(self, base: Entry, settings: LogSettings) -> None:
        self._settings = settings
        self._entries = [base]
        """The first only says what the others follow. It cannot be read."""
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
        if index < self.base_index:
            raise IndexError(f"entry {index} is before the tail, which follows {self.base_index}")
        return self._entries[index - self.base_index]

    def end_at(self, index: int) -> LogEnd:
        return LogEnd(self.at(index).term, index)

    def has(self, end: LogEnd) -> bool:
        return (
            self.base_index <= end.last_index <= self.last.index and self.at(end.last_index).term == end.term
        )

    def last_that_may_match(self, other: LogEnd) -> LogEnd:
        """Our last entry that a log which ends at `other` could share."""
        within_term = bisect.bisect_right(self._entries, other.term, key=lambda entry: entry.term) - 1
        return self.end_at(max(self.base_index, min(other.last_index, self.base_index + within_term)))

    def between(self, after: int, through: int) -> list[Entry]:
        return self._entries[after - self.base_index + 1 : through - self.base_index + 1]

    def weight_between(self, after: int, through: int) -> int:
        return self._weights[through - self.base_index] - self._weights[max(0, after - self.base_index)]

    def take(self, after: int, through: int, max_bytes: int) -> list[Entry]:
        """Like `between`, but stops at `max_bytes`, after at least one entry."""
        fitting = bisect.bisect_right(self._weights, self._weights[after - self.base_index] + max_bytes) - 1
        return self.between(after, min(through, max(after + 1, self.base_index + fitting)))

    def read(self, span: Span, through: int) -> list[Entry] | None:
        """The start of `span`, as far as index `through`, or None if it starts before the tail."""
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
        self._weights.append(self._weights[-1] + weight(entry))
        self.last = entry
        before = self.segment_starts[-1] - 1
        if (
            entry.index - before >= self._settings.segment_entries
            or self.weight_between(before, entry.index) >= self._settings.segment_bytes
            or (entry.kind == Kind.MARK and entry.payload == SEGMENT_END)
        ):
            self.segment_starts.append(entry.index + 1)

    def drop_after(self, index: int) -> None:
        self.last = self.at(index)
        del self._entries[index - self.base_index + 1 :]
        del self._weights[index - self.base_index + 1 :]
        self._changes = [change for change in self._changes if change[0] <= index]
        self.segment_starts = [start for start in self.segment_starts if start <= index + 1]

    def forget_before(self, segment_start: int) -> None:
        count = segment_start - 1 - self.base_index
        if count > 0:
            del self._entries[:count]
            del self._weights[:count]
            self.base_index += count
            self._changes = [change for change in self._changes if change[0] >= segment_start]
            self.segment_starts = [start for start in self.segment_starts if start >= segment_start]

    def _index_holding(self, position: int) -> int:
        return self.base_index + bisect.bisect_left(self._entries, position, key=lambda entry: entry.last)
