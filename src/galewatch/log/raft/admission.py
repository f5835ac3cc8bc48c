"""Which frames of events a leader appends now, which wait, and which it declines.

Whatever is appended holds up everything after it, stops and decisions included. So the leader lets in only as
many bytes as it has lately been committing in half a second. The rest wait here, outside the log, where
declining them still means that they were not stored.

- Records never wait here, and small frames go ahead of large ones. A frame of modest senders counts as small,
  since their gateway bounds what they send.
- A large frame goes in once the log has all but caught up, however large it is. If that was slow, a gap
  follows, in which the several rounds of a decision can pass.
- No frame overtakes an earlier one of the same producer.
"""

from collections import deque
from collections.abc import Iterator, Sequence

import msgspec

from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.log.ledger.basis import Basis
from galewatch.log.raft.state import MemberState
from galewatch.log.requests import Declined
from galewatch.log.storage.tail import weight

OVERLOADED = Declined("overloaded: the log's disks or links are not keeping up", overloaded=True)
SMALL_FRAME_BYTES = 64 << 10
_MEASURED_S = 1.0
_QUEUED_S = 0.5
_GAP_S_MAX = 1.25
"""Less than a frame may wait, so that a lone sender is not declined for it."""


class PendingWrite(msgspec.Struct, frozen=True):
    request: int
    kind: Kind
    payload: bytes
    batches: Sequence[FrameBatch]
    basis: Basis | None
    came_at: float
    is_modest: bool
    record_type: bytes | None
    records: Sequence[bytes]
    """The routine records in it that may be joined with others. They are all of that type."""

    @property
    def is_large_frame(self) -> bool:
        return len(self.payload) > SMALL_FRAME_BYTES and self.kind == Kind.EVENTS and not self.is_modest


class LeaderAdmission:
    def __init__(self, state: MemberState) -> None:
        self._state = state
        self._waiting = deque[PendingWrite]()
        """In the order in which they came."""
        self._waiting_bytes = 0
        self._commits = deque[tuple[float, int]]()
        """When each recent one was, and its bytes."""
        self._committed_bytes = 0
        """The sum of those."""
        self._last_large_index = 0
        self._last_large_at = self._gap_until = state.now

    @property
    def committed_bytes_per_s(self) -> float:
        self._forget_old_commits()
        return self._committed_bytes / _MEASURED_S

    def takes_all(self, size: int) -> bool:
        """Whether writes of this weight in all would be admitted at once, so that they need not be added."""
        store = self._state.store
        self._forget_old_commits()
        queued = store.tail.weight_between(store.commit_index, store.tail.last.index)
        return not self._waiting and queued + size <= self._room

    def note_taken(self, write: PendingWrite) -> None:
        if write.is_large_frame:
            self._last_large_index, self._last_large_at = self._state.store.tail.last.index, self._state.now

    def add(self, write: PendingWrite) -> None:
        if self._waiting_bytes >= self._state.settings.uncommitted_bytes_max:
            self._state.requests.answer(write.request, OVERLOADED)
        else:
            self._waiting.append(write)
            self._waiting_bytes += len(write.payload)

    def committed(self, entries: list[Entry]) -> None:
        size = sum(map(weight, entries))
        self._commits.append((self._state.now, size))
        self._committed_bytes += size
        self._forget_old_commits()
        if entries[0].index <= self._last_large_index <= entries[-1].index:
            late_s = self._state.now - self._last_large_at - _QUEUED_S
            self._gap_until = self._state.now + min(late_s, _GAP_S_MAX)

    def admitted(self) -> Iterator[PendingWrite]:
        """The caller appends each before it takes the next.

        An overloaded leader asks at every turn, with thousands waiting. So this stops as soon as none fits.
        """
        if not self._waiting:
            return
        self._forget_old_commits()
        if self._state.wall_clock():  # Just after a pause, events would be dated from when the pause began.
            yield from self._in_turn()
        overdue_at = self._state.now - self._state.settings.admission_s
        while self._waiting and self._waiting[0].came_at <= overdue_at:
            self._waiting_bytes -= len((write := self._waiting.popleft()).payload)
            self._state.requests.answer(write.request, OVERLOADED)

    def _in_turn(self) -> Iterator[PendingWrite]:
        waiting, passed, producers_passed = self._waiting, list[PendingWrite](), set[str | None]()
        unlisted = 0  # The passed frames from here on have producers that are not in the set yet.
        large_waits, has_room = False, self._has_room(0, is_small=True)
        while waiting and has_room:
            write = waiting.popleft()
            if not write.is_large_frame or (not large_waits and self._has_room(len(write.payload), False)):
                producers_passed.update(
                    batch.producer for held in passed[unlisted:] for batch in held.batches
                )
                producers_passed.discard(None)
                unlisted = len(passed)
                if not passed or producers_passed.isdisjoint(batch.producer for batch in write.batches):
                    self._waiting_bytes -= len(write.payload)
                    yield write
                    self.note_taken(write)
                    has_room = self._has_room(0, is_small=True)
                    continue
            passed.append(write)
            large_waits |= write.is_large_frame
        waiting.extendleft(reversed(passed))

    def decline_all(self, declined: Declined) -> None:
        for write in self._waiting:
            self._state.requests.answer(write.request, declined)
        self._waiting, self._waiting_bytes = deque(), 0

    @property
    def _room(self) -> float:
        return self._state.settings.admitted_bytes_min + self._committed_bytes * _QUEUED_S / _MEASURED_S

    def _has_room(self, size: int, is_small: bool) -> bool:
        store, floor, room = self._state.store, self._state.settings.admitted_bytes_min, self._room
        if is_small:
            since = max(store.commit_index, self._last_large_index)
            return store.tail.weight_between(since, store.tail.last.index) <= room
        queued = store.tail.weight_between(store.commit_index, store.tail.last.index)
        return queued + size <= room or (queued <= floor / 2 and self._state.now >= self._gap_until)

    def _forget_old_commits(self) -> None:
        while self._commits and self._state.now - self._commits[0][0] > _MEASURED_S:
            self._committed_bytes -= self._commits.popleft()[1]
