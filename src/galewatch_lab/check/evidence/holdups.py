"""Whose silence need not count, because Galewatch itself may be keeping its heartbeats out.

That is so while a gateway says that it holds back a channel by which the target's heartbeats have lately
come, and while every gateway that has lately taken them is late with the record that it promised.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable

from galewatch_lab.check.api import Heartbeats, Note
from galewatch_lab.check.fleet import Subject

LATELY_S = 240.0
"""Before the newest word on a target's heartbeats."""


class Holdups:
    def __init__(self, notes: list[tuple[int, Note]], time_at: Callable[[int], float]) -> None:
        self._unread = deque((at, note) for at, note in notes if isinstance(note, Heartbeats))
        self._time_at = time_at
        self._ways = defaultdict[Subject, dict[tuple[str, str], float]](dict)
        """When each channel and gateway last named the target."""
        self._promised: dict[str, float] = {}

    def since_last_asked(self, position: int, time: float) -> set[Subject]:
        """Returns the targets that have been held up. `time` is that of the position."""
        held_back, late = set[str](), set[str]()
        while self._unread and self._unread[0][0] <= position:
            at, note = self._unread.popleft()
            if self._promised.get(note.gateway, math.inf) < (said := self._time_at(at)):
                late.add(note.gateway)
            self._promised[note.gateway] = said + (note.next_within_s or math.inf)
            held_back.update(note.held_back)
            for channel, came in note.came.items():
                for subject in (Subject(of, id_) for of, ids in came.items() for id_ in ids):
                    lately = {
                        way: then for way, then in self._ways[subject].items() if said - then < LATELY_S
                    }
                    self._ways[subject] = lately | {(channel, note.gateway): said}
        late.update(gateway for gateway, promised in self._promised.items() if promised < time)
        return {
            subject
            for subject, ways in (self._ways.items() if held_back or late else ())
            if any(channel in held_back for channel, _ in ways) or all(one in late for _, one in ways)
        }
