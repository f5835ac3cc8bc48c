"""When, within the window of a rate or a pattern, the errors came. `native/meters.h` keeps the marks."""

import math
from collections.abc import Iterator

import numpy as np

from galewatch.native.layouts import PATTERN
from galewatch.native.table import ConditionTable
from galewatch.native.table_layout import Rule

ROUNDING_S = 1e-6
"""As in `native/machine.h`."""
Mark = tuple[float, float]
"""A `ts` and a value."""


def errors_since(
    meter: ConditionTable, table: ConditionTable, slot: int, variant: int, run: tuple[float, float]
) -> float:
    """The latest time such that the events from then until a run's end are bad by themselves. Minus infinity
    if the marks do not show one. `table` is the condition's, and `run` has its first and last `ts`."""
    measured, judged = _row(meter, slot, variant), _row(table, slot, variant)
    if measured is None or judged is None:
        return -math.inf
    rule, (first, last) = table.rule_at(slot), run
    if not (marks := [(ts, value) for ts, value in measured["marks"].reshape(-1, 2).tolist() if ts]):
        return -math.inf
    if meter.rule.meter == PATTERN:
        matches = enumerate((ts for ts, _ in reversed(marks) if ts <= last), 1)
        return next((ts for count, ts in matches if rule.fires_sign > 0 and _is_bad(count, rule)), -math.inf)
    # A counter's marks have its sender's clock, which may be ahead.
    ahead_s, window_s = max(0.0, marks[-1][0] - float(measured["heard"])), meter.rule.window_s
    totals = {ts - ahead_s: total for ts, total in (*_totals_behind(judged, marks, window_s), *marks)}
    end, *starts = sorted((ts for ts in totals if ts <= last + ROUNDING_S), reverse=True) or [last]
    for start in starts:
        # Too many must be too many for a whole window. Too few must be so for a whole run.
        span_s = max(window_s, end - start) if rule.fires_sign > 0 else end - start
        if _is_bad((totals[end] - totals[start]) / span_s, rule) and (rule.fires_sign > 0 or start <= first):
            return float(start)
    return -math.inf


def _is_bad(value: float, rule: Rule) -> bool:
    return rule.fires_sign * value > rule.fires


def _row(table: ConditionTable, slot: int, variant: int) -> np.void | None:
    rows = np.frombuffer(table.parted_rows(slot), table.row_type)
    return next((row for row in rows if row["variant"] == variant), None)


def _totals_behind(row: np.void, marks: list[Mark], window_s: float) -> Iterator[Mark]:
    """Marks are up to a quarter of a window apart. The last few rates give the counter in between."""
    for ts, rate in zip(row["sent_ts"].tolist(), row["value"].tolist(), strict=True):
        bases = [one for one in marks if ts - one[0] >= window_s - ROUNDING_S]
        if bases and not math.isnan(rate):
            yield ts, bases[-1][1] + rate * (ts - bases[-1][0])
