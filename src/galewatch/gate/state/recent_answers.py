"""The gate's latest answers to orders and patches, kept for the gateways that wait for them.

Nearly every patch is accepted at its own position, and a large fleet sends ten thousand a second. So those
travel and are kept as *runs*. An answer under the position `first` that names a later position stands for all
the patches from the one to the other. A repeat's answer names an earlier position, so it is never a run.
"""

from bisect import bisect_right, insort
from collections import deque
from collections.abc import Iterator, Mapping
from operator import itemgetter

from galewatch.gate.state.answers import ANSWERS_KEPT_S, ANSWERS_MAX
from galewatch.gate.state.memory import OrderAnswer

Runs = list[tuple[int, OrderAnswer]]
"""Answers by their first positions, in order."""
_first = itemgetter(0)


def answer_in(runs: Runs, position: int) -> OrderAnswer | None:
    if not (place := bisect_right(runs, position, key=_first)):
        return None
    first, answer = runs[place - 1]
    if answer.position > first:
        return OrderAnswer(position=position) if position <= answer.position else None
    return answer if position == first else None


class RecentAnswers(Mapping[int, OrderAnswer]):
    """Each record's answer, by its position."""

    def __init__(self) -> None:
        self._runs = Runs()
        self._passes = deque[tuple[float, int]]()
        """The steady time of each recent pass that had answers, and how many runs it had."""
        self._recent_count = 0

    def add(self, answers: Mapping[int, OrderAnswer], now: float) -> None:
        runs, passes, count = self._runs, self._passes, len(self._runs)
        for position, answer in answers.items():
            is_next = runs and runs[-1][0] < position == runs[-1][1].position + 1 == answer.position
            if is_next and _is_acceptance(*runs[-1]) and _is_acceptance(position, answer):
                runs[-1] = runs[-1][0], answer
            else:
                insort(runs, (position, answer), key=_first)
        passes.append((now, len(runs) - count))
        self._recent_count += len(runs) - count
        while passes[0][0] < now - ANSWERS_KEPT_S:
            self._recent_count -= passes.popleft()[1]
        del runs[: max(0, len(runs) - max(ANSWERS_MAX, self._recent_count))]

    def between(self, first: int, last: int) -> Runs:
        """Returns at least the runs that cover these positions."""
        start, stop = (bisect_right(self._runs, position, key=_first) for position in (first, last))
        return self._runs[max(0, start - 1) : stop]

    def __getitem__(self, position: int) -> OrderAnswer:
        if (answer := answer_in(self._runs, position)) is None:
            raise KeyError(position)
        return answer

    def __iter__(self) -> Iterator[int]:
        for first, answer in self._runs:
            yield from range(first, max(first, answer.position) + 1)

    def __len__(self) -> int:
        return sum(max(first, answer.position) - first + 1 for first, answer in self._runs)


def _is_acceptance(first: int, answer: OrderAnswer) -> bool:
    return answer.position >= first and answer == OrderAnswer(position=answer.position)
