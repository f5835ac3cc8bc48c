"""Where the gate stands in the log, and which prefixes are fresh from there."""

import math
from bisect import bisect_right
from typing import NamedTuple

import msgspec

from galewatch.log.entries import Entry

LAG_ENTRIES_MAX = 500
LAG_S_MAX = 2.0
DOWN_S = 5.0
"""A gap between two leaders that is longer than any failover: the cluster had no majority."""
STEP_S_MIN = 2
"""A smaller jump of log time may come from a delay in reading the members' clocks."""


class Moment(NamedTuple):
    time: float
    steady: float


class Lapse(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a clock has moved on, for a copy of it that sees no entries."""

    log_index: int
    term: int
    position: int
    time: float
    steady: float
    resumed: float
    added: list[tuple[int, float]]
    recent_count: int


class Clock(msgspec.Struct):
    index: int = 0
    term: int = 0
    position: int = 0
    time: float = 0
    steady: float = 0
    recent: list[tuple[int, float]] = []
    """Each time that this term's entries of the last `LAG_S_MAX` have, after the first position that has it.
    The oldest comes first."""
    resumed: float = -math.inf
    """The time of the first entry since the cluster was last down."""
    stepped_s: int = 0
    """How far log time has jumped while no leader saw such time pass, since this was last taken."""

    def advance(self, entry: Entry) -> None:
        time, recent = entry.time, self.recent
        if (
            recent
            and recent[-1][1] == time == self.time
            and entry.steady == self.steady
            and entry.term == self.term
        ):
            self.index, self.position = entry.index, entry.last  # A round's records all have the same times.
            return
        if entry.term != self.term:
            # Nobody knows how long the gap between two leaders was.
            self.recent.clear()
            self.resumed = entry.time if entry.time - self.time > DOWN_S else self.resumed
        if (
            self.index
            and (step_s := round((entry.time - self.time) - (entry.steady - self.steady))) >= STEP_S_MIN
        ):
            self.stepped_s += step_s
        self.index, self.term, self.position = entry.index, entry.term, entry.last
        self.time, self.steady = entry.time, entry.steady
        if entry.count:
            self.recent.append((entry.first, entry.time))
        while self.recent and self.time - self.recent[0][1] > LAG_S_MAX:
            del self.recent[0]

    def take_step_s(self) -> int:
        step_s, self.stepped_s = self.stepped_s, 0
        return step_s

    def since(self, position: int) -> Lapse:
        added = self.recent[bisect_right(self.recent, (position, math.inf)) :]
        place = self.index, self.term, self.position, self.time, self.steady
        return Lapse(*place, self.resumed, added, len(self.recent))

    def follow(self, lapse: Lapse) -> None:
        self.index, self.term, self.position = lapse.log_index, lapse.term, lapse.position
        self.time, self.steady, self.resumed = lapse.time, lapse.steady, lapse.resumed
        self.recent += lapse.added
        del self.recent[: len(self.recent) - lapse.recent_count]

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
        following = bisect_right(self.recent, (prefix + 1, math.inf)) - 1
        return (
            self.time - self.recent[following][1] if following >= 0 and prefix < self.position else math.inf
        )
