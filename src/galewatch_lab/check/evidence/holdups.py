"""Whose silence need not count, because Galewatch itself may be keeping its heartbeats out.

That is so while a gateway says that it holds back a channel by which the target's heartbeats of that signal
have lately come. And it is so while every gateway that has lately taken them is late with the record that it
promised, or has been back for less time than it was late, up to a minute.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable
from typing import NamedTuple

from galewatch_lab.check.api import Heartbeats, Note
from galewatch_lab.check.fleet import Subject

LATELY_S = 240.0
"""Before the newest word on a target's heartbeats."""
BACKOFF_S_MAX = 60.0


class HeldUp(NamedTuple):
    """Signals, each with a target."""

    refused: set[tuple[str, Subject]]
    cut_off: set[tuple[str, Subject]]

    def covers(self, signal: str, subjects: list[Subject]) -> bool:
        """An instance has two subjects: its service, and then its host."""
        return (signal, subjects[0]) in self.refused or any((signal, one) in self.cut_off for one in subjects)


class Holdups:
    def __init__(self, notes: list[tuple[int, Note]], time_at: Callable[[int], float]) -> None:
        self._unread = deque((at, note) for at, note in notes if isinstance(note, Heartbeats))
        self._time_at = time_at
        self._ways = defaultdict[tuple[str, Subject], dict[tuple[str, str], float]](dict)
        """When each channel and gateway last named the signal and the target."""
        self._promised: dict[str, float] = {}
        self._backs_off_until: dict[str, float] = {}

    def since_last_asked(self, position: int, time: float) -> HeldUp | None:
        """`time` is that of the position."""
        held_back, late = set[str](), set[str]()
        while self._unread and self._unread[0][0] <= position:
            at, note = self._unread.popleft()
            if (late_s := (said := self._time_at(at)) - self._promised.get(note.gateway, math.inf)) > 0:
                late.add(note.gateway)
                until = max(said + min(late_s, BACKOFF_S_MAX), self._backs_off_until.get(note.gateway, said))
                self._backs_off_until[note.gateway] = until
            self._promised[note.gateway] = said + (note.next_within_s or math.inf)
            held_back.update(note.held_back)
            self._note_ways(note, said)
        late.update(gateway for gateway, promised in self._promised.items() if promised < time)
        late.update(gateway for gateway, until in self._backs_off_until.items() if time <= until)
        if not (held_back or late):
            return None
        return HeldUp(
            {key for key, ways in self._ways.items() if any(channel in held_back for channel, _ in ways)},
            {key for key, ways in self._ways.items() if all(gateway in late for _, gateway in ways)},
        )

    def _note_ways(self, note: Heartbeats, said: float) -> None:
        for channel, by_signal in note.came.items():
            for signal, came in by_signal.items():
                for key in ((signal, Subject(of, id_)) for of, ids in came.items() for id_ in ids):
                    lately = {way: then for way, then in self._ways[key].items() if said - then < LATELY_S}
                    self._ways[key] = lately | {(channel, note.gateway): said}
