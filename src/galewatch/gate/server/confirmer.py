"""Holds back one gate's output until the marks in the log confirm it. It does no IO.

The driver passes in each entry as it is read, and each output as it is folded. It appends what `mark`
returns, and shows nobody the gate's state at an index until `released` has reached that index.

Marks also carry each step's rows, for the next upgrade. The two gates that confirm a step usually mark it at
the same moment, so one member is *spared* from carrying it: the author of the last mark before that step.

Invariant: the rows of every confirmed step are in the log. Every gate finds the same spared member in the
log, or knows none and carries the rows. So of any two marks that match, one has them or has seen them logged.
"""

import contextlib
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable, Sequence
from operator import itemgetter

import msgspec

from galewatch.gate import records, state_diff
from galewatch.gate.output import StateStep
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.attestations import Attested, Digests, Mark, MarkWithRows, digest_at

DIGESTS_PER_MARK_MAX = 256
ROWS_PER_MARK_BYTES_MAX = 1 << 20
"""Before compression. One step's rows are never split."""
REPEATED_ROWS_BYTES_MAX = 96 << 10
"""After compression."""
UNMARKED_STEPS_MAX = 64
"""Steps that nobody awaits are marked once there are so many, so that no decision queues behind them."""
WANTS_TIMED_MAX = 256

_decode_mark = msgspec.msgpack.Decoder(Mark).decode


class StartOver(Exception):
    """This gate's state is of no more use. Load the newest seal again."""


class Diverged(StartOver):
    """Other members agree on something that this gate did not compute."""


