"""Clients' requests that await an answer. An append outlives the leadership that took it."""

from collections import deque
from typing import NamedTuple

import msgspec

from galewatch.log.entries import Appended, Entry, Head


class Declined(msgspec.Struct, frozen=True):
    """The request certainly had no effect."""

    reason: str
    overloaded: bool = False
    """Trying again at once would only make it worse."""
    outdated: bool = False
    """See `basis.py`."""


class Unknown(NamedTuple):
    """The append may or may not have committed."""

    reason: str


Answer = Appended | Head | Declined | Unknown


class _Waiting(msgspec.Struct):
    request: int
    term: int
    answer: Appended


class Requests:
    def __init__(self) -> None:
        self._answers: list[tuple[int, Answer]] = []
        self._appends: deque[_Waiting] = deque()

    def answer(self, request: int, answer: Answer) -> None:
        self._answers.append((request, answer))

    def answer_on_commit(self, request: int, term: int, answer: Appended) -> None:
        self._appends.append(_Waiting(request, term, answer))

    def committed(self, entries: list[Entry]) -> None:
        appends = self._appends
        for entry in entries:
            # Terms never fall along the log, so whatever an earlier term has not committed by now is lost.
            while appends and appends[0].term < entry.term:
                self.answer(appends.popleft().request, Declined("the leader changed before it committed"))
            while appends and appends[0].term == entry.term and appends[0].answer.index <= entry.index:
                waiting = appends.popleft()
                self.answer(waiting.request, waiting.answer)

    def lose_track(self) -> None:
        while self._appends:
            self.answer(
                self._appends.popleft().request, Unknown("the leader changed, and then fell far behind")
            )

    def take_answers(self) -> list[tuple[int, Answer]]:
        answers, self._answers = self._answers, []
        return answers
