"""One gate's way through the log from a seal: passes, entries set aside, and when to seal. It does no IO."""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from galewatch_compat.release_0_5_0.capture import Parts
from galewatch_compat.release_0_5_0.evidence.samples import Samples
from galewatch_compat.release_0_5_0.gate import records
from galewatch_compat.release_0_5_0.gate.gate import Gate, Output
from galewatch_compat.release_0_5_0.gate.history.rows import History
from galewatch_compat.release_0_5_0.gate.server.confirmer import Confirmer, Restart
from galewatch_compat.release_0_5_0.log.attestations import Attested, Seal
from galewatch_compat.release_0_5_0.log.entries import Entry

SEAL_EVERY_S = 10.0
"""A period, in the log's steady time. This and the next two decide where members take snapshots, so all must
agree on them."""
PERIODS_APART_MAX = 3
WORK_TO_SEAL = 7_000_000
"""A period opens with a seal if replaying since the last would be this much work. See `_work`."""
PASS_POSITIONS_MAX, PASS_RECORDS_MAX = 50_000, 16
"""Nothing else happens in the process during a pass, and some output waits out two or three for its marks."""


class Failed(Restart):
    """The gate raised an error on one of these entries."""

    def __init__(self, indexes: range, cause: str) -> None:
        super().__init__(cause)
        self.indexes = indexes


class Pass(NamedTuple):
    """Entries that are folded together."""

    entries: list[Entry]
    period: int | None
    """Given if a seal is due at the last entry."""

    @property
    def indexes(self) -> range:
        return range(self.entries[0].index, self.entries[-1].index + 1)


class Candidate(NamedTuple):
    """The state for a seal. Its `snapshot` is unnamed until the other two have been written."""

    seal: Seal
    history: History
    checkpoint: Parts


class Fold:
    def __init__(
        self, member: str, attested: Attested, gate: Gate, history: History, period: int, suspects: range
    ) -> None:
        """`period` is the number of the seal at which the gate stands. `suspects` are folded one by one."""
        self.gate, self.history, self.suspects = gate, history, suspects
        self.confirmer = Confirmer(member, attested, gate.clock.index, gate.digest)
        self.read_index, self._period = gate.clock.index, period
        self._sealed_period, self._unsealed_work = period, 0
        self._set_aside = frozenset(attested.set_aside)
        self._unreleased: deque[int] = deque()
        """The index at which each decision was made, for those that were held when last asked."""

    @property
    def attested(self) -> Attested:
        return self.confirmer.attested

    @property
    def decisions_released(self) -> int:
        unreleased, released = self._unreleased, self.confirmer.released
        while unreleased and unreleased[0] <= released:
            unreleased.popleft()
        return self.history.total - len(unreleased)

    def read(self, entries: list[Entry]) -> Iterator[Pass]:
        """Takes in their marks at once, and cuts them wherever the gate must stop or take special care."""
        self.confirmer.read(entries)
        self.read_index += len(entries)
        ends_at = self.attested.ends_at
        return self._cut([entry for entry in entries if ends_at is None or entry.index <= ends_at])

    def _cut(self, entries: list[Entry]) -> Iterator[Pass]:
        start = held_records = 0
        for end, entry in enumerate(entries, 1):
            seals = self._is_seal_due(entry) or entry.index == self.attested.ends_at
            held_records += entry.holds_record
            full = held_records == PASS_RECORDS_MAX or entry.last - entries[start].first >= PASS_POSITIONS_MAX
            alone = self.is_alone(entry.index) or self.is_alone(entry.index + 1)
            if seals or full or alone or end == len(entries):
                yield Pass(entries[start:end], self._period if seals else None)
                start, held_records = end, 0

    def _is_seal_due(self, entry: Entry) -> bool:
        """It depends on the log since the last such entry alone, so gates agree wherever they started."""
        self._unsealed_work += _work(entry)
        period = int(entry.steady // SEAL_EVERY_S)
        opens_period, self._period = period > self._period, max(self._period, period)
        is_old = period - self._sealed_period >= PERIODS_APART_MAX
        if due := opens_period and (is_old or self._unsealed_work >= WORK_TO_SEAL):
            self._sealed_period, self._unsealed_work = period, 0
        return due

    def is_alone(self, index: int) -> bool:
        return index in self._set_aside or index in self.suspects

    def apply(self, one: Pass, samples: Samples | None = None) -> Output:
        """After `Failed`, the gate's state is undefined."""
        gate, entries = self.gate, one.entries
        try:
            if entries[0].index in self._set_aside:
                output = gate.set_aside(entries[0])
            else:
                output = gate.apply(entries, samples)
            self.history.record(output)
        except Exception as error:
            raise Failed(one.indexes, f"{type(error).__name__}: {error}") from error
        later = iter(entries)
        made_at = next(later)
        for made in output.decisions:
            while made_at.last < made[0].position:
                made_at = next(later)
            self._unreleased.append(made_at.index)
        self.confirmer.folded(gate.clock.index, output.digests)
        if output.ordered or output.paged:
            self.confirmer.hold()
        return output

    def capture(self, period: int) -> Candidate:
        gate, hands_over = self.gate, self.gate.clock.index == self.attested.ends_at
        rules = self.attested.next_rules if hands_over else None
        place = period, gate.clock.index, gate.clock.position, gate.digest
        return Candidate(
            Seal(*place, "", rules or records.RULES, hands_over), self.history.copy(), gate.capture()
        )


def _work(entry: Entry) -> int:
    """Roughly what it costs to replay, in plain events."""
    return 1000 + len(entry.payload) if entry.holds_record else entry.count + len(entry.payload) // 8
