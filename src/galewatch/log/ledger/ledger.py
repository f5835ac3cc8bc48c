"""The log's own replicated state: a fold over committed entries, and all that a snapshot holds.

It holds only what must be known while no gate runs. Readers keep their own checkpoints.
"""

import bisect
import contextlib
import struct
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import msgspec

from galewatch.cluster.config import Machine
from galewatch.errors import MAY_BE_FORGOTTEN
from galewatch.log import records
from galewatch.log.archive_setting import Archives, change_in
from galewatch.log.entries import BatchRefused, BatchStored, Entry, FrameBatch, Head, Kind, Latest, Retention
from galewatch.log.ledger import dormant, joined, retention, tokens
from galewatch.log.ledger.attestations import Attested
from galewatch.log.ledger.basis import latest_after
from galewatch.log.ledger.rounds import is_routine
from galewatch.log.ledger.tokens import Tokens
from galewatch.wire.frames import unpack

BATCHES_REMEMBERED = 64
_BARS_REMEMBERED = 8
"""For one number. A bar matters only for the seconds in which a gateway's older names are still taken."""
_TERMS_REMEMBERED = 1024
_SEQ = struct.Struct("<Q")
_BATCH = struct.Struct("<QIQ")
"""First position, count and digest."""
_DIGEST_MASK = (1 << 64) - 1
_LAST_COUNT = slice(-12, -8)
_NO_COUNT = bytes(4)
_KEPT_BYTES = (BATCHES_REMEMBERED - 1) * _BATCH.size
_PRODUCERS_A_BUCKET = 8
"""A full bucket of dormant producers takes about as many bytes as so many producers' histories."""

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
    forebears: list[int] = []
    """The latest generations before this one."""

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


# A producer's history is one bytes object: its last number, then its last batches, oldest first, then those
# that are barred from its next number. That is under 1,500 bytes, and nothing for the collector to walk.
#
# A batch with a count of 0 is a *bar*. A gateway appends one before it refuses a batch that another gateway
# may have taken. If a batch with that digest is stored, the bar gets its answer. If not, none ever will be
# under that number, which stays free for other content.


def bar(producer: str, seq: int, digest: int) -> FrameBatch:
    return FrameBatch(0, producer, seq, digest)


def _bars_start(history: bytes) -> int:
    start = len(history)
    while start > _SEQ.size and not _BATCH.unpack_from(history, start - _BATCH.size)[1]:
        start -= _BATCH.size
    return start


def plainly_follows(history: bytes, batch: FrameBatch) -> bool:
    """Whether the batch is the producer's next, and nothing is barred. `judge` would then say no more."""
    return history[_LAST_COUNT] != _NO_COUNT and batch.seq == _SEQ.unpack_from(history)[0] + 1


def judge(
    history: bytes | None, batch: FrameBatch, forgets: bool = False
) -> BatchStored | BatchRefused | None:
    """The answer to a batch that must not be stored, or None if it is the producer's next."""
    history = history or _SEQ.pack(0)
    (last,), bars, own_digest = _SEQ.unpack_from(history), _bars_start(history), batch.digest & _DIGEST_MASK
    if batch.seq == last + 1:
        if any(digest == own_digest for _, _, digest in _BATCH.iter_unpack(history[bars:])):
            return BatchRefused(
                "stale", f"batch {batch.seq} of producer {batch.producer!r} was refused before"
            )
        return None
    offset = bars - (last - batch.seq + 1) * _BATCH.size
    if batch.seq > last or offset < _SEQ.size:
        return out_of_turn(batch.producer or "", batch.seq, last, forgets)
    first, count, digest = _BATCH.unpack_from(history, offset)
    # The same body makes more rows under a policy in which more signals read its metrics.
    if digest != own_digest or (not digest and batch.count not in (0, count)):
        return BatchRefused("conflict", f"batch {batch.seq} of producer {batch.producer!r} had other content")
    return BatchStored(first, count)


def out_of_turn(producer: str, seq: int, last: int, forgets: bool) -> BatchRefused:
    """For a number that is neither the producer's next, nor one whose answer is remembered.

    `forgets` says that the table of producers is full. Until it is, one that it lacks has stored nothing.
    """
    if not last:
        doubt = f": {MAY_BE_FORGOTTEN}" * forgets
        return BatchRefused(
            "gap", f"producer {producer!r} is not known, so its next batch is 1, not {seq}{doubt}"
        )
    if seq > last:
        return BatchRefused("gap", f"the next batch of producer {producer!r} is {last + 1}, not {seq}")
    return BatchRefused(
        "too_old", f"batch {seq} of producer {producer!r} is too old to check: its next is {last + 1}"
    )


def batches_in(history: bytes) -> Iterator[tuple[int, int, int]]:
    """Each one's number, first position and digest, oldest first."""
    batches = list(_BATCH.iter_unpack(history[_SEQ.size : _bars_start(history)]))
    for seq, (first, _, digest) in enumerate(batches, _SEQ.unpack_from(history)[0] - len(batches) + 1):
        yield seq, first, digest


