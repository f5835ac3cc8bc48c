"""The series that left the inventory unwell. Their evidence is forgotten, but their departure is not."""

import math
from collections import defaultdict
from typing import NamedTuple

from galewatch_lab.check.evidence.series import SeriesHistory
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.policy import Condition


class Departure(NamedTuple):
    """One variant of a series left while it may have been unwell under one condition."""

    number: int
    variant: int
    condition_name: str
    condition: Condition
    is_sure: bool
    position: int


class Absences:
    def __init__(self) -> None:
        self.departures: dict[Subject, list[Departure]] = defaultdict(list)
        self.left_time: dict[Subject, float] = {}
        """When an unwell series last left each subject."""
        self.last_left: dict[tuple[Subject, str], int] = {}
        """By subject and signal: the position at which a series last left, well or not."""
        self.last_heard: dict[tuple[Subject, str], float] = defaultdict(lambda: -math.inf)
        """By signal: the date of the newest sample of the series that have left each subject."""

    def leave(
        self,
        number: int,
        series: tuple[SeriesHistory, list[Subject]],
        conditions: dict[str, Condition],
        position: int,
        time: float,
    ) -> None:
        """Notes that a series has left. `conditions` are those on its signal, by name."""
        history, subjects = series
        for name, declared in conditions.items():
            alternatives = [each for each in declared.alternatives() if each in history]
            for variant, own in history.labelled.items() if alternatives else ():
                folds = [own.own(condition) for condition in alternatives]
                is_sure = all(fold.is_unwell(surely=True) for fold in folds)
                for subject in subjects:
                    key = subject, declared.signal
                    self.last_heard[key] = max(self.last_heard[key], own.newest)
                    self.last_left[key] = position
                    if any(fold.is_unwell(surely=False) for fold in folds):
                        departure = Departure(number, variant, name, declared, is_sure, position)
                        self.departures[subject].append(departure)
                        self.left_time[subject] = time
