"""The series that left the inventory unwell. Their evidence is forgotten, but a veto is not."""

import math
from collections import defaultdict
from dataclasses import dataclass

from galewatch.lab.check.evidence.conditions import Fold, State
from galewatch.lab.check.evidence.series import SeriesHistory
from galewatch.lab.check.fleet import Subject
from galewatch.lab.check.policy import Condition

NOTICED_WITHIN_S = 12.0
"""A series that returns starts clear, so its healthy run changes no state, and may be noticed this late."""


@dataclass(eq=False)
class Debt:
    """Of one variant, for one condition."""

    number: int
    version: str | None
    """Of its instance. One that returns with another is a replacement."""
    condition: Condition
    variant: int
    is_sure: bool
    left_at: int
    back_at: float = math.inf
    """A position, as `left_at` is."""
    history: SeriesHistory | None = None
    """Since it came back."""
    well_since: float = math.inf

    def _fold(self) -> Fold | None:
        series = self.history.known(self.variant) if self.history else None
        return series.own(self.condition) if series else None

    def is_unpaid(self, time: float, surely: bool) -> bool:
        fold = self._fold()
        if fold is None or not fold.was_well_since(0):
            return self.is_sure or not surely
        if fold.possible != State.CLEAR:
            self.well_since = math.inf
            return not surely
        self.well_since = min(self.well_since, time)
        return not surely and time < self.well_since + NOTICED_WITHIN_S


class Absences:
    def __init__(self) -> None:
        self.debts: dict[Subject, list[Debt]] = defaultdict(list)
        self.left_time: dict[Subject, float] = {}
        """When an unwell series last left each subject."""
        self.last_heard: dict[tuple[Subject, str], float] = defaultdict(lambda: -math.inf)
        """By signal: the date of the newest sample of the series that have left each subject."""

    def leave(
        self,
        number: int,
        version: str | None,
        series: tuple[SeriesHistory, list[Subject]],
        conditions: list[Condition],
        position: int,
        time: float,
    ) -> None:
        history, subjects = series
        for subject in subjects:
            earlier = [each for each in self.debts[subject] if each.number == number and each.history]
            owed = {
                (each.condition, each.variant): each.is_unpaid(time, surely=True)
                for each in earlier
                if each.is_unpaid(time, surely=False)
            }
            for condition in conditions:
                for variant, own in history.labelled.items():
                    key, fold = (subject, condition.signal), own.own(condition)
                    self.last_heard[key] = max(self.last_heard[key], own.newest)
                    if fold.is_unwell(surely=False) and not owed.get((condition, variant)):
                        owed[condition, variant] = fold.is_unwell(surely=True)
            self.debts[subject] = [each for each in self.debts[subject] if each not in earlier]
            self.debts[subject] += [
                Debt(number, version, *key, is_sure, position) for key, is_sure in owed.items()
            ]
            if owed:
                self.left_time[subject] = time

    def join(
        self, number: int, version: str | None, series: tuple[SeriesHistory, list[Subject]], position: int
    ) -> None:
        for debt in (each for subject in series[1] for each in self.debts.get(subject, ())):
            if (debt.number, debt.version) == (number, version):
                debt.history, debt.back_at = series[0], position
