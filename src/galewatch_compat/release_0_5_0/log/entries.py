"""What the log holds and answers. Payloads are opaque to it.

An *index* numbers Raft entries. A *position* numbers what clients see: each event and each control
record. One entry covers `count` consecutive positions, possibly none.
"""

import enum

import msgspec

from galewatch_compat.release_0_5_0.log.archive_setting import Archives
from galewatch_compat.release_0_5_0.trouble import Trouble


class Kind(enum.IntEnum):
    EVENTS = 0
    """A frame of one or more batches of events."""
    RECORD = 1
    """One control record, at one position."""
    TICK = 2
    """The leader's own, at one position: it opens each term, and keeps log time moving."""
    MEMBERS = 3
    """A change of the log's membership, at one position."""
    STOP = 4
    """A control record that stops all actions. The log takes one even when its disks are full."""
    MARK = 5
    """A gate's note to the other gates. It takes no position."""
    ARCHIVE = 6
    """A change of the archive. It takes no position."""

    @property
    def takes_positions(self) -> bool:
        return self not in (Kind.MARK, Kind.ARCHIVE)


class Batch(msgspec.Struct, frozen=True, array_like=True):
    """One request's events within a frame."""

    count: int
    producer: str | None = None
    seq: int = 0
    digest: int = 0
    """A 64-bit hash of the content, which tells a repeat from a reused number."""


class Entry(msgspec.Struct, frozen=True, array_like=True):
    index: int
    term: int
    first: int
    """Its first position, or the next free one if `count` is 0."""
    count: int
    time: float
    """Log time: never falls, and is Unix time while most clocks are right."""
    steady: float
    """Seconds known to have passed since the log began. It can only undercount."""
    kind: Kind
    batches: list[Batch]
    skipped: list[int]
    """Which of `batches` hold no positions, as repeats or refusals. Readers drop their rows."""
    payload: bytes

    @property
    def last(self) -> int:
        return self.first + self.count - 1

    @property
    def holds_record(self) -> bool:
        return self.kind in (Kind.RECORD, Kind.STOP) and self.count > 0


class Stored(msgspec.Struct, frozen=True, array_like=True, tag=0):
    first: int
    count: int


class Refused(msgspec.Struct, frozen=True, array_like=True, tag=1):
    code: str
    message: str


class Appended(msgspec.Struct, frozen=True, array_like=True):
    """The answer to an append, given only once its entry has committed."""

    index: int
    verdicts: list[Stored | Refused]
    """One for each batch. A record has exactly one, and an entry without a position has none."""


class Head(msgspec.Struct, frozen=True, array_like=True):
    index: int
    position: int
    stop_index: int = 0
    """Of the newest committed `Kind.STOP` entry."""


class LogStatus(msgspec.Struct, frozen=True):
    """One member's own view, given without a quorum too."""

    ready: bool
    """It has a quorum, votes and answers."""
    leader: str | None
    term: int
    committed: Head
    waiting_for: str | None = None
    """None only if it also holds all that any member does, and its disk takes writes."""
    troubles: list[Trouble] = []
    fewest_copies: int | None = None
    """Of any committed entry that is not archived, among the members that are in touch."""
    free_bytes: int | None = None
    archives: Archives = Archives()
