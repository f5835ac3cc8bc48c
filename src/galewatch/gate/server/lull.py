"""Lets a gate fold two rounds in one pass while nothing in them is urgent. It does no IO.

A pass costs each of a gate's processes a wake-up, and so it does the workers and gateways that wait for it.
No decision depends on where passes end.
"""

from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.orders import type_of
from galewatch.log.settings import Settings

PASS_S = 2 * Settings.round_s
"""Passes fall on a grid of steady time, so that the gates whose marks must agree fold at the same entry."""
STEADY_POSITIONS_MIN = 1000
"""In the last stretch of the grid. With fewer, there is little to save."""
_HURRIED_ROUND_S = Settings.round_s / 2
_UNHURRIED = {None, b"report", b"change", b"claim", b"result", b"steps", b"paged"}


class Lull:
    def __init__(self, positions_max: int) -> None:
        self._entries: list[Entry] = []
        self.is_due = False
        """Whether the entries should be folded now. Otherwise they may wait for more, up to `PASS_S`."""
        self._positions_max, self._awaited, self._ticked = positions_max, 0, 0.0
        self._stretch, self._stretch_began_at, self._is_steady = 0.0, 0, False

    def __bool__(self) -> bool:
        return bool(self._entries)

    def add(self, entries: list[Entry]) -> None:
        if not entries:
            return
        self._entries += entries
        first, last, types = self._entries[0], entries[-1], set(map(type_of, entries))
        if is_new := (stretch := last.steady // PASS_S) != self._stretch:
            positions = last.last - self._stretch_began_at
            # Once each round fills a pass, a wait would only hold back the end of a round.
            is_modest = STEADY_POSITIONS_MIN <= positions < 2 * self._positions_max
            self._is_steady = stretch == self._stretch + 1 and is_modest
            self._stretch, self._stretch_began_at = stretch, last.last
        # The leader ends a round early for a claim, and for a patch whose sender waits for each answer.
        is_hurried = last.steady - self._ticked < _HURRIED_ROUND_S and not types <= {None, b"report"}
        if last.kind is Kind.TICK:
            self._ticked = last.steady
        self.is_due |= (
            is_new
            or is_hurried
            or not (self._is_steady and types <= _UNHURRIED)
            or first.index <= self._awaited
            or last.last - first.first >= self._positions_max
        )

    def hurry(self, index: int) -> bool:
        """Somebody waits for the gate to reach this index. Returns whether that makes the entries due."""
        self._awaited = max(self._awaited, index)
        if self.is_due or not self._entries or self._entries[0].index > index:
            return False
        self.is_due = True
        return True

    def take(self) -> list[Entry]:
        entries, self._entries, self.is_due = self._entries, [], False
        return entries
