"""Taking evidence back, for the gate and the replicas alike.

A retracted sample that is still in its buffer loses its value. A state that rests on one which has left the
buffer stands only if a whole run since the range agrees with it. Otherwise it is unknown, which supports no
action, until its next run. A variant whose firing is retracted owes no healthy run, and one whose recovery is
retracted owes it again. A clear one that is left with no whole healthy run is unknown too.

A rate's or a pattern's value rests on earlier events. So the values of one window after the range go too.
"""

import math

import msgspec
import numpy as np

from galewatch.native.layouts import (
    BLANK_MACHINE,
    CLEAR,
    DEPTH,
    MACHINE,
    OF_THE_SENDER,
    OWES,
    PATTERN,
    STRETCH,
    UNKNOWN,
)
from galewatch.native.table import ConditionTable


class Retraction(msgspec.Struct, frozen=True):
    series: list[int]
    """In the fleet's numbers."""
    first: int
    last: int
    last_time: float = math.inf
    """The log time at `last`. A sample that is dated later must have come later."""
    catalog_version: int = 0
    """Under which the series have these numbers."""
    names: tuple[str, str | None, str | None] | None = None
    """Its signal, service and host, for the samples of instances that are not listed yet."""

    def covers(self, position: int) -> bool:
        return self.first <= position <= self.last

    def takes(self, series: int, position: int) -> bool:
        return self.covers(position) and series in self.series

    def overlaps(self, positions: tuple[int, int]) -> bool:
        return self.first <= positions[1] and positions[0] <= self.last

    def undermines(self, proof: tuple[int, int], dated: float) -> bool:
        """Whether it reaches into the run that made a state, and into the newest whole run that agrees."""
        return self.overlaps(proof) and dated <= self.last_time


def retract_from(table: ConditionTable, slot: int, retraction: Retraction, position: int) -> bool:
    """Of one series, when the log is at `position`. Returns whether it may now read otherwise."""
    owing = table.owing.item(slot)
    for row in table.rows_of(slot):
        if table.rule.meter:
            _drop_marks(row, retraction, table.rule.meter)
        else:
            had_support = _has_support(table, row)
            table.set_debt(row, _retract_from(row, _widened(retraction, row, table.rule.window_s)))
            if had_support and not _has_support(table, row) and row["base_state"] == CLEAR:
                row["base_state"], row["base_dated"] = UNKNOWN, row["born"]
    return len(table.refresh(np.array([slot], np.int64), position)) > 0 or table.owing.item(slot) != owing


def _has_support(table: ConditionTable, row: np.void) -> bool:
    """Whether its state is anything more than the clear one in which every series starts."""
    (now,) = table.machines(np.array([row]))
    return bool(now["state"] != CLEAR or now["proof_first"] or now["dated"] > -math.inf)


def _widened(retraction: Retraction, row: np.void, window_s: float) -> Retraction:
    """So that it covers a row's values that were worked out from the events in its range."""
    if not window_s:
        return retraction
    last_time, positions = retraction.last_time + window_s, row["position"]
    later = positions[row["ts"][-DEPTH:] > last_time]
    last = later.min() - 1 if len(later) else positions.max()
    return msgspec.structs.replace(retraction, last=max(retraction.last, int(last)), last_time=last_time)


def _drop_marks(row: np.void, retraction: Retraction, meter: int) -> None:
    """A meter keeps no positions, so every mark goes that is not dated after the range. A pattern's count is
    then not known for as long as one of those is in the window."""
    marks = row["marks"].reshape(-1, 2)
    # A counter's marks have its sender's clock, which may be ahead.
    is_doubtful = marks[:, 0] <= retraction.last_time + max(0.0, marks[-1, 0] - row["heard"])
    if meter == PATTERN:
        row["ended"] = marks[is_doubtful, 0].max(initial=row["ended"])
    marks[is_doubtful] = 0


def _retract_from(row: np.void, retraction: Retraction) -> bool:
    """Returns whether the row owes a healthy run, if this leaves it unknown."""
    buffered_ts, owes = row["ts"][-DEPTH:], bool(row["flags"] & OWES)
    for place, at in enumerate(row["position"].tolist()):
        # A row from an earlier release may lack its samples' positions.
        if retraction.covers(at) if at else buffered_ts[place] <= retraction.last_time:
            row["value"][place] = math.nan
            owes &= bool(row["base_proof_first"])
    if "bad" in (row.dtype.names or ()):
        row["bad"][(retraction.first <= row["bad"]) & (row["bad"] <= retraction.last)] = 0
    if retraction.undermines((row["base_proof_first"], row["base_proof_last"]), row["base_dated"]):
        has_recovered = bool(row["base_state"] == CLEAR and row["base_fired_ts"] < math.inf)
        owes = has_recovered and retraction.first > _fired_from(row)
        for name in set(MACHINE.names or ()) - {"resets_owed", *OF_THE_SENDER}:
            row[f"base_{name}"] = BLANK_MACHINE.get(name, 0)
        row["base_state"] = UNKNOWN
    else:
        _keep_state(row, retraction)
    return owes


def _fired_from(row: np.void) -> int:
    """A position no later than that of the sample at which its base last fired."""
    if "trace" not in (row.dtype.names or ()):
        return 1
    stretches, fired_ts = STRETCH.iter_unpack(row["trace"].tobytes()), row["base_fired_ts"]
    return max([1, *(position for ts, _, position, _, count, *_ in stretches if count and ts <= fired_ts)])


def _keep_state(row: np.void, retraction: Retraction) -> None:
    """It rests on its first run or on its newest. A later retraction must find that the other has gone.

    A row that has always been clear, or that a deploy has reset, has no first run. An undo may still rest on
    its newest.
    """
    first, last = row["base_proof_first"], row["base_last_position"]
    if retraction.overlaps((row["base_first_position"], last)):
        row["base_count"] = 0
    if row["base_state"] == UNKNOWN or not (first or row["base_state"] == CLEAR):
        return
    if retraction.overlaps((first, row["base_proof_last"])):
        row["base_proof_last"] = max(last, row["base_proof_last"])
    elif retraction.undermines((first, last), row["base_dated"]):
        row["base_dated"] = -math.inf
