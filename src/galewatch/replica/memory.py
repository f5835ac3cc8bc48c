"""A worker's beliefs, together with the place in the log that they have reached.

They start as a copy of what the worker's gate has made of its groups' events, and go on from the log. They
last for one policy and inventory, and are never stored, so they cannot outlive the log that they came from.
"""

from collections.abc import Sequence

import numpy as np

from galewatch.evidence.retraction import retract
from galewatch.evidence.samples import Samples
from galewatch.gate.api import Evidence
from galewatch.gate.records import Retract, unpack_record
from galewatch.log.entries import Entry
from galewatch.policy.world import World
from galewatch.replica.beliefs import Beliefs
from galewatch.replica.divergence import Comparison, Fingerprints, View


class Memory:
    def __init__(self, world: World, zone: int, groups: list[str]) -> None:
        self.world, self.groups, self.beliefs = world, groups, Beliefs(world, zone)
        self.index, self.position, self.time = 0, 0, 0.0
        self._wanted = world.series_read_by(groups)
        self._fingerprints = Fingerprints(self.beliefs, self._wanted)

    @property
    def wanted(self) -> bytes:
        """A bit for each series that its groups read."""
        return np.packbits(self._wanted).tobytes()

    def start_from(self, evidence: Evidence) -> None:
        self.index, self.position, self.time = evidence.index, evidence.position, evidence.time
        self.beliefs.restore(evidence.observed)

    def replay(self, entries: Sequence[Entry]) -> None:
        """None of them may change the policy or the inventory."""
        if entries[0].index != self.index + 1:
            raise AssertionError(f"entry {entries[0].index} would leave a gap after {self.index}")
        samples = Samples.read(entries)
        fold_before = self.beliefs.seen.folding(samples.select(self._wanted[samples.series]))
        for entry in entries:
            if entry.holds_record and isinstance(record := unpack_record(entry.payload), Retract):
                fold_before(entry.first)
                retract(self.beliefs.seen, record.retraction, entry.first)
        fold_before(entries[-1].last + 1)
        self.index, self.position, self.time = entries[-1].index, entries[-1].last, entries[-1].time

    def view(self) -> View:
        return self._fingerprints.view(self.position)

    def compare(self, view: View) -> Comparison | None:
        return self._fingerprints.compare(view, self.position)
