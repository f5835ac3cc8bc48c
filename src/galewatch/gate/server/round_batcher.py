"""Lets a gate fold two rounds in one pass while nothing in them is urgent. It does no IO.

A pass costs each of a gate's processes a wake-up, and so it does the workers and gateways that wait for it.
So a gate folds on a *beat*, and between beats only what somebody waits for, such as a vote on an open slot.
Workers hear of its passes on the same beat. A timer of their own would add its wait to the gate's.

No decision depends on where passes end.
"""

import math
from collections import deque
from itertools import islice

import msgspec

from galewatch.gate.api import CaseQuestion
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.orders import type_of
from galewatch.log.settings import LogSettings
from galewatch.policy.world import Need

PASS_S = 2 * LogSettings.round_s
"""Passes fall on a grid of steady time, so that the gates whose marks must agree fold at the same entry."""
STEADY_POSITIONS_MIN = 1000
"""In the last stretch of the grid. With fewer, there is little to save."""
_HURRIED_ROUND_S = LogSettings.round_s / 2
_QUESTIONS_READ_MAX = 64
"""A flood leaves thousands standing. A slot that waits only for prefixes is among the last that changed."""
_UNHURRIED = {None, b"report", b"change", b"claim", b"result", b"steps", b"paged"}


class _Vote(msgspec.Struct, gc=False):
    need: Need


class _Report(msgspec.Struct, gc=False):
    proposals: list[_Vote] = []


_reports = msgspec.msgpack.Decoder(_Report)


class RoundBatcher:
    def __init__(self, positions_max: int, questions: dict[Need, CaseQuestion]) -> None:
        """`questions` are the gate's own, which it keeps up to date."""
        self._questions, self._beats = questions, deque[int]()
        """The second has the index of each beat that has yet to be folded."""
        self._entries: list[Entry] = []
        self.is_due = False
        """Whether the entries should be folded now. Otherwise they may wait for more, up to `PASS_S`."""
        self._positions_max, self._awaited, self._ticked = positions_max, 0, 0.0
        self._stretch, self._stretch_began_at, self._is_steady = 0.0, 0, False
        self._claimed = -math.inf
        self._is_flowing = False
        """Whether another round can be expected soon."""

    def __bool__(self) -> bool:
        return bool(self._entries)

    def add(self, entries: list[Entry]) -> None:
        if not entries:
            return
        self._entries += entries
        first, last, types = self._entries[0], entries[-1], set(map(type_of, entries))
        if self._is_flowing and last.last < entries[0].first:  # Marks that came between two rounds.
            self.is_due |= first.index <= self._awaited
            return
        if is_new := (stretch := last.steady // PASS_S) != self._stretch:
            positions = last.last - self._stretch_began_at
            self._is_flowing = stretch == self._stretch + 1 and positions >= STEADY_POSITIONS_MIN
            # Once two rounds fill a pass, a wait would only hold back the end of a round.
            self._is_steady = self._is_flowing and positions < self._positions_max
            self._stretch, self._stretch_began_at = stretch, last.last
            self._beats.append(last.index)
        # The leader ends a round early for a claim, and for a patch whose sender waits for each answer.
        is_hurried = last.steady - self._ticked < _HURRIED_ROUND_S and not types <= {None, b"report"}
        if types & {b"claim", b"steps"}:  # An action waits for it. A stream of claims gets no extra passes.
            is_hurried |= last.steady - self._claimed > PASS_S
            self._claimed = last.steady
        if last.kind is Kind.TICK:
            self._ticked = last.steady
        self.is_due |= (
            is_new
            or is_hurried
            or not (self._is_steady and types <= _UNHURRIED)
            or first.index <= self._awaited
            or last.last - first.first >= self._positions_max
            or (b"report" in types and self._may_decide(entries))
        )

    def _may_decide(self, entries: list[Entry]) -> bool:
        """Whether a report votes on an open slot, or may bring the prefix for which settled votes wait."""
        asked = self._questions
        try:
            reports = [_reports.decode(one.payload[1:]) for one in entries if type_of(one) == b"report"]
        except (msgspec.DecodeError, ValueError, RecursionError):  # The gate deals with it.
            return True
        voted_on = (asked.get(vote.need) for report in reports for vote in report.proposals)
        newest = islice(reversed(asked.values()), _QUESTIONS_READ_MAX)
        return any(one and one.open for one in voted_on) or any(
            one.open and one.mood == "settled" for one in newest
        )

    def reaches_a_beat(self, index: int) -> bool:
        """Ask once for each pass, when it has been folded up to this index."""
        is_reached = False
        while self._beats and self._beats[0] <= index:
            is_reached = True
            self._beats.popleft()
        return is_reached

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
