"""Stands beside the whole `World`, and makes the plans by which consumers pick their rows. It does no IO.

It looks only at the rows that `doubtful.py` finds. If such a row turns out to mean what its number says, it
is left to be picked like any other.

Invariant: a consumer gets exactly the rows that `route_rows` would give it, were that shown every row.
"""

from bisect import bisect_left
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from galewatch.evidence.event import NO_HOST
from galewatch.evidence.frames.dealing import route_rows
from galewatch.evidence.frames.doubtful import InstanceKinds, doubtful_rows
from galewatch.evidence.frames.listed_rows import StatedSeries
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.plans import FleetShape, FrameRange, ReadBlock, RowPlan, Stretch, WantedRows
from galewatch.evidence.frames.provenance import LABELLED
from galewatch.evidence.frames.samples import PackedSamples, Samples
from galewatch.native.fold import IS_UP
from galewatch.native.library import Integers
from galewatch.native.pick import Marks, packed_bits
from galewatch.policy.catalog import STRAY, lengthened
from galewatch.policy.schema import Subject
from galewatch.policy.slices.audience import Bits, consumers_in
from galewatch.policy.slices.cutter import Cutter

SHARED_CHANGES_MAX = 4096
"""Consumers all get the same changes, up to so many. Of more, such as an epoch's, each gets only its own."""
_BEYOND_ALL = 2**63 - 1


class _Changes(NamedTuple):
    slots: Integers
    readers: Bits
    differences: Bits
    """For each slot: the consumers whose bit has changed."""

    def encoded(self, consumer: int | None = None) -> tuple[bytes, bytes]:
        own = slice(None) if consumer is None else np.flatnonzero(self.differences >> consumer & 1 != 0)
        return self.slots[own].astype(np.uint32).tobytes(), self.readers[own].astype(np.uint64).tobytes()


class _Stretch(NamedTuple):
    shared: Stretch
    large_changes: dict[Subject, _Changes]

    def of(self, consumer: int) -> Stretch:
        own = {of: changes.encoded(consumer) for of, changes in self.large_changes.items()}
        return replace(self.shared, readers=self.shared.readers | own) if own else self.shared


