"""The replay's place in the log, and the work that is planned for later positions."""

import enum
import heapq
import itertools
from collections.abc import Callable

from galewatch_lab.check.reading.log import Log


class Step(enum.IntEnum):
    """At one position, work is done in this order."""

    SILENCE = 0
    COUNT = 1
    EVENT = 2
    ORDER = 3
    FINISH = 4
    REVIEW = 5
    DECISION = 6
    PREFIX = 7


class Agenda:
    def __init__(self, log: Log) -> None:
        self.position = 0
        self.steps_taken = 0
        """Counts the work that has been done, but for reviews."""
        self.planned: list[tuple[int, Step, int, Callable[[], object]]] = []
        """A heap."""
        self._log, self._order = log, itertools.count()

    @property
    def time(self) -> float:
        return self._log.time_at(self.position)

    def at(self, position: int, step: Step, work: Callable[[], object]) -> None:
        heapq.heappush(self.planned, (position, step, next(self._order), work))

    def work_until(self, position: int, last: Step) -> None:
        while self.planned and self.planned[0][:2] <= (position, last):
            at, step, _, work = heapq.heappop(self.planned)
            self.steps_taken += step is not Step.REVIEW
            self.position = max(self.position, at)
            work()
        self.position = position
