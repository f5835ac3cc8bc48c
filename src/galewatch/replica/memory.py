"""A worker's beliefs together with the place in the log that they have reached, and how to rebuild them.

Beliefs are kept by series, so they can be pieced together from several checkpoints, each taken at its own
position by a worker with other groups. A series that no checkpoint covers is read from the log's start.

Invariant: each entry is read under the policy and inventory of its own time, as the gate read it. So beliefs
depend on the log alone, and not on when a worker came to read it.
"""

from collections.abc import Collection, Sequence
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.capture import Captures, Parts
from galewatch.evidence.observations import OBSERVED_BULK, Observed
from galewatch.evidence.retraction import Retraction, retract
from galewatch.evidence.samples import Samples
from galewatch.gate.records import Configure, Retract, unpack_record
from galewatch.log.entries import Entry, Kind
from galewatch.policy.catalog import STRAY
from galewatch.policy.world import World
from galewatch.replica.beliefs import Beliefs
from galewatch.replica.divergence import Comparison, Fingerprints, View


class Checkpoint(msgspec.Struct, frozen=True):
    format: Literal[2]
    index: int
    position: int
    time: float
    catalog_size: int
    observed: Observed
    version: int
    world: bytes
    """The world at its position."""


_BULK = "world", *(f"observed.{name}" for name in OBSERVED_BULK)
"""What a capture encodes later. None of it changes in place."""


class Memory:
    def __init__(
        self, world: World, zone: int, groups: list[str], refused_edits: dict[int, int] | None = None
    ) -> None:
        self.world, self.groups, self.refused_edits = world, groups, refused_edits or {}
        """The present world. `beliefs` has an earlier one until the replay has passed the last edit."""
        self._zone, self._captures = zone, Captures()
        self._wanted = world.series_read_by(groups)
        self.missing = self._wanted.copy()
        """Series that no checkpoint has supplied yet."""
        self._unread = world.service_series(groups) & ~self._wanted
        """Of dropped signals. None is waited for, but one may have been failing before a deploy."""
        self._held = self._wanted | self._unread
        self._known_to = np.where(self._held, 0, np.iinfo(np.int64).max)
        self._known_to[STRAY] = 0  # A fact or a deploy may be about a subject that has yet to join.
        self.set_aside: Collection[int] = ()
        """The indexes of entries that the gates passed over."""
        self._places: list[tuple[int, int, float]] = []
        self._waiting: list[tuple[Checkpoint, NDArray[np.bool_]]] = []
        """Pieces, until the replay enters their world."""
        self.index, self.position, self.time = 0, 0, 0.0
        self._enter(World.empty() if groups and world.catalog.version > 1 else world)

    def adopt(self, checkpoint: Checkpoint, its_world: World | None = None) -> None:
        """Takes whichever missing series the checkpoint has. Passing `its_world` saves unpacking it."""
        size = checkpoint.catalog_size
        if size > len(self.missing) or checkpoint.version > self.world.catalog.version:
            return
        covered = np.ones_like(self.missing)  # A series that did not exist yet has no past to miss.
        covered[:size] = np.unpackbits(np.frombuffer(checkpoint.observed.series, np.uint8), count=size)
        # A deploy resets its service's conditions, so they must all be read from the same place.
        covered &= ~self.world.service_series(self.groups, touching=self.missing & ~covered)
        if not (covered & self.missing).any():
            return
        taken = covered & (self.missing | self._unread)
        self._known_to[taken] = checkpoint.position
        self.missing &= ~taken
        self._unread &= ~taken
        self._places.append((checkpoint.index, checkpoint.position, checkpoint.time))
        self._waiting.append((checkpoint, taken))
        if not self.missing.any():
            self.index, self.position, self.time = min(self._places)
            self._held &= ~self._unread  # Nobody has supplied their past.
            if self._in_the_past:
                first = min((piece for piece, _ in self._waiting), key=lambda piece: piece.index)
                if first.version == self.world.catalog.version:
                    self._enter(self.world)
                else:
                    self._enter(its_world if its_world and first is checkpoint else World.unpack(first.world))
        self._restore_pieces()

    def _enter(self, world: World) -> None:
        self.beliefs = Beliefs(world, self._zone)
        self._fingerprints = Fingerprints(self.beliefs, self._wanted)

    def _restore_pieces(self) -> None:
        catalog, waiting, self._waiting = self.beliefs.world.catalog, self._waiting, []
        for piece, taken in waiting:
            if piece.version > catalog.version:
                self._waiting.append((piece, taken))
            else:
                taken[catalog.size :] = False
                self.beliefs.restore(piece.observed, taken)

    @property
    def _in_the_past(self) -> bool:
        return self.beliefs.world is not self.world

    @property
    def whole_from(self) -> int:
        """The index from which every series stands at the same place."""
        return max((index for index, _, _ in self._places), default=0)

    def replay(self, entries: Sequence[Entry]) -> None:
        if entries[0].index != self.index + 1:
            raise AssertionError(f"entry {entries[0].index} would leave a gap after {self.index}")
        events: list[Entry] = []
        for entry in entries:
            if entry.index in self.set_aside:
                continue
            if entry.count and entry.kind is Kind.EVENTS:
                events.append(entry)
            elif entry.holds_record:
                record = unpack_record(entry.payload)
                if isinstance(record, Retract | Configure):
                    self._fold(events)
                    events = []
                    if isinstance(record, Retract):
                        self._retract(record.retraction, entry.first)
                    else:
                        self._edit(record, entry)
        self._fold(events)
        self.index, self.position, self.time = entries[-1].index, entries[-1].last, entries[-1].time

    def _fold(self, events: list[Entry]) -> None:
        samples = Samples.read(events, self.beliefs.world)
        self.beliefs.seen.fold(samples.select(samples.positions > self._known_to[samples.series]))

    def _retract(self, retraction: Retraction, position: int) -> None:
        known_to = self._known_to
        series = [one for one in retraction.series if one < len(known_to) and known_to[one] < position]
        retract(self.beliefs.seen, msgspec.structs.replace(retraction, series=series), position)

    def _edit(self, edit: Configure, entry: Entry) -> None:
        version = self.beliefs.world.catalog.version
        refused = edit.replaces != version or entry.first <= self.refused_edits.get(version, 0)
        if refused or not self._in_the_past:
            return
        world = self.world
        if (
            version + 1 != world.catalog.version
        ):  # The present catalog numbers every earlier world's series too.
            catalog = msgspec.structs.replace(world.catalog, version=version + 1)
            world = World(*edit.applied_to(self.beliefs.world), catalog)
        self.beliefs.follow_edit(world, entry.first, entry.time)
        self._fingerprints = Fingerprints(self.beliefs, self._wanted)
        self._restore_pieces()

    def view(self) -> View:
        return self._fingerprints.view(self.position)

    def compare(self, view: View) -> Comparison | None:
        if not self.index or self.index < self.whole_from or self._in_the_past:
            return None
        return self._fingerprints.compare(view, self.position)

    def _state(self) -> Checkpoint:
        world = self.beliefs.world
        size, version = world.catalog.size, world.catalog.version
        observed = self.beliefs.seen.save(self._held[:size])
        return Checkpoint(2, self.index, self.position, self.time, size, observed, version, world.packed)

    def checkpoint(self) -> bytes:
        return msgspec.msgpack.encode(self._state())

    def capture(self) -> Parts:
        """The same checkpoint, to be read on another thread while the beliefs go on changing."""
        return self._captures.take(self._state(), _BULK)
