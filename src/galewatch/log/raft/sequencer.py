"""The leader's pen: it gives each new entry its positions and its times, and decides which batches it stores.

Verdicts rest on entries that have not committed yet. That is sound because a verdict is given out only when
its own entry commits, and with it everything before.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from galewatch.log.archive_setting import change_in
from galewatch.log.entries import BatchRefused, BatchStored, Entry, FrameBatch, Kind
from galewatch.log.ledger import ledger
from galewatch.log.ledger.basis import Basis, latest_after
from galewatch.log.ledger.orders import record_type, type_of
from galewatch.log.raft.state import MemberState
from galewatch.log.requests import Declined

_SLOWEST_RATE = 0.9
"""Log time that is ahead of the members' clocks runs this fast until they catch up. It never stands still."""
PATCHES_WAIT_S = 1.0
"""At most, for a whole inventory that one of them has overtaken. Or a stream of them would always do so."""


class Sequencer:
    def __init__(self, state: MemberState) -> None:
        self._state = state
        self._uncommitted: dict[str, tuple[bytes, int]] = {}
        """Producers' histories that are ahead of the ledger's, each with the index that last changed it."""
        self._patches_wait_until = 0.0
        store = state.store
        self._settings_position = store.tail.last.last
        """No setting has a later position. What came before this term is not known, so it starts there."""
        self.latest = store.ledger.latest
        """Unlike the ledger's, it covers the entries that have not committed."""
        for entry in store.tail.between(store.commit_index, store.tail.last.index):
            self.latest = latest_after(self.latest, entry)
            for producer, batch, first in ledger.numbered_batches(entry):
                self._uncommitted[producer] = (
                    ledger.extend(self._history(producer), batch, first),
                    entry.index,
                )

    def objection(self, kind: Kind, payload: bytes, basis: Basis | None) -> Declined | None:
        """Why a write cannot be the next entry, if it cannot."""
        state, record = self._state, record_type(payload) if kind == Kind.RECORD else None
        if self.latest.generation != (generation := state.members.generation):
            self.latest = replace(self.latest, generation=generation)
        lack = basis.lacks(self.latest, self.times()[0]) if basis else None
        if record == b"configure" and basis:
            self._patches_wait_until = state.now + PATCHES_WAIT_S if lack else 0.0
        if lack:
            return Declined(f"{lack}, and this machine is behind", outdated=True)
        if record == b"change" and state.now < self._patches_wait_until:
            return Declined("the whole inventory is being replaced")
        if kind == Kind.ARCHIVE and self._is_from_outdated_setting(payload):
            return Declined("the settings may have changed since that archive was read", overloaded=True)
        return None

    def _is_from_outdated_setting(self, payload: bytes) -> bool:
        """A late change could bring back an archive that status has already let a person delete.

        Position 0 is that of the archive from `init`, which replaces no other.
        """
        change = change_in(payload)
        return change.step == "set" and 0 < change.position < self._settings_position

    def append(
        self, kind: Kind, payload: bytes, batches: Sequence[FrameBatch]
    ) -> tuple[Entry, list[BatchStored | BatchRefused]]:
        state = self._state
        last = state.store.tail.last
        index, first = last.index + 1, last.last + 1
        verdicts: list[BatchStored | BatchRefused] = []
        skipped: list[int] = []
        count = 0
        if kind != Kind.EVENTS and kind.takes_positions:
            verdicts, count = [BatchStored(first, 1)], 1
        for number, batch in enumerate(batches):
            verdict = self._deduplicate(batch, index, first + count)
            if verdict is None:
                verdict = BatchStored(first + count, batch.count)
                count += batch.count
            else:
                skipped.append(number)
            verdicts.append(verdict)
        time, steady = self.times()
        payload = payload if count or not kind.takes_positions else b""
        entry = Entry(index, state.term, first, count, time, steady, kind, list(batches), skipped, payload)
        state.append(entry)
        if kind is not Kind.EVENTS:
            self.latest = latest_after(self.latest, entry)
            if type_of(entry) == b"setting":
                self._settings_position = entry.first
        return entry, verdicts

    def times(self) -> tuple[float, float]:
        """The log time and the steady time that an entry would get now."""
        state, last = self._state, self._state.store.tail.last
        passed = (state.now - state.appended_at) * state.pace.rate if last.index else 0.0
        # With two members down, one slow clock is the majority's. The median may then keep log time going.
        reached = state.wall_clock()
        kept_up = min(last.time + passed, state.median_wall_clock()) if reached else 0.0
        return max(reached, kept_up, last.time + passed * _SLOWEST_RATE), last.steady + passed

    def committed(self, entries: list[Entry]) -> None:
        for entry in entries:
            for batch in entry.batches:
                if (
                    batch.producer in self._uncommitted
                    and self._uncommitted[batch.producer][1] == entry.index
                ):
                    del self._uncommitted[batch.producer]

    def _deduplicate(self, batch: FrameBatch, index: int, first: int) -> BatchStored | BatchRefused | None:
        if batch.producer is None:
            return None
        history = self._history(batch.producer)
        verdict = ledger.judge(history, batch, self._state.store.ledger.forgets)
        if verdict is None:
            self._uncommitted[batch.producer] = (ledger.extend(history, batch, first), index)
        return verdict

    def _history(self, producer: str) -> bytes | None:
        ahead = self._uncommitted.get(producer)
        return ahead[0] if ahead else self._state.store.ledger.history_of(producer)
