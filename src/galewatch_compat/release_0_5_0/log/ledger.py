"""The log's own replicated state: a fold over committed entries, and all that a snapshot holds.

What the entries mean is no concern of the log. Readers keep their own checkpoints, and read entries again.
"""

import bisect
import struct
from collections import OrderedDict
from collections.abc import Iterator

import msgspec

from galewatch_compat.release_0_5_0.cluster.config import Machine
from galewatch_compat.release_0_5_0.log import records
from galewatch_compat.release_0_5_0.log.archive_setting import Archives, change_in
from galewatch_compat.release_0_5_0.log.attestations import Attested
from galewatch_compat.release_0_5_0.log.entries import Batch, Entry, Head, Kind, Refused, Stored
from galewatch_compat.release_0_5_0.wire.frames import unpack

BATCHES_REMEMBERED = 64
_TERMS_REMEMBERED = 1024
_SEQ = struct.Struct("<Q")
_BATCH = struct.Struct("<QIQ")
"""First position, count and digest."""
_DIGEST_MASK = (1 << 64) - 1

ORIGIN = Entry(0, 0, 1, 0, 0.0, 0.0, Kind.TICK, [], [], b"")
"""Stands before the first entry."""


class Members(msgspec.Struct, frozen=True):
    """The payload of a MEMBERS entry. It is in force from when it is appended, committed or not."""

    voters: list[Machine]
    joining: Machine | None = None
    """A learner: it is sent the log, but has no vote yet."""
    leaving: str | None = None
    """The voter to remove once the learner has become one."""
    generation: int = 0

    @property
    def machines(self) -> list[Machine]:
        return [*self.voters, self.joining] if self.joining else self.voters

    @property
    def majority(self) -> int:
        return len(self.voters) // 2 + 1

    def votes(self, name: str) -> bool:
        return any(voter.name == name for voter in self.voters)


_MEMBERS = msgspec.msgpack.Decoder(Members)


def members_in(entry: Entry) -> Members:
    return unpack(_MEMBERS, entry.payload)


# A producer's history is one bytes object: its last number, then its last batches, oldest first. That is at
# most 1,288 bytes, and nothing for the garbage collector to walk.


def judge(history: bytes | None, batch: Batch) -> Stored | Refused | None:
    """The answer to a batch that must not be stored, or None if it is the producer's next."""
    last = _SEQ.unpack_from(history)[0] if history else 0
    if batch.seq == last + 1:
        return None
    if history is None:
        return Refused(
            "gap", f"producer {batch.producer!r} is not known, so its next batch is 1, not {batch.seq}"
        )
    if batch.seq > last:
        return Refused("gap", f"the next batch of producer {batch.producer!r} is {last + 1}, not {batch.seq}")
    offset = len(history) - (last - batch.seq + 1) * _BATCH.size
    if offset < _SEQ.size:
        message = (
            f"batch {batch.seq} of producer {batch.producer!r} is too old to check: its next is {last + 1}"
        )
        return Refused("too_old", message)
    first, count, digest = _BATCH.unpack_from(history, offset)
    if (count, digest) != (batch.count, batch.digest & _DIGEST_MASK):
        return Refused("conflict", f"batch {batch.seq} of producer {batch.producer!r} had other content")
    return Stored(first, count)


def extend(history: bytes | None, batch: Batch, first: int) -> bytes:
    kept = (
        history[_SEQ.size :][-(BATCHES_REMEMBERED - 1) * _BATCH.size :] if history and batch.seq > 1 else b""
    )
    return _SEQ.pack(batch.seq) + kept + _BATCH.pack(first, batch.count, batch.digest & _DIGEST_MASK)


def numbered_batches(entry: Entry) -> Iterator[tuple[str, Batch, int]]:
    """The producer and first position of each batch that `entry` stores under a number."""
    skipped = set(entry.skipped)
    first = entry.first
    for number, batch in enumerate(entry.batches):
        if number not in skipped:
            if batch.producer is not None:
                yield batch.producer, batch, first
            first += batch.count


class _Snapshot(msgspec.Struct, frozen=True):
    last: Entry
    members: Members | None
    term_starts: list[tuple[int, int]]
    producers: list[tuple[str, bytes]]
    stop_index: int = 0
    attested: Attested = msgspec.field(default_factory=Attested)
    archives: Archives = Archives()


_SNAPSHOT = msgspec.msgpack.Decoder(_Snapshot)


class Ledger:
    def __init__(self, producers_max: int) -> None:
        self.last = ORIGIN
        self.members: Members | None = None
        self.stop_index = 0
        self.attested = Attested()
        self.archives = Archives()
        self.producers: OrderedDict[str, bytes] = OrderedDict()
        """The one that has been silent the longest comes first, and is the first to be forgotten."""
        self._producers_max = producers_max
        self._term_starts: list[tuple[int, int]] = []

    @property
    def head(self) -> Head:
        return Head(self.last.index, self.last.last, self.stop_index)

    def apply(self, entry: Entry) -> None:
        if entry.term != self.last.term:
            self._term_starts.append((entry.index, entry.term))
            del self._term_starts[:-_TERMS_REMEMBERED]
        if entry.kind == Kind.MEMBERS:
            self.members = members_in(entry)
        elif entry.kind == Kind.STOP:
            self.stop_index = entry.index
        elif entry.kind == Kind.ARCHIVE:
            self.archives = self.archives.after(change_in(entry.payload))
        for producer, batch, first in numbered_batches(entry):
            self.producers[producer] = extend(self.producers.pop(producer, None), batch, first)
            if len(self.producers) > self._producers_max:
                self.producers.popitem(last=False)
        self.attested.apply(entry)
        self.last = entry

    def includes(self, entry: Entry) -> bool:
        """Whether `entry` is known to be among the committed entries that this ledger sums up."""
        at = bisect.bisect_right(self._term_starts, entry.index, key=lambda start: start[0])
        return entry.index <= self.last.index and at > 0 and self._term_starts[at - 1][1] == entry.term

    def snapshot(self) -> bytes:
        last = msgspec.structs.replace(self.last, batches=[], skipped=[], payload=b"")
        producers = list(self.producers.items())
        return records.encode(
            _Snapshot(
                last,
                self.members,
                self._term_starts,
                producers,
                self.stop_index,
                self.attested,
                self.archives,
            )
        )

    @classmethod
    def restore(cls, data: bytes, producers_max: int) -> "Ledger":
        snapshot, _ = records.decode(_SNAPSHOT, data)
        ledger = cls(producers_max)
        ledger.last = snapshot.last
        ledger.members = snapshot.members
        ledger.stop_index = snapshot.stop_index
        ledger.archives = snapshot.archives
        ledger.attested = snapshot.attested
        ledger.attested.index = snapshot.last.index
        ledger.producers = OrderedDict(snapshot.producers)
        ledger._term_starts = snapshot.term_starts
        return ledger