def extend(history: bytes | None, batch: FrameBatch, first: int) -> bytes:
    own = _BATCH.pack(first, batch.count, batch.digest & _DIGEST_MASK)
    if history and batch.count and batch.seq > 1 and history[_LAST_COUNT] != _NO_COUNT:  # There are no bars.
        start = -_KEPT_BYTES if len(history) > _KEPT_BYTES else _SEQ.size
        return b"".join((_SEQ.pack(batch.seq), history[start:], own))
    history = history or _SEQ.pack(0)
    bars = _bars_start(history)
    stored = history[_SEQ.size : bars] if batch.seq > 1 else b""
    if not batch.count:
        return _SEQ.pack(batch.seq - 1) + stored + (history[bars:] + own)[-_BARS_REMEMBERED * _BATCH.size :]
    return _SEQ.pack(batch.seq) + (stored + own)[-BATCHES_REMEMBERED * _BATCH.size :]


def _bytes_max(producer: str) -> int:
    return len(producer.encode()) + _SEQ.size + BATCHES_REMEMBERED * _BATCH.size


def numbered_batches(entry: Entry) -> Iterator[tuple[str, FrameBatch, int]]:
    """The producer and first position of each batch that `entry` stores or bars under a number."""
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
    latest: Latest | None = None
    tokens: Tokens | None = None
    dormant_producers: dormant.Dormant = {}
    retention: Retention | None = None
    may_join: bool = False
    parts: int = 0
    """So many `_Part` records follow, with more of the producers. Any records after those are updates."""
    frames: list[Entry] = []
    """An update holds no producers. It has these entries of its segment instead, without their payloads."""


class _Part(msgspec.Struct, frozen=True):
    producers: list[tuple[str, bytes]] = []
    dormant_producers: dormant.Dormant = {}


_SNAPSHOT, _PART = msgspec.msgpack.Decoder(_Snapshot), msgspec.msgpack.Decoder(_Part)


