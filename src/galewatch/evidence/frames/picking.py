"""Follows one consumer's plans, and picks its rows out of the frames. It does no IO."""

from dataclasses import replace

import numpy as np

from galewatch.errors import Malformed
from galewatch.evidence.event import NO_HOST
from galewatch.evidence.frames.opened import frames_in, gathered
from galewatch.evidence.frames.plans import FleetShape, FrameRange, RowPlan, Stretch, WantedRows
from galewatch.evidence.frames.samples import Samples
from galewatch.native.library import Integers
from galewatch.native.pick import PODS, BlockBits, PackedFrames, SeriesBits, follow_readers
from galewatch.policy.catalog import lengthened


class RowPicker:
    def __init__(self, wanted: WantedRows) -> None:
        self._bits = {of: np.frombuffer(bits, np.uint8).copy() for of, bits in wanted.bits.items()}
        self._follow_shape(wanted.shape)

    def _follow_shape(self, shape: FleetShape) -> None:
        bits = self._bits = {
            of: lengthened(self._bits[of], (count + 7) // 8) for of, count in shape.slots.items()
        }
        blocks = [BlockBits(b.start, b.stop, bits[b.of] if b.is_picked else False) for b in shape.blocks]
        self._wanted = SeriesBits(False, blocks)

    def _follow(self, stretch: Stretch, consumer: int) -> None:
        if stretch.shape:
            self._follow_shape(stretch.shape)
        for of, (slots, readers) in stretch.readers.items():
            follow_readers(self._bits[of], slots, readers, consumer)

    def pick(self, plan: RowPlan) -> Samples | None:
        """Returns the consumer's rows in the fleet's numbers, or None if it has none. It must be given every
        plan, once and in order."""
        runs = _runs_within(plan.range, plan.frames) if plan.range else []
        base, end = (plan.range.start, plan.range.end) if plan.range else (0, 0)
        marks, start = np.zeros(end - base, np.bool_), base
        for stretch in plan.stretches:
            self._follow(stretch, plan.consumer)
            for frames in runs if stretch.end > start else ():
                frames.between(start, stretch.end).mark_by_series(self._wanted, marks, base)
            start = stretch.end
        named = list(map(Samples.unpack, plan.named))
        marks[np.frombuffer(plan.withheld, np.int64) - base] = False
        for piece in named:
            marks[piece.positions - base] = True
        if not len(positions := np.flatnonzero(marks) + base):
            return None
        return _rows_at(positions, runs, named)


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
