"""One gate's way through the log from a seal: passes, entries set aside, and when to seal. It does no IO."""

from collections import deque
from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import NamedTuple, cast

import numpy as np

from galewatch.capture import Captured, Section
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.history.cadence import Cadence, NewPeriod, Periods
from galewatch.gate.history.rows import History
from galewatch.gate.output import Output
from galewatch.gate.server.confirmer import Confirmer, Restart
from galewatch.log.entries import Entry
from galewatch.log.ledger.attestations import Attested, Seal
from galewatch.log.ledger.orders import type_of
from galewatch.policy.world import World

PASS_POSITIONS_MAX, PASS_RECORDS_MAX = 50_000, 16
"""Nothing else happens in the process during a pass, and some output waits out two or three for its marks."""
HEAVY_STATEMENTS = 5000
"""So many facts or deploy notices take a good part of a second."""


class Failed(Restart):
    """The gate raised an error on one of these entries."""

    def __init__(self, indexes: range, cause: str, has_waiting: bool) -> None:
        """`has_waiting` says that records before them were waiting for their round's end."""
        super().__init__(cause)
        self.indexes, self.has_waiting = indexes, has_waiting


class Pass(NamedTuple):
    """Entries that are folded together."""

    entries: list[Entry]
    period: NewPeriod | None
    """Given if the last entry opens one, so that a seal may be due there."""

    @property
    def indexes(self) -> range:
        return range(self.entries[0].index, self.entries[-1].index + 1)

    def apart_from(self, indexes: set[int]) -> list["Pass"]:
        """The same entries, with each of these in a pass of its own."""
        runs = [list(its) for _, its in groupby(self.entries, lambda e: e.index in indexes and e.index)]
        return [Pass(its, self.period if its is runs[-1] else None) for its in runs]


def heavy_entries(samples: Samples, world: World) -> set[int]:
    """The indexes of those that have many facts and deploy notices."""
    heavy, roles = set[int](), ["sample", *(signal.role for signal in world.policy.signals.values())]
    for entry in (frame.entry for frame in samples.frames if frame.entry.count >= HEAVY_STATEMENTS):
        first, stop = samples.positions.searchsorted([entry.first, entry.last + 1])
        counts = np.bincount(world.series_signal.take(samples.series[first:stop], mode="clip")).tolist()
        if sum(n for n, role in zip(counts, roles, strict=False) if role != "sample") >= HEAVY_STATEMENTS:
            heavy.add(entry.index)
    return heavy


class Candidate(NamedTuple):
    """The state for a seal. Its `snapshot` is unnamed until the rest has been written."""

    seal: Seal
    fleet_series: int
    history: History
    sections: Iterable[Section]


class Fold:
    def __init__(
        self, member: str, attested: Attested, gate: Gate, history: History, period: int, suspects: range
    ) -> None:
        """`period` is the number of the seal at which the gate stands. `suspects` are folded one by one."""
        self.gate, self.history, self.suspects = gate, history, suspects
        gate.decides_after, gate.stepwise = attested.taken_over_at, tuple(attested.stepwise)
        self.confirmer = Confirmer(member, attested, gate.clock.index, gate.digest)
        self.read_index, self._periods, self._cadence = gate.clock.index, Periods(period), Cadence(period)
        self._set_aside = frozenset(attested.set_aside)
        self._has_patch = False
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
        return self._cut(entries)

    def _cut(self, entries: list[Entry]) -> Iterator[Pass]:
        start = held_records = 0
        for end, entry in enumerate(entries, 1):
            period = self._periods.opened_by(entry, self.gate.ends_round(entry))
            held_records += entry.holds_record
            full = held_records == PASS_RECORDS_MAX or entry.last - entries[start].first >= PASS_POSITIONS_MAX
            alone = self.is_alone(entry.index) or self.is_alone(entry.index + 1)
            if period or full or alone or end == len(entries):
                yield Pass(entries[start:end], period)
                start, held_records = end, 0

    def is_alone(self, index: int) -> bool:
        return index in self._set_aside or index in self.suspects

    def apply(self, one: Pass, samples: Samples | None = None) -> Output:
        """After `Failed`, the gate's state is undefined."""
        gate, entries, has_waiting = self.gate, one.entries, self.gate.has_waiting
        try:
            if entries[0].index in self._set_aside:
                output = gate.set_aside(entries[0])
            else:
                output = gate.apply(entries, samples)
            self.history.record(output)
        except Exception as error:
            raise Failed(one.indexes, f"{type(error).__name__}: {error}", has_waiting) from error
        self._unreleased += [index for _, _, index in output.decisions]
        self.confirmer.folded(gate.round_index, output.steps)
        # A patch's answer waits for marks. Only one gate is asked for it, and it may not be one that marks.
        self._has_patch |= any(type_of(entry) == b"change" for entry in entries)
        if self._has_patch and not gate.has_waiting:
            self._has_patch = False
            self.confirmer.ask_for(gate.round_index)
        if output.ordered or output.paged:
            self.confirmer.hold()
        return output

    def is_seal_due(self, period: NewPeriod) -> bool:
        """Ask once after each pass that opens one."""
        return self._cadence.is_due(period, self.gate.world.catalog.size)

    def capture(self, period: int) -> Candidate:
        gate = self.gate
        seal = Seal(period, gate.clock.index, gate.clock.position, gate.digest, "", records.RULES)
        return Candidate(seal, gate.world.catalog.size, self.history.copy(), sections_of(gate))


def sections_of(gate: Gate) -> Iterable[Section]:
    return cast(Captured, gate.capture()).sections
