"""Whether the condition that a rollback rests on fires, for any series of the fleet.

A series that only alerts speak of has no summary, so this is all that is known of it. A worker has it from
its own fold for the series that its groups read, and from other workers for the rest.
"""

import math

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.observations import Observations
from galewatch.native.library import Floats, Integers
from galewatch.replica.causes.summaries import Summaries


class Conditions:
    """For one signal, and for a moment only. Series are given by slot."""

    def __init__(self, seen: Observations, summaries: Summaries, signal: str) -> None:
        self._seen, self._series, span = seen, seen.world.series[signal], summaries.spans[signal]
        self._rows, self._told = summaries.rows[span], summaries.told[span]
        self._name = summaries.symptoms[signal].condition
        self._table = seen.tables.by_condition[self._name]

    def fired_ts(self, slots: Integers) -> Floats:
        """Infinity where it does not fire, and NaN where nothing is known.

        Where it fires and there is no summary: since when. With one, which has that, it is minus infinity.
        """
        series, fires = self._series[slots], self._table.firing[slots] > 0
        found = np.where(fires, -math.inf, np.where(self._table.first[slots] > 0, math.inf, math.nan))
        for at in np.flatnonzero(fires & (self._rows["heard"][slots] == -math.inf)).tolist():
            found[at] = min(self._seen.reading(series.item(at), self._name).fired_ts, self._seen.time)
        return np.where(self._is_told(slots), self._told["fired_ts"][slots], found)

    def fire(self) -> NDArray[np.bool_]:
        """For every slot."""
        fires: NDArray[np.bool_] = self._table.firing[: len(self._series)] > 0
        told = np.flatnonzero(self._is_told(slice(None)))
        fires[told] = self._told["fired_ts"][told] < math.inf
        return fires

    def _is_told(self, slots: Integers | slice) -> NDArray[np.bool_]:
        told_at: Floats = self._told["at"][slots]
        return told_at > max(0.0, self._seen.time - self._seen.world.policy.unknown_after_s)
