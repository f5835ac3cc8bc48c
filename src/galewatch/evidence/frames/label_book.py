"""Finds the labels of stored telemetry, for readers of the log.

A gateway stores a series' labels with one sample, and gives later samples that one's position.
`ingest/labelling.py` says when it stores them again.
"""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np

from galewatch.evidence.frames.frame import Frame
from galewatch.log.entries import Entry, Kind

Fetch = Callable[[int], Awaitable[Sequence[Entry]]]
"""Gives entries from the one that has a position, or none if that cannot be read."""


class Sent(NamedTuple):
    labels: dict[str, str]
    known: int
    """The `provenance` of the row that has them."""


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
        """Afterwards `at` has each that the log could give. It gives up on older ones once one is missing."""
        is_readable = True
        for position in sorted(set(positions).difference([0]), reverse=True):
            if position not in self._by_position:
                entries = await fetch(position) if is_readable else ()
                is_readable = bool(entries)
                for entry in entries:
                    if entry.kind is Kind.EVENTS and entry.count:
                        self.learn(Frame(entry))
                self._by_position.setdefault(position, None)
