"""Taking evidence back, for the gate and the replicas alike.

A retracted sample that is still in its buffer loses its value. A state that rests on one which has left the
buffer stands only if a whole run since the range agrees with it. Otherwise it is unknown, which supports no
action, until its next run.
"""

import math

import msgspec

from galewatch_compat.release_0_5_0.evidence.conditions import UNKNOWN, Machine
from galewatch_compat.release_0_5_0.evidence.observations import Observations
from galewatch_compat.release_0_5_0.evidence.releases import Notice, Proof
from galewatch_compat.release_0_5_0.evidence.tracks import Change, Tracks


class Retraction(msgspec.Struct, frozen=True):
    series: list[int]
    first: int
    last: int
    last_time: float = math.inf
    """The log time at `last`. Buffers keep few positions, but a sample dated later must have come later."""
    catalog_version: int = 0
    """Under which the series have these numbers."""

    def covers(self, position: int) -> bool:
        return self.first <= position <= self.last

    def takes(self, series: int, position: int) -> bool:
        return self.covers(position) and series in self.series

    def overlaps(self, positions: tuple[int, int]) -> bool:
        return self.first <= positions[1] and positions[0] <= self.last

    def undermines(self, proof: tuple[int, int], dated: float) -> bool:
        """Whether it reaches into the run that made a state, and into the newest whole run that agrees."""
        return self.overlaps(proof) and dated <= self.last_time


def retract(seen: Observations, retraction: Retraction, position: int) -> None:
    """Applies the retraction that the log holds at `position`."""
    taken, tracks = set(retraction.series), seen.tracks
    for series in retraction.series:
        if old := seen.facts.get(series):
            new = seen.facts[series] = old.without(retraction.first, retraction.last)
            seen.note(series, position, Change.NONE if new.says_the_same(old) else Change.STATE)
        changes = [_retract_from(tracks, series, row, retraction, position) for row in tracks.rows_of(series)]
        seen.note(series, position, max(changes, default=Change.NONE))

    def left(notice: Notice) -> list[Proof]:
        return [
            p
            for p in notice.proofs
            if p.series not in taken or not retraction.undermines(p.positions, p.dated)
        ]

    for series in sorted(
        {seen.world.deploy_series_of(one) for one in taken} & seen.histories.by_series.keys()
    ):
        if seen.deploys.revise(series, left):
            seen.note(series, position)


def _retract_from(tracks: Tracks, series: int, row: int, retraction: Retraction, position: int) -> Change:
    track = tracks.caught_up(series, row)
    for place, (ts, at, _) in enumerate(tracks.buffer(row, track)):
        if retraction.covers(at) if at else ts <= retraction.last_time:
            tracks.table.rows["value"][row, place] = math.nan
    bases = {}
    for name, cell in track.cells.items():
        base = bases[name] = msgspec.structs.replace(cell.base)
        if retraction.undermines(base.proof, base.dated):
            bases[name] = Machine(UNKNOWN, reset=base.reset)
        elif retraction.overlaps(base.positions):
            base.end_run()
    return tracks.work_out(series, row, track, position, bases)