class RowPlanner:
    def __init__(self, cutter: Cutter, sends_frames: bool) -> None:
        """Plans carry their frames if it `sends_frames`, which suits consumers in the same process."""
        self._cutter, self._sends_frames = cutter, sends_frames
        self._told = {of: table.copy() for of, table in cutter.tables.items()}
        """The readers of each slot, as consumers will have them after the stretches so far."""
        self._kinds = InstanceKinds(cutter.world.catalog)
        cutter.take_rerouted()  # Both are current, and need only what follows.
        self._read_shape()
        self._stretches, self._withheld = list[_Stretch](), list[Integers]()
        self._named: dict[int, list[PackedSamples]] = {}
        self.begin(OpenedRun.read([]))

    def _read_shape(self) -> None:
        cutter = self._cutter
        policy, unread = cutter.world.policy, cutter.audience.unread(cutter.world.policy)
        catalog, blocks = cutter.world.catalog, []
        for block in catalog.blocks:
            is_read = block.is_declared_in(policy) and block.signal not in unread
            is_picked = is_read and policy.signals[block.signal].role == "sample"
            blocks.append(ReadBlock(block.of, block.start, block.stop, is_picked))
        self._shape = FleetShape(blocks, {of: len(table) for of, table in cutter.tables.items()})
        self._routes, self._stated = cutter.routes, StatedSeries(catalog, policy.signals)

    # Consumers that join

    def admit(self, consumer: int) -> None:
        """Takes a consumer that the cutter has just seated to have the right bits already."""
        for of, table in self._cutter.tables.items():
            told = self._told_like(of, table)
            told ^= (told ^ table) & told.dtype.type(1 << consumer)

    def opening(self, consumer: int) -> WantedRows:
        """Returns the bits of a consumer that has just been admitted."""
        bits = {
            of: packed_bits(table & table.dtype.type(1 << consumer) != 0)
            for of, table in self._cutter.tables.items()
        }
        return WantedRows(self._shape, bits)

    def _told_like(self, of: Subject, table: NDArray[Any]) -> NDArray[Any]:
        """Returns what has been told, at least as long and as wide as the table."""
        told = self._told[of]
        told = told.astype(np.promote_types(told.dtype, table.dtype), copy=False)
        told = self._told[of] = lengthened(told, len(table))
        return told

    # Runs

    def begin(self, run: OpenedRun, unlabelled_through: int = 0) -> None:
        """Takes the next frames. Those up to the index `unlabelled_through` have no variants of labels."""
        self._run, self._unlabelled_through = run, unlabelled_through
        self._firsts = [frame.entry.first for frame in run.frames]
        self._taken = self._routed = 0

    def route_before(self, end: int) -> None:
        """Settles who gets the rows before a position. Call it before any edit there."""
        start, stop = self._routed, bisect_left(self._firsts, end, self._routed)
        if start == stop:
            return
        self._routed, frames = stop, self._run.frames[start:stop]
        self._stretches.append(self._stretch_to(frames[-1].entry.last + 1))
        world, trusts_lists = self._cutter.world, not self._kinds.are_mixed
        if rows := doubtful_rows(frames, world, self._stated, trusts_lists, self._unlabelled_through):
            self._route_by_name(rows)

    def _stretch_to(self, end: int) -> _Stretch:
        cutter, shape, small, large = self._cutter, self._shape, {}, {}
        if cutter.routes is not self._routes:
            self._read_shape()
        (rerouted, is_reseated), catalog = cutter.take_rerouted(), cutter.world.catalog
        if self._kinds.epoch_start != catalog.epoch_start:
            self._kinds = InstanceKinds(catalog)
        elif "instance" in rerouted:
            self._kinds.add(catalog, rerouted["instance"])
        for of in cutter.tables if is_reseated else rerouted:
            changes = self._changes_among(of, None if is_reseated else rerouted[of])
            if len(changes.slots) > SHARED_CHANGES_MAX:
                large[of] = changes
            elif len(changes.slots):
                small[of] = changes.encoded()
        return _Stretch(Stretch(None if self._shape == shape else self._shape, small, end), large)

    def _changes_among(self, of: Subject, candidates: Integers | None) -> _Changes:
        """Finds the slots whose readers are not as told, and takes them as told. None stands for all."""
        table, among = self._cutter.tables[of], slice(None) if candidates is None else candidates
        told = self._told_like(of, table)
        differences = (told[among] ^ table[among]) & told.dtype.type(self._cutter.audience.everyone)
        told[among], places = table[among], np.flatnonzero(differences)
        slots = places if candidates is None else candidates.take(places)
        return _Changes(slots, table.take(slots), differences.take(places))

    def _route_by_name(self, sent: Samples) -> None:
        is_labelled = sent.frames[0].entry.index > self._unlabelled_through
        labelled = sent if is_labelled else sent.labelled_through(self._unlabelled_through)
        run, readers, stated = route_rows(labelled, self._cutter)
        are_named = _are_changed_or_special(sent, run)
        are_named[stated] = True
        readers[~are_named] = 0
        self._withheld.append(sent.positions.compress(are_named & (sent.series != STRAY)))
        for consumer, piece in run.deal(readers, self._cutter.audience.everyone).items():
            self._named.setdefault(consumer, []).append(piece)

    def finish(self) -> dict[int, RowPlan]:
        self.route_before(_BEYOND_ALL)
        return self.take()

    def take(self) -> dict[int, RowPlan]:
        """Returns each consumer's plan since the last call, or none at all if there is nothing to tell.
        With it a consumer's bits are those of this moment."""
        frames, self._taken = self._run.frames[self._taken : self._routed], self._routed
        last = self._stretch_to(0)
        stretches = self._stretches + [last] * bool(
            last.shared.readers or last.shared.shape or last.large_changes
        )
        if not stretches:
            return {}
        frame_range, contents = None, []
        if frames:
            first, final, rows = frames[0].entry, frames[-1].entry, sum(frame.entry.count for frame in frames)
            frame_range = FrameRange(first.index, final.index, first.first, final.last + 1, rows)
            contents = [OpenedRun(frames).content] if self._sends_frames else []
        withheld, named = b"".join(positions.tobytes() for positions in self._withheld), self._named
        self._stretches, self._withheld, self._named = [], [], {}
        plans = {}
        for consumer in consumers_in(self._cutter.audience.everyone):
            own = [stretch.of(consumer) for stretch in stretches]
            plans[consumer] = RowPlan(
                consumer, frame_range, own, withheld, named.get(consumer, []), [*contents]
            )
        return plans


def _are_changed_or_special(sent: Samples, resolved: Samples) -> Marks:
    """Says for each row whether a consumer that picked it from its frame would get something else."""
    are_named: Marks = (sent.series != resolved.series) | (sent.series == STRAY)
    are_named |= resolved.variants != (0 if sent.variants is None else sent.variants)
    are_named |= resolved.pods != (0 if sent.pods is None else np.where(sent.pods == NO_HOST, 0, sent.pods))
    if sent.kinships is not None:
        are_named |= sent.kinships >= LABELLED
    if sent.targets is not None:
        are_named |= sent.targets & IS_UP != 0
    return are_named
