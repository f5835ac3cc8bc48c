"""Finds the labels of telemetry that 0.8.0 stored, for readers of the log.

That release stored a series' labels with one sample, and gave those of the next 15 minutes its position.
"""

import contextlib
from collections.abc import Awaitable, Callable, Iterable, Sequence

import numpy as np

from galewatch.errors import Expired
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.label_table import Sent
from galewatch.log.entries import Entry, Kind

Fetch = Callable[[int], Awaitable[Sequence[Entry]]]
"""Gives entries from the one that has a position. It raises `Expired` if that has been deleted."""


class LabelBook:
    def __init__(self) -> None:
        self._by_position: dict[int, Sent | None] = {}

    def at(self, position: int) -> Sent | None:
        """`position` is from `Frame.labelled_at`."""
        return self._by_position.get(position)

    def learn(self, frame: Frame) -> None:
        if (places := frame.labelled_at) is None:
            return
        first, kinships = frame.entry.first, frame.kinships()
        for row in np.flatnonzero(places == first + np.arange(len(places))).tolist():
            known = 0 if kinships is None else kinships.item(row)
            self._by_position[first + row] = Sent(frame.details[row].labels or {}, known)

    async def look_up(self, positions: Iterable[int], fetch: Fetch) -> None:
        """Afterwards `at` has each that has not expired. It raises if one cannot be read for now."""
        has_expired = False
        for position in sorted(set(positions).difference([0]), reverse=True):
            if position not in self._by_position:
                entries: Sequence[Entry] = ()
                with contextlib.suppress(Expired):
                    entries = () if has_expired else await fetch(position)
                has_expired = not entries  # And so have all earlier ones.
                for entry in entries:
                    if entry.kind is Kind.EVENTS and entry.count:
                        self.learn(Frame(entry))
                self._by_position.setdefault(position, None)
