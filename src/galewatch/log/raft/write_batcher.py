"""When writes are let in to the log, and when a round ends.

A sync, its messages and every gate's pass cost much the same however little they carry. So writes wait here
and go in together, once a round, in the order that they came.

- A quiet cluster saves the rounds that it does not use, so a short chain of writes waits for none.
- An order, or a record whose sender can do nothing until it is answered, starts a round at once.
- Events from such a sender, a write that fills a message, or a quarter of a follower's window are let in at
  once. Their round still ends at its usual time, because their senders wait only for the sync. A storm's
  frames should not reach that bound: a read that follows such a sync has to end the round early.
- An action waits for several rounds in turn. While actions are few, the *eager* writes on their way start
  rounds too. In a storm none does, since each round then carries many.
- Answers and decisions wait for marks from two gates. Once the second has come, they go in by themselves,
  ahead of the other writes. They hold no position, so that costs one small sync and no round.
"""

import enum
import math

import msgspec

from galewatch.log.entries import Kind
from galewatch.log.ledger.attestations import Mark
from galewatch.log.raft.admission import PendingWrite
from galewatch.log.raft.state import MemberState

EARLY_S = 0.001
"""A driver's timer may be this early."""

_marks = msgspec.msgpack.Decoder(Mark)


class Urgency(enum.IntEnum):
    NONE = 0
    MARKS = 1
    SYNC = 2
    ROUND = 3


class _Turns:
    """One every `gap_s` on average, and a few saved ones at any time."""

    def __init__(self, state: MemberState, gap_s: float) -> None:
        self._state, self._gap_s = state, gap_s
        self._next_at = -math.inf

    @property
    def wait_s(self) -> float:
        now = self._state.now
        self._next_at = min(self._next_at, now + self._gap_s)  # A faulty clock may have leapt back.
        return self._next_at - now if self._next_at - now > EARLY_S else 0.0

    def take(self) -> None:
        saved_since = self._state.now - self._state.settings.rounds_saved_max * self._gap_s
        self._next_at = max(self._next_at, saved_since) + self._gap_s


class WriteBatcher:
    def __init__(self, state: MemberState) -> None:
        self._state = state
        self._rounds = _Turns(state, state.settings.round_s)
        self._hurried = _Turns(state, state.settings.hurried_gap_s)
        self._eager = _Turns(state, state.settings.eager_gap_s)
        self.waiting: list[PendingWrite] = []
        self._bytes = 0
        self._urgency = Urgency.NONE
        self._was_hurried = False
        self._marked: dict[str, int] = {}
        """How far each member's newest mark goes."""

    @property
    def is_paced(self) -> bool:
        """Whether writes have been coming faster than rounds, so that another round can be expected."""
        return bool(self._rounds.wait_s) and (bool(self.waiting) or not self._was_hurried)

    def add(self, write: PendingWrite, urgency: Urgency) -> bool:
        """Returns whether that may have changed when the batcher opens."""
        self.waiting.append(write)
        self._bytes += len(write.payload)
        settings = self._state.settings
        is_full = len(write.payload) >= settings.message_bytes or self._bytes >= settings.window_bytes // 4
        return self.hurry(max(urgency, Urgency.SYNC) if is_full else urgency) or len(self.waiting) == 1

    def spares_a_round(self) -> bool:
        """For an eager write. One that is refused uses up a turn too, so that a stream of them gets none."""
        wait_s = self._eager.wait_s
        self._eager.take()
        return not wait_s

    def completes_a_pair(self, statement: bytes) -> bool:
        """Notes a gate's statement. Returns whether two members have now marked further than before."""
        try:
            mark = _marks.decode(statement)
        except msgspec.DecodeError:  # Another sort of statement.
            return False
        before = self._marked_twice()
        self._marked[mark.member] = mark.through
        return self._marked_twice() > before

    def _marked_twice(self) -> int:
        return sorted([0, 0, *self._marked.values()])[-2]

    def hurry(self, urgency: Urgency) -> bool:
        before, self._urgency = self._urgency, max(self._urgency, urgency)
        return self._urgency != before

    def wait_s(self, round_is_open: bool) -> float:
        """Until it next opens, if nothing more comes."""
        if self._urgency:
            return min(self._rounds.wait_s, self._hurried.wait_s)
        return self._rounds.wait_s if self.waiting or round_is_open else math.inf

    def open(self) -> tuple[list[PendingWrite], bool]:
        """Returns the writes, and whether the round ends after them."""
        if self._urgency is Urgency.MARKS and self._rounds.wait_s:
            self._hurried.take()
            return self._take_marks(), False
        ends_round = self._urgency is Urgency.ROUND or not self._rounds.wait_s
        self._was_hurried = bool(self._rounds.wait_s)
        if self._was_hurried:
            self._hurried.take()
        if ends_round:
            self._rounds.take()
        return self.clear(), ends_round

    def _take_marks(self) -> list[PendingWrite]:
        writes = self.clear()
        self.waiting = [write for write in writes if write.kind != Kind.MARK]
        self._bytes = sum(len(write.payload) for write in self.waiting)
        return [write for write in writes if write.kind == Kind.MARK]

    def clear(self) -> list[PendingWrite]:
        writes, self.waiting, self._bytes, self._urgency = self.waiting, [], 0, Urgency.NONE
        return writes