class Confirmer:
    def __init__(self, member: str, attested: Attested, index: int, digest: str) -> None:
        """The gate stands at a seal, or before the first entry. `attested` may be from any later point."""
        self.attested, self.member, self.epoch = attested, member, attested.epoch
        self._index = self.confirmed = index
        """`confirmed` is the newest index at which this gate was found to agree with two members."""
        self._digests: Digests = [(index, digest)]
        self._rows: dict[int, tuple[bytes, str | None]] = {}
        """Each unconfirmed step's rows, and who is spared from them if that is known, by index."""
        self._read_index, self._markers = index, deque[tuple[int, str]]()
        """The index and author of each mark that has been read and not folded."""
        self._last_marker: str | None = None
        self._held: deque[int] = deque()
        """The indexes at which there is output that waits for confirmation."""
        self._asked = 0
        self._wants: deque[tuple[int, float]] = deque()
        self._unchecked: deque[tuple[int, str]] = deque()
        """Confirmations that the fold has yet to reach."""
        self._note_confirmation()

    @property
    def released(self) -> int:
        return self._held[0] - 1 if self._held else self._index

    @property
    def is_reserve(self) -> bool:
        """Two marks are enough. The two that matched last go first, and the rest only if those are late."""
        return bool(self.attested.confirmed_by) and self.member not in self.attested.confirmed_by

    @property
    def wanted(self) -> int:
        """The last index that this gate has folded and for which some member waits, or 0."""
        by_others = self.attested.wanted if self.attested.wanted <= self._index else 0
        wanted = max(by_others, self._asked, self._held[-1] if self._held else 0)
        return wanted if wanted > self.attested.confirmed else 0

    def oldest_want(self, now: float) -> tuple[int, float]:
        """The first unconfirmed index that was `wanted` at a call of this, and when. Call it at each pass."""
        wants = self._wants
        while wants and wants[0][0] <= self.attested.confirmed:
            wants.popleft()
        if self.wanted > (wants[-1][0] if wants else 0) and len(wants) < WANTS_TIMED_MAX:
            wants.append((self.wanted, now))
        return wants[0] if wants else (0, now)

    def read(self, entries: Iterable[Entry]) -> None:
        for entry in entries:
            if entry.index > self._read_index:
                self._read_index = entry.index
                if entry.kind is Kind.MARK:
                    with contextlib.suppress(msgspec.DecodeError):  # It is another sort of statement.
                        self._markers.append((entry.index, _decode_mark(entry.payload).member))
            if entry.index > self.attested.index:
                self.attested.apply(entry)
                self._note_confirmation()
        self._check()

    def learn(self, attested: Attested) -> None:
        """Takes the ledger's copy. Marks are at the head, which a gate with a backlog has yet to read."""
        if attested.index > self.attested.index:
            self.attested = attested
            self._note_confirmation()
            self._check()

    def folded(self, index: int, steps: Iterable[StateStep]) -> None:
        """No round was open at `index`. Nothing later is marked or released, although it may be folded."""
        self._index = index
        for step in steps:
            self._digests.append((step.index, step.digest))
            self._rows[step.index] = step.rows, self._marker_before(step.index)
            if step.is_awaited:
                self._held.append(step.index)
        self._marker_before(index)
        self._check()
        if len(self._rows) >= UNMARKED_STEPS_MAX and self._asked <= self.confirmed:
            self.ask_for(index)

    def _marker_before(self, index: int) -> str | None:
        """Returns the author of the last mark before an entry, if one was read. `index` never falls."""
        while self._markers and self._markers[0][0] < index:
            self._last_marker = self._markers.popleft()[1]
        return self._last_marker

    def hold(self) -> None:
        """Makes the present state wait for confirmation, whether or not the digest has changed."""
        if self._index > (self._held[-1] if self._held else self.confirmed):
            self._held.append(self._index)

    def ask_for(self, index: int) -> None:
        """Gets an entry that has been folded confirmed, for one answer's sake. It holds back no other."""
        self._asked = max(self._asked, index)

    def may_mark_beside(self, on_their_way: Sequence[MarkWithRows]) -> bool:
        """Whether a mark is wanted, given this gate's own that it has yet to read.

        A mark is read before its round is folded. If the next had to wait for that, a gate that was late once
        would always mark a round late. But the next repeats its rows, so it follows only a small one.
        """
        if len(on_their_way) != 1:
            return not on_their_way and self.wanted > 0
        is_small = len(on_their_way[0].rows) <= REPEATED_ROWS_BYTES_MAX
        return is_small and self.wanted > on_their_way[0].through

    def mark(self) -> MarkWithRows | None:
        """None unless some member waits for output that this gate has folded and not yet marked."""
        attested, wanted = self.attested, self.wanted
        if not wanted or attested.is_fenced:
            return None
        digests, through, rows, size = self._digests[:1], self._index, {}, 0
        for index, digest in self._digests[1:]:
            if len(digests) == DIGESTS_PER_MARK_MAX or size > ROWS_PER_MARK_BYTES_MAX:
                through = digests[-1][0]  # A round ended there.
                break
            digests.append((index, digest))
            if self._must_carry(index, digest):
                rows[index] = self._rows[index][0]
                size += len(rows[index])
        standing, needed = attested.marks.get(self.member), min(wanted, through)
        if (
            standing
            and standing.digest_at(needed) == digest_at(digests, needed)
            and attested.wanted >= wanted
        ):
            return None
        packed = state_diff.pack_steps(rows)
        return MarkWithRows(self.member, self.epoch, wanted, through, digests, records.RULES, packed)

    def _must_carry(self, index: int, digest: str) -> bool:
        """Returns whether this gate's next mark must have a step's rows."""
        spared = self._rows[index][1]
        if index <= self.attested.confirmed or spared == self.member:
            return False
        others = (mark for member, mark in self.attested.marks.items() if member != spared)
        return spared is None or not any(mark.digest_at(index) == digest for mark in others)

    def _note_confirmation(self) -> None:
        if self.attested.epoch != self.epoch:
            raise StartOver(f"epoch {self.attested.epoch} has begun")
        if self.attested.confirmed > (self._unchecked[-1][0] if self._unchecked else self.confirmed):
            self._unchecked.append((self.attested.confirmed, self.attested.digest))

    def _check(self) -> None:
        while self._unchecked and self._unchecked[0][0] <= self._index:
            index, theirs = self._unchecked.popleft()
            if (ours := digest_at(self._digests, index)) != theirs:
                raise Diverged(f"at entry {index} two members have the digest {theirs}, and this one {ours}")
            self.confirmed = index
            passed = bisect_right(self._digests, index, key=itemgetter(0))
            for step_index, _ in self._digests[1:passed]:
                del self._rows[step_index]
            del self._digests[: passed - 1]
            while self._held and self._held[0] <= index:
                self._held.popleft()
