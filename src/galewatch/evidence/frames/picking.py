"""Follows one consumer's plans, and picks its rows out of the frames. It does no IO."""

from dataclasses import replace
from itertools import accumulate

import numpy as np

from galewatch.errors import Malformed
from galewatch.evidence.event import NO_HOST
from galewatch.evidence.frames.opened import frames_in, gathered
from galewatch.evidence.frames.plans import FleetShape, FrameRange, RowPlan, Stretch, WantedRows
from galewatch.evidence.frames.samples import Samples
from galewatch.native.library import Integers
from galewatch.native.pick import PODS, Bits, PackedFrames, packed_bits
from galewatch.policy.schema import Subject


class RowPicker:
    def __init__(self, wanted: WantedRows) -> None:
        self._follow_shape(wanted.shape, wanted.bits)

    def _follow_shape(self, shape: FleetShape, by_slot: dict[Subject, bytes]) -> None:
        """It keeps each bit twice. A row needs only its series' bit, and a new shape needs the slots'."""
        self._by_slot = {of: Bits(by_slot[of], count) for of, count in shape.slots.items()}
        self._ranges = {of: list[tuple[int, int, int]]() for of in shape.slots}
        """Where the series of each sort of slot lie, for the blocks that are picked."""
        firsts = list(accumulate((block.stop - block.start for block in shape.blocks), initial=1))
        for block, first in zip(shape.blocks, firsts, strict=False):
            if block.is_picked:
                self._ranges[block.of].append((block.start, block.stop, first))
        are_wanted = np.zeros(firsts[-1], np.bool_)
        for of, ranges in self._ranges.items():
            are_own = self._by_slot[of].unpacked()
            for start, stop, first in ranges:
                are_wanted[first : first + stop - start] = are_own[start:stop]
        self._by_series = Bits(packed_bits(are_wanted), len(are_wanted))

    def _follow(self, stretch: Stretch, consumer: int) -> None:
        if stretch.shape:
            self._follow_shape(stretch.shape, {of: bits.packed() for of, bits in self._by_slot.items()})
        for of, (slots, readers) in stretch.readers.items():
            self._by_slot[of].follow_readers([(0, self._by_slot[of].size, 0)], slots, readers, consumer)
            self._by_series.follow_readers(self._ranges[of], slots, readers, consumer)

    def pick(self, plan: RowPlan) -> Samples | None:
        """Returns the consumer's rows in the fleet's numbers, or None if it has none. It must be given every
        plan, once and in order."""
        runs = _runs_within(plan.range, plan.frames) if plan.range else []
        found, start = [np.zeros(0, np.int64)], 0
        for stretch in plan.stretches:
            self._follow(stretch, plan.consumer)
            for frames in runs if stretch.end > start else ():
                found.append(frames.between(start, stretch.end).positions_among(self._by_series))
            start = stretch.end
        positions, named = np.concatenate(found), list(map(Samples.unpack, plan.named))
        if plan.withheld or named:
            positions = _amended(positions, np.frombuffer(plan.withheld, np.int64), named)
        return _rows_at(positions, runs, named) if len(positions) else None


def _amended(positions: Integers, withheld: Integers, named: list[Samples]) -> Integers:
    """Takes the withheld positions out, and puts those of the named rows in."""
    if len(positions):
        places = positions.searchsorted(withheld)
        positions = np.delete(positions, places[positions.take(places, mode="clip") == withheld])
    if named:
        added = np.concatenate([piece.positions for piece in named])
        positions = np.insert(positions, positions.searchsorted(added), added)
    return positions


def _runs_within(wanted: FrameRange, contents: list[bytes]) -> list[PackedFrames]:
    """Returns each frame of the range once, though the contents may overlap."""
    runs, start = [], wanted.start
    for content in contents:
        if len(frames := frames_in(content).between(start, wanted.end)):
            runs.append(frames)
            start = frames.end
    if start != wanted.end or sum(int(frames.table["count"].sum()) for frames in runs) != wanted.rows:
        raise Malformed(f"the frames from position {wanted.start} to {wanted.end} are not the planned ones")
    return runs


def _rows_at(positions: Integers, runs: list[PackedFrames], named: list[Samples]) -> Samples:
    """The rows that came by name take the place of what the frames have at their positions."""
    columns, stored = gathered(runs, positions)
    optional = list(stored)
    if (pods := optional[PODS]) is not None:
        pods[pods == NO_HOST] = 0
    spans = [span for frames in runs for span in frames.table[["first", "time"]].tolist()]
    samples = Samples(*columns, spans, {})
    for piece in named:
        rows = positions.searchsorted(piece.positions)
        samples.series[rows] = piece.series
        for number, resolved in enumerate(piece.optional_columns):
            if optional[number] is None and resolved is not None:
                optional[number] = np.zeros(len(positions), np.int64)
            if (column := optional[number]) is not None:
                column[rows] = 0 if resolved is None else resolved
        samples.versions.update(piece.versions)
        samples.strays.update(piece.strays)
        samples.stray_instances.update(piece.stray_instances)
        samples.labels.update(piece.labels)
    variants, pods, kinships, targets = (c if c is not None and c.any() else None for c in optional)
    return replace(samples, variants=variants, pods=pods, kinships=kinships, targets=targets)
