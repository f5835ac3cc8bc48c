"""One gate's way through the log from a seal: passes, entries set aside, and when to seal. It does no IO."""

from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple

from galewatch.gate import records
from galewatch.gate.history.cadence import Cadence, NewPeriod, Periods
from galewatch.gate.history.rows import History
from galewatch.gate.output import Output
from galewatch.gate.pipeline import local
from galewatch.gate.pipeline.api import SealShare
from galewatch.gate.server.confirmer import Confirmer, StartOver
from galewatch.gate.view.view import GateView
from galewatch.log.entries import Entry
from galewatch.log.ledger import rounds
from galewatch.log.ledger.attestations import Attested, Seal
from galewatch.log.ledger.orders import type_of


class Failed(StartOver):
    """The gate raised an error on one of these entries."""

    def __init__(self, indexes: range, cause: str, has_waiting: bool, has_died: bool = False) -> None:
        """`has_waiting` says that records before them were waiting for their round's end. `has_died` says
        that one of the gate's other processes ended without an error, as when it is killed."""
        super().__init__(cause)
        self.indexes, self.has_waiting, self.has_died = indexes, has_waiting, has_died


class Pass(NamedTuple):
    """Entries that are folded together."""

    entries: list[Entry]
    period: NewPeriod | None
    """Given if the last entry opens one, so that a seal may be due there."""

    @property
    def indexes(self) -> range:
        return range(self.entries[0].index, self.entries[-1].index + 1)


class Candidate(NamedTuple):
    """The state for a seal. Its `snapshot` is unnamed until the rest has been written."""

    seal: Seal
    fleet_series: int
    history: History
    shares: Callable[[], Awaitable[list[SealShare]]] | None = None
    """Waits for the sections that the dealer and the parts are writing."""


class ApplyProgress:
    """The history's side, whichever processes fold the passes."""

    def __init__(
        self, member: str, attested: Attested, view: GateView, history: History, period: int, *suspects: range
    ) -> None:
        """`period` is the number of the seal at which the gate stands. `suspects` are folded one by one."""
        self.view, self.history, self._suspects = view, history, list(suspects)
        self.positions_max, self.records_max = local.LIMITS.positions, local.LIMITS.records
        self.confirmer = Confirmer(member, attested, view.clock.index, view.digest)
        self.read_index, self._periods, self._cadence = view.clock.index, Periods(period), Cadence(period)
        self._stepwise = (0, attested.taken_over_at), *attested.stepwise
        self._set_aside = frozenset(attested.set_aside)
        self._last_patch = 0
        """Its index, until marks have been asked for up to there."""
        self._last_positioned = view.clock.index
        """No later entry that has been folded holds a position."""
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

    def index_that_settles(self, index: int) -> int:
        """Once that is confirmed, nothing more can be decided at the positions up to this entry."""
        return min(index, self._last_positioned)

    @property
    def settled(self) -> int:
        """Up to this index, no entry that is set aside later can change what was decided."""
        confirmer = self.confirmer
        return confirmer.released if confirmer.confirmed >= self._last_positioned else confirmer.confirmed

    def read(self, entries: list[Entry]) -> Iterator[Pass]:
        self.note(entries)
        return self.cut(entries)

    def note(self, entries: list[Entry]) -> None:
        """Takes in their marks."""
        self.confirmer.read(entries)
        self.read_index += len(entries)

    def cut(self, entries: list[Entry]) -> Iterator[Pass]:
        """Cuts entries that have been noted, wherever the gate must stop or take special care."""
        self._suspects = [one for one in self._suspects if one.stop > self.view.clock.index]
        start, held_records, has_alone = 0, 0, self._set_aside or self._suspects
        for end, entry in enumerate(entries, 1):
            period = self._periods.opened_by(entry, rounds.ends_round(entry, self._stepwise))
            held_records += entry.holds_record
            full = held_records == self.records_max or entry.last - entries[start].first >= self.positions_max
            alone = has_alone and (self.is_alone(entry.index) or self.is_alone(entry.index + 1))
            if period or full or alone or end == len(entries):
                yield Pass(entries[start:end], period)
                start, held_records = end, 0

    def is_alone(self, index: int) -> bool:
        return index in self._set_aside or any(index in one for one in self._suspects)

    def is_set_aside(self, index: int) -> bool:
        return index in self._set_aside

    def to_fold(self, one: Pass) -> list[Entry]:
        first = one.entries[0]
        return [self.attested.remains_of(first)] if self.is_set_aside(first.index) else one.entries

    def take(self, one: Pass, fold: Callable[[], Output]) -> Output:
        """`fold` brings the view to the pass's end. After `Failed`, the gate's state is undefined."""
        view, has_waiting = self.view, self.view.has_waiting
        try:
            self.history.record(output := fold())
        except Exception as error:
            raise Failed(one.indexes, f"{type(error).__name__}: {error}", has_waiting) from error
        self._unreleased += [index for _, _, index in output.decided]
        positioned = (entry.index for entry in reversed(one.entries) if entry.count)
        self._last_positioned = next(positioned, self._last_positioned)
        self.confirmer.folded(view.round_index, output.steps)
        # A patch's answer waits for marks. Only one gate is asked for it, and it may not be one that marks.
        patches = (entry.index for entry in reversed(one.entries) if type_of(entry) == b"change")
        if last_patch := next(patches, self._last_patch):
            self.confirmer.ask_for(view.round_index)  # In a storm, few passes end where a round does.
        self._last_patch = last_patch if last_patch > view.round_index else 0
        if output.ordered or output.paged:
            self.confirmer.hold()
        return output

    def is_seal_due(self, period: NewPeriod, index: int, fleet_series: int) -> bool:
        """Ask once for each entry that opens a period. None is due if the log has a later one."""
        return self._cadence.is_due(period, fleet_series) and index >= self.attested.sealed

    def candidate(self, period: int, fleet_series: int) -> Candidate:
        """With the history's own share."""
        clock = self.view.clock
        seal = Seal(period, clock.index, clock.position, self.view.digest, "", records.RULES)
        return Candidate(seal, fleet_series, self.history.copy())
