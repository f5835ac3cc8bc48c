"""Where the gate stands in the log, and which prefixes are fresh from there."""

import math
from bisect import bisect_right
from operator import itemgetter
from typing import NamedTuple

import msgspec

from galewatch_compat.release_0_5_0.log.entries import Entry

LAG_ENTRIES_MAX = 500
LAG_S_MAX = 2.0


class Moment(NamedTuple):
    time: float
    steady: float


class Clock(msgspec.Struct):
    index: int = 0
    term: int = 0
    position: int = 0
    time: float = 0
    steady: float = 0
    recent: list[tuple[int, float]] = []
    """The first position and the time of this term's entries of the last `LAG_S_MAX`, oldest first."""

    def advance(self, entry: Entry) -> None:
        if entry.term != self.term:
            # Nobody knows how long the gap between two leaders was.
            self.recent.clear()
        self.index, self.term, self.position = entry.index, entry.term, entry.last
        self.time, self.steady = entry.time, entry.steady
        if entry.count:
            self.recent.append((entry.first, entry.time))
        while self.recent and self.time - self.recent[0][1] > LAG_S_MAX:
            del self.recent[0]

    @property
    def now(self) -> Moment:
        return Moment(self.time, self.steady)

    def left_s(self, moment: Moment, wait_s: float) -> float:
        """Of a wait that began then. It must pass on both clocks, so that no jump of log time shortens it."""
        return wait_s - min(self.time - moment.time, self.steady - moment.steady)

    def is_fresh(self, prefix: int) -> bool:
        """Whether a decision at the current position may rely on this prefix."""
        if prefix >= self.position:
            return False
        if self.position - 1 - prefix <= LAG_ENTRIES_MAX:
            return True
        return self.age_s(prefix) <= LAG_S_MAX

    def age_s(self, prefix: int) -> float:
        """How old the entry after a prefix is. Infinite if it is not among this term's recent ones."""
        following = bisect_right(self.recent, prefix + 1, key=itemgetter(0)) - 1
        return (
            self.time - self.recent[following][1] if following >= 0 and prefix < self.position else math.inf
        )