class Ledger:
    def __init__(self, producers_max: int) -> None:
        self.last = ORIGIN
        self.members: Members | None = None
        self.stop_index = 0
        self.attested = Attested()
        self.archives = Archives()
        self.retention = Retention()
        self.latest = Latest()
        self.tokens: Tokens | None = None
        self.may_join = False
        """Whether leaders may append joined records. See `joined.py`."""
        self.producers: OrderedDict[str, bytes] = OrderedDict()
        """The one that has been silent the longest comes first, and is the first to become dormant."""
        self.producers_bytes_max = 0
        """What those will take of a snapshot, once each has a whole history."""
        self._dormant: dormant.Dormant = {}
        self._producers_max = producers_max
        self._term_starts: list[tuple[int, int]] = []

    @property
    def head(self) -> Head:
        return Head(self.last.index, self.last.last, self.stop_index, self.latest)

    @property
    def forgets(self) -> bool:
        return len(self.producers) >= self._producers_max

    def history_of(self, producer: str) -> bytes | None:
        """A dormant producer's has its last number, and no batches."""
        if (history := self.producers.get(producer)) is not None:
            return history
        last = dormant.last_number(self._dormant, producer)
        return _SEQ.pack(last) if last else None

    def apply(self, entry: Entry) -> None:
        if entry.term != self.last.term:
            self._term_starts.append((entry.first_index, entry.term))
            del self._term_starts[:-_TERMS_REMEMBERED]
        self.attested.apply(entry)
        if entry.kind is Kind.EVENTS:
            self._remember_batches(entry)
        else:
            self.latest = latest_after(self.latest, entry)
            if not is_routine(entry.kind, entry.payload):
                self._apply_rare(entry)
        self.last = entry

    def _count_receipts_of_0_9(self) -> None:
        """All are of release 0.9.0, or of an earlier one, for as long as the gates follow its rules."""
        if self.tokens and self.attested.confirmed > 0 and self.attested.rules < joined.FIRST_RULES:
            self.tokens.receipts_of_0_9 = len(self.tokens.receipts)

    def _apply_rare(self, entry: Entry) -> None:
        if entry.kind == Kind.MEMBERS:
            self.members = members_in(entry)
            if self.members.generation != self.latest.generation:
                self.retention = retention.in_new_generation(self.retention, entry)
            self.latest = msgspec.structs.replace(self.latest, generation=self.members.generation)
        elif entry.kind == Kind.STOP:
            self.stop_index = entry.index
        elif entry.kind == Kind.ARCHIVE:
            self.archives = self.archives.after(change_in(entry.payload))
        elif joined.allows_joining(entry):
            self.may_join = True
        self.tokens = tokens.after(self.tokens, entry)
        self._count_receipts_of_0_9()
        self.retention = retention.after(self.retention, self.attested, entry)
        if self.retention.horizon.index > self.attested.expired:
            self.attested.expire(self.retention.horizon.index)

    def _remember_batches(self, entry: Entry) -> None:
        producers = self.producers
        for producer, batch, first in numbered_batches(entry):
            producers[producer] = extend(history := producers.get(producer), batch, first)
            if history is not None:
                producers.move_to_end(producer)
                continue
            self.producers_bytes_max += _bytes_max(producer)
            if len(producers) > self._producers_max:
                oldest, history = producers.popitem(last=False)
                self.producers_bytes_max -= _bytes_max(oldest)
                if last := _SEQ.unpack_from(history)[0]:
                    dormant.keep(self._dormant, oldest, last)

    def includes(self, entry: Entry) -> bool:
        """Whether `entry` is known to be among the committed entries that this ledger sums up."""
        at = bisect.bisect_right(self._term_starts, entry.index, key=lambda start: start[0])
        return entry.index <= self.last.index and at > 0 and self._term_starts[at - 1][1] == entry.term

    def snapshot(self) -> bytes:
        """Returns the whole ledger as one record, which every release reads."""
        return self._record(list(self.producers.items()), self._dormant)

    def snapshot_in_parts(self, producers_in_part: int) -> list[Callable[[], bytes]]:
        """Returns functions that make a snapshot's records. They hold the ledger as it is now."""
        producers, buckets = list(self.producers.items()), list(self._dormant.items())
        buckets_in_part = max(1, producers_in_part // _PRODUCERS_A_BUCKET)
        parts = [
            _Part(producers[start : start + producers_in_part])
            for start in range(producers_in_part, len(producers), producers_in_part)
        ]
        parts += [
            _Part([], dict(buckets[start : start + buckets_in_part]))
            for start in range(0, len(buckets), buckets_in_part)
        ]
        first = self._record(producers[:producers_in_part], {}, parts=len(parts))
        return [lambda: first, *(partial(records.encode, part) for part in parts)]

    def update(self, entries: Sequence[Entry]) -> bytes:
        """Returns the record that takes a snapshot from before these entries, the last applied, to now."""
        frames = [msgspec.structs.replace(entry, payload=b"") for entry in entries if entry.batches]
        return self._record([], {}, frames=frames)

    def _record(
        self,
        producers: list[tuple[str, bytes]],
        dormant_producers: dormant.Dormant,
        parts: int = 0,
        frames: Sequence[Entry] = (),
    ) -> bytes:
        return records.encode(
            _Snapshot(
                msgspec.structs.replace(self.last, batches=[], skipped=[], payload=b""),
                self.members,
                self._term_starts,
                producers,
                self.stop_index,
                self.attested,
                self.archives,
                self.latest,
                self.tokens,
                dormant_producers,
                self.retention,
                self.may_join,
                parts,
                list(frames),
            )
        )

    @classmethod
    def restore(cls, data: bytes, producers_max: int) -> "Ledger":
        return cls.read(data, producers_max)[0]

    @classmethod
    def read(cls, data: bytes, producers_max: int) -> tuple["Ledger", int, int]:
        """Returns the ledger, where its last update starts or its first one would, and where that ends.

        An update that a crash has torn is left out. Its segment is then still open.
        """
        snapshot, end = records.decode(_SNAPSHOT, data)
        ledger = cls(producers_max)
        ledger.producers = OrderedDict(snapshot.producers)
        ledger._dormant = snapshot.dormant_producers
        for _ in range(snapshot.parts):
            part, end = records.decode(_PART, data, end)
            ledger.producers.update(part.producers)
            ledger._dormant |= part.dormant_producers
        ledger.producers_bytes_max, update_at = sum(map(_bytes_max, ledger.producers)), end
        with contextlib.suppress(records.Torn):
            while end < len(data):
                (snapshot, end), update_at = records.decode(_SNAPSHOT, data, end), end
                for frame in snapshot.frames:
                    ledger._remember_batches(frame)
        ledger._take_all_but_producers(snapshot)
        return ledger, update_at, end

    def _take_all_but_producers(self, snapshot: _Snapshot) -> None:
        self.last = snapshot.last
        self.members = snapshot.members
        self.stop_index = snapshot.stop_index
        self.archives = snapshot.archives
        index, generation = snapshot.last.index, snapshot.members.generation if snapshot.members else 0
        self.latest = snapshot.latest or Latest(index, index, index, generation)
        # Up to 0.7.0, a snapshot said neither where a setting changed nor where its generation began.
        self.retention = snapshot.retention or Retention(
            changed_at=snapshot.last.last, own_from=index if generation else 0
        )
        self.tokens, self.may_join = snapshot.tokens, snapshot.may_join
        if self.tokens:
            self.tokens.mind_gap(snapshot.last.time)
        self.attested = snapshot.attested
        self.attested.index = snapshot.last.index
        self._term_starts = snapshot.term_starts
        self._count_receipts_of_0_9()
