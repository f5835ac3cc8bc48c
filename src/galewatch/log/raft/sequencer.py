"""Gives each new entry of a leader its positions and its times, and decides which batches it stores.

Verdicts rest on entries that have not committed yet. That is sound because a verdict is given out only when
its own entry commits, and with it everything before.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from galewatch.log.archive_setting import change_in
from galewatch.log.entries import Appended, BatchRefused, BatchStored, Entry, FrameBatch, Kind
from galewatch.log.ledger import joined, ledger
from galewatch.log.ledger.basis import latest_after
from galewatch.log.ledger.orders import type_of
from galewatch.log.raft.admission import PendingWrite
from galewatch.log.raft.state import MemberState
from galewatch.log.requests import Declined

_SLOWEST_RATE = 0.9
"""Log time that is ahead of the members' clocks runs this fast until they catch up. It never stands still."""
PATCHES_WAIT_S = 1.0
"""At most, for a whole inventory that one of them has overtaken. Or a stream of them would always do so."""


class Sequencer:
    def __init__(self, state: MemberState) -> None:
        self._state = state
        self._uncommitted: dict[str, list[tuple[FrameBatch, int]]] = {}
        """Each producer's batches that the ledger has yet to hear of, with their first positions."""
        self._patches_wait_until = 0.0
        store = state.store
        self._settings_position = store.tail.last.last
        """No setting has a later position. What came before this term is not known, so it starts there."""
        self.latest = store.ledger.latest
        """Unlike the ledger's, it covers the entries that have not committed."""
        for entry in store.tail.between(store.commit_index, store.tail.last.index):
            self.latest = latest_after(self.latest, entry)
            for producer, batch, first in ledger.numbered_batches(entry):
                self._uncommitted.setdefault(producer, []).append((batch, first))

    def write(self, write: PendingWrite) -> Appended | Declined:
        """Appends the write as an entry of its own, unless something speaks against it."""
        return self._objection(write) or self.append(write.kind, write.payload, write.batches)

    def join(self, writes: Sequence[PendingWrite]) -> list[Appended | Declined]:
        """Appends the writes' routine records as one entry, and returns each write's own answer."""
        last, answers = self._state.store.tail.last, list[Appended | Declined]()
        payloads, through_last_patch, position = list[bytes](), 0, last.last + 1
        for write in writes:
            if declined := self._objection(write):
                answers.append(declined)
                continue
            stored = BatchStored(position + len(payloads), len(write.records))
            payloads += write.records
            answers.append(Appended(last.index + len(payloads), [stored]))
            if write.record_type == b"change":
                through_last_patch = len(payloads)
        if len(payloads) == 1:
            self.append(Kind.RECORD, payloads[0], ())
        elif payloads:
            payload = msgspec.msgpack.encode(joined.Records(through_last_patch, payloads))
            self._store(last.index + len(payloads), len(payloads), Kind.RECORDS, [], [], payload)
        return answers

    def _objection(self, write: PendingWrite) -> Declined | None:
        """Returns why a write cannot be appended next, if it cannot."""
        state, record, basis = self._state, write.record_type, write.basis
        if self.latest.generation != (generation := state.members.generation):
            self.latest = replace(self.latest, generation=generation)
        lack = (
            basis.lacks(self.latest, 0.0 if basis.names_index is None else self.times()[0]) if basis else None
        )
        if record == b"configure" and basis:
            self._patches_wait_until = state.now + PATCHES_WAIT_S if lack else 0.0
        if lack:
            return Declined(f"{lack}, and this machine is behind", outdated=True)
        if record == b"change" and state.now < self._patches_wait_until:
            return Declined("the whole inventory is being replaced")
        if write.kind == Kind.ARCHIVE and self._is_from_outdated_setting(write.payload):
            return Declined("the settings may have changed since that archive was read", overloaded=True)
        return None

    def _is_from_outdated_setting(self, payload: bytes) -> bool:
        """A late change could bring back an archive that status has already let a person delete.

        Position 0 is that of the archive from `init`, which replaces no other.
        """
        change = change_in(payload)
        return change.step == "set" and 0 < change.position < self._settings_position

    def append(self, kind: Kind, payload: bytes, batches: Sequence[FrameBatch]) -> Appended:
        last = self._state.store.tail.last
        index, first = last.index + 1, last.last + 1
        verdicts: list[BatchStored | BatchRefused] = []
        skipped: list[int] = []
        count = 0
        if kind != Kind.EVENTS and kind.takes_positions:
            verdicts, count = [BatchStored(first, 1)], 1
        for number, batch in enumerate(batches):
            verdict = self._deduplicate(batch, first + count)
            if verdict is None:
                verdict = BatchStored(first + count, batch.count)
                count += batch.count
            else:
                skipped.append(number)
            verdicts.append(verdict)
        payload = payload if count or not kind.takes_positions else b""
        self._store(index, count, kind, list(batches), skipped, payload)
        return Appended(index, verdicts)

    def _store(
        self,
        index: int,
        count: int,
        kind: Kind,
        batches: list[FrameBatch],
        skipped: list[int],
        payload: bytes,
    ) -> None:
        state, (time, steady) = self._state, self.times()
        first = state.store.tail.last.last + 1
        entry = Entry(index, state.term, first, count, time, steady, kind, batches, skipped, payload)
        state.append(entry)
        if kind is not Kind.EVENTS:
            self.latest = latest_after(self.latest, entry)
            if type_of(entry) == b"setting":
                self._settings_position = entry.first

    def times(self) -> tuple[float, float]:
        """The log time and the steady time that an entry would get now."""
        state, last = self._state, self._state.store.tail.last
        passed = (state.now - state.appended_at) * state.pace.rate if last.index else 0.0
        # With two members down, one slow clock is the majority's. The median may then keep log time going.
        reached = state.wall_clock()
        kept_up = min(last.time + passed, state.median_wall_clock()) if reached else 0.0
        return max(reached, kept_up, last.time + passed * _SLOWEST_RATE), last.steady + passed

    def committed(self, entries: list[Entry]) -> None:
        uncommitted = self._uncommitted
        for entry in entries:
            if entry.batches:
                for producer, _, _ in ledger.numbered_batches(entry):
                    if len(batches := uncommitted.pop(producer)) > 1:
                        uncommitted[producer] = batches[1:]

    def _deduplicate(self, batch: FrameBatch, first: int) -> BatchStored | BatchRefused | None:
        """Returns the answer to a batch that must not be stored. Otherwise it notes that the batch is."""
        if (producer := batch.producer) is None:
            return None
        if ahead := self._uncommitted.get(producer):
            previous = ahead[-1][0]
            is_next = previous.count > 0 and batch.seq == previous.seq + 1
        else:
            history = self._state.store.ledger.producers.get(producer)
            is_next = history is not None and ledger.plainly_follows(history, batch)
        if not is_next and (verdict := self._judge(producer, batch)):
            return verdict
        self._uncommitted.setdefault(producer, []).append((batch, first))
        return None

    def _judge(self, producer: str, batch: FrameBatch) -> BatchStored | BatchRefused | None:
        committed = self._state.store.ledger
        history = committed.history_of(producer)
        for earlier, first in self._uncommitted.get(producer, ()):
            history = ledger.extend(history, earlier, first)
        return ledger.judge(history, batch, committed.forgets)
