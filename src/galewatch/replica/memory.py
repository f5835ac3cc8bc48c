"""A worker's beliefs together with the place in the log that they have reached, and how to rebuild them.

Beliefs are kept by series, so they can be pieced together from several checkpoints, each taken at its own
position by a worker with other groups. A series that no checkpoint covers is read from the log's start.
Each sample is read by the conditions of its own time, so it makes no difference when a worker reads it.
"""

from collections.abc import Sequence
from itertools import groupby
from typing import Literal

import msgspec
import numpy as np

from galewatch.capture import Parts
from galewatch.evidence.edits import NO_EDITS, Edits
from galewatch.evidence.observations import OBSERVED_BULK
from galewatch.evidence.samples import Samples
from galewatch.gate.records import Retract, unpack_record
from galewatch.log.entries import Entry, Kind
from galewatch.policy.world import World
from galewatch.replica.beliefs import Beliefs, Remembered
from galewatch.replica.divergence import Comparison, Fingerprints, View


class Checkpoint(msgspec.Struct, frozen=True):
    format: Literal[1]
    index: int
    position: int
    time: float
    catalog_size: int
    remembered: Remembered


_BULK = (
    "remembered.kept",
    *(f"remembered.observed.{name}" for name in OBSERVED_BULK),
)
"""What a capture encodes later. Only cells change in place, and they are spared first."""


class Memory:
    def __init__(self, world: World, zone: int, groups: list[str], edits: Edits = NO_EDITS) -> None:
        self.world, self.groups = world, groups
        self.beliefs = Beliefs(world, zone, edits)
        self._wanted = world.series_read_by(groups)
        self.missing = self._wanted.copy()
        """Series that no checkpoint has supplied yet."""
        self._pieces: list[tuple[int, int, float]] = []
        self._known_to = np.where(self._wanted, 0, np.iinfo(np.int64).max)
        self.index, self.position, self.time = 0, 0, 0.0
        self._fingerprints = Fingerprints(self.beliefs, self._wanted)

    def adopt(self, checkpoint: Checkpoint) -> None:
        """Takes whichever missing series the checkpoint has."""
        size = checkpoint.catalog_size
        if size > len(self.missing):
            return
        covered = np.ones_like(self.missing)  # A series that did not exist yet has no past to miss.
        covered[:size] = np.unpackbits(
            np.frombuffer(checkpoint.remembered.observed.series, np.uint8), count=size
        )
        taken = covered & self.missing
        if taken.any():
            self.beliefs.restore(checkpoint.remembered, taken)
            self._known_to[taken] = checkpoint.position
            self.missing &= ~taken
            self._pieces.append((checkpoint.index, checkpoint.position, checkpoint.time))
            if not self.missing.any():
                self.index, self.position, self.time = min(self._pieces)

    @property
    def whole_from(self) -> int:
        """The index from which every series stands at the same place."""
        return max((index for index, _, _ in self._pieces), default=0)

    def replay(self, entries: Sequence[Entry]) -> None:
        if entries[0].index != self.index + 1:
            raise AssertionError(f"entry {entries[0].index} would leave a gap after {self.index}")
        if (conditions := self.beliefs.conditions_at(self.position)) != self.beliefs.seen.conditions:
            self.beliefs.seen.define(conditions)
        redefined_at = {change.position for change in self.beliefs.edits.redefinitions}
        telling = [
            entry
            for entry in entries
            if entry.count and (entry.kind is Kind.EVENTS or entry.first in redefined_at or _retracts(entry))
        ]
        for kind, run in groupby(telling, lambda entry: entry.kind):
            if kind is Kind.EVENTS:
                samples = Samples.read(list(run), self.world)
                self.beliefs.seen.fold(samples.select(samples.positions > self._known_to[samples.series]))
            else:
                for entry in run:
                    (self._redefine if entry.first in redefined_at else self._retract)(entry)
        self.index, self.position, self.time = entries[-1].index, entries[-1].last, entries[-1].time

    def _redefine(self, entry: Entry) -> None:
        self.beliefs.seen.define(self.beliefs.conditions_at(entry.first))
        for change in self.beliefs.edits.redefinitions:
            if change.position == entry.first:
                self.beliefs.seen.start_afresh(change.name, self._known_to < entry.first)

    def _retract(self, entry: Entry) -> None:
        record, known_to = _retracts(entry), self._known_to
        assert record
        series = [
            one for one in record.retraction.series if one < len(known_to) and known_to[one] < entry.first
        ]
        self.beliefs.retract(msgspec.structs.replace(record.retraction, series=series), entry.first)

    def view(self) -> View:
        self.beliefs.compact(self.time)
        return self._fingerprints.view(self.position)

    def compare(self, view: View) -> Comparison | None:
        if not self.index or self.index < self.whole_from:
            return None
        self.beliefs.compact(self.time)
        return self._fingerprints.compare(view, self.position)

    def _state(self) -> Checkpoint:
        remembered = self.beliefs.save(self._wanted)
        return Checkpoint(1, self.index, self.position, self.time, len(self._wanted), remembered)

    def checkpoint(self) -> bytes:
        return msgspec.msgpack.encode(self._state())

    def capture(self) -> Parts:
        """The same checkpoint, to be read on another thread while the beliefs go on changing."""
        return self.beliefs.captures.take(self._state(), _BULK)


def _retracts(entry: Entry) -> Retract | None:
    record = unpack_record(entry.payload) if entry.kind is Kind.RECORD else None
    return record if isinstance(record, Retract) else None
