"""What the log holds and answers. Payloads are opaque to it.

An *index* numbers Raft entries. A *position* numbers what clients see: each event and each control
record. One entry covers `count` consecutive positions, possibly none. An entry of joined records also covers
as many indexes, but no reader of the log is given one: see `ledger/joined.py`.
"""

import enum

import msgspec

from galewatch.log.archive_setting import Archives
from galewatch.trouble import Trouble

RESTRAINT_PLACES = 32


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
    RECORDS = 7
    """Several routine records, each at a position and an index of its own."""

    @property
    def takes_positions(self) -> bool:
        return self not in (Kind.MARK, Kind.ARCHIVE)


class FrameBatch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One request's events within a frame."""

    count: int
    producer: str | None = None
    seq: int = 0
    digest: int = 0
    """A 64-bit hash of the content, which tells a repeat from a reused number."""


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    index: int
    """Its last index, if it has several."""
    term: int
    first: int
    """Its first position, or the next free one if `count` is 0."""
    count: int
    time: float
    """Log time: never falls, and is Unix time while most clocks are right."""
    steady: float
    """Seconds known to have passed since the log began. It can only undercount."""
    kind: Kind
    batches: list[FrameBatch]
    skipped: list[int]
    """Which of `batches` hold no positions, as repeats or refusals. Readers drop their rows."""
    payload: bytes

    @property
    def first_index(self) -> int:
        return self.index - self.count + 1 if self.kind is Kind.RECORDS else self.index

    @property
    def last(self) -> int:
        return self.first + self.count - 1

    @property
    def holds_record(self) -> bool:
        return self.kind in (Kind.RECORD, Kind.STOP) and self.count > 0


class BatchStored(msgspec.Struct, frozen=True, array_like=True, tag=0, gc=False):
    first: int
    count: int


class BatchRefused(msgspec.Struct, frozen=True, array_like=True, tag=1):
    code: str
    message: str


class Appended(msgspec.Struct, frozen=True, array_like=True):
    """The answer to an append, given only once its entry has committed."""

    index: int
    verdicts: list[BatchStored | BatchRefused]
    """One for each batch. A record has exactly one, and an entry without a position has none.

    Records that were sent joined have one for all, and `index` is that of the last of them.
    """


class Latest(msgspec.Struct, frozen=True, array_like=True):
    """The index of the newest entry of each sort that a process must not miss, or else a later index."""

    edit: int = 0
    """Of the inventory or the policy."""
    policy: int = 0
    tokens: int = 0
    generation: int = 0
    """The log's, and no index. Indexes from another generation mean nothing."""
    restraints: tuple[int, ...] = (0,) * RESTRAINT_PLACES
    """See `restraints.py`."""


class Head(msgspec.Struct, frozen=True, array_like=True):
    index: int
    position: int
    stop_index: int = 0
    """Of the newest committed `Kind.STOP` entry."""
    latest: Latest = Latest()


class Horizon(msgspec.Struct, frozen=True, array_like=True, order=True):
    """The last entry that has expired. It ends a segment."""

    index: int = 0
    position: int = 0
    time: float = 0.0
    steady: float = 0.0


class Retention(msgspec.Struct, frozen=True):
    """See `ledger/retention.py`."""

    seconds: int | None = None
    changed_at: int = 0
    """The last position at which the setting may have changed."""
    horizon: Horizon = Horizon()
    own_from: int = 0
    """The index at which this generation began. Another copy of the cluster may share what came before."""
    grace_until: float = 0.0
    """In steady time."""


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
    retention: Retention = Retention()
    expired: Horizon = Horizon()
    """This member's. It is ahead of the ledger's after a restart or a recovery."""
    disk_days_left: float | None = None
    """None unless its free space is falling."""
    is_after_0_9: bool = False
    """No member runs release 0.9.0, or can go back to it."""
