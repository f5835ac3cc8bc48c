"""Decides when a gate folds the entries that it has read. It does no IO.

A pass wakes each of a gate's processes, and the workers and gateways that wait for it. So under a steady load
a gate folds on a *beat*, once in two rounds. Between beats it folds only if somebody waits for an entry, such
as a vote on an open slot. Workers hear of its passes on the same beat, and so need no timer of their own.

No decision depends on where passes end.
"""

import math
from collections import Counter, deque
from collections.abc import Collection
from itertools import islice

import msgspec

from galewatch.gate.api import CaseQuestion
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.orders import type_of
from galewatch.log.settings import LogSettings
from galewatch.policy.world import Need

PASS_S = 2 * LogSettings.round_s
"""The time between beats. They fall on a grid of steady time, so that all gates fold at the same entry."""
STEADY_POSITIONS_MIN = 1000
"""With fewer positions between two beats, waiting for the next saves too little."""
PATCHES_FOR_A_PASS = 64
"""A round with so many gets a pass of its own. Their senders wait for it, and it costs little beside them."""
_EARLY_ROUND_S = LogSettings.round_s / 2
"""The leader ends a round sooner than this only for a write that somebody waits for."""
_QUESTIONS_READ_MAX = 64
"""A flood leaves thousands standing. A slot that waits only for prefixes is among the last that changed."""
_CLAIMS = {b"claim", b"steps"}
_ROUTINE = {None, b"report", b"change", b"result", b"paged", *_CLAIMS}
"""The types of record that can wait for a beat. None stands for entries that hold no record."""


class _Vote(msgspec.Struct, gc=False):
    need: Need


class _Report(msgspec.Struct, gc=False):
    proposals: list[_Vote] = []


_decode_report = msgspec.msgpack.Decoder(_Report).decode


class _Beats:
    """Notes which entries fall on a beat, and how busy the log was before the last."""

    def __init__(self) -> None:
        self.unfolded = deque[int]()
        """The index of each beat that the gate has yet to fold."""
        self.positions = 0
        """How many positions came between the last two beats. It is 0 if the log skipped a beat."""
        self._number, self._position = 0.0, 0

    def take(self, entry: Entry) -> bool:
        """Takes the newest entry, and returns whether it is the first to fall on a new beat."""
        if (number := entry.steady // PASS_S) == self._number:
            return False
        self.positions = entry.last - self._position if number == self._number + 1 else 0
        self._number, self._position = number, entry.last
        self.unfolded.append(entry.index)
        return True


class RoundBatcher:
    def __init__(self, positions_max: int, questions: dict[Need, CaseQuestion]) -> None:
        """A pass is due once it has `positions_max` positions. The gate keeps `questions` up to date."""
        self._positions_max, self._questions, self._beats = positions_max, questions, _Beats()
        self._entries: list[Entry] = []
        self.is_due = False
        """Whether the entries should be folded now. Otherwise they may wait for more, up to `PASS_S`."""
        self._awaited_index = 0
        self._round_ended_at, self._claimed_at = 0.0, -math.inf

    def __bool__(self) -> bool:
        return bool(self._entries)

    def add(self, entries: list[Entry]) -> None:
        if not entries:
            return
        self._entries += entries
        first, last = self._entries[0], entries[-1]
        self.is_due |= first.index <= self._awaited_index
        are_only_marks = last.last < entries[0].first
        if are_only_marks and self._beats.positions >= STEADY_POSITIONS_MIN:
            return  # The next round will come soon, and they can go with that.
        types = Counter(map(type_of, entries))
        is_on_a_beat, is_hurried = self._beats.take(last), self._note_haste(last, types)
        # Once two rounds fill a pass, a wait would only hold back the end of a round.
        is_steady = STEADY_POSITIONS_MIN <= self._beats.positions < self._positions_max
        self.is_due |= (
            is_on_a_beat
            or is_hurried
            or not (is_steady and types.keys() <= _ROUTINE)
            or types[b"change"] >= PATCHES_FOR_A_PASS
            or last.last - first.first >= self._positions_max
            or (b"report" in types and self._may_decide(entries))
        )

    def _note_haste(self, last: Entry, types: Collection[bytes | None]) -> bool:
        """Returns whether a sender waits for these entries: the leader ended their round early, or they have
        a lone claim. A stream of claims gets no extra passes."""
        ended_early = last.steady - self._round_ended_at < _EARLY_ROUND_S
        is_hurried = ended_early and not {None, b"report"}.issuperset(types)
        if not _CLAIMS.isdisjoint(types):
            is_hurried |= last.steady - self._claimed_at > PASS_S
            self._claimed_at = last.steady
        if last.kind is Kind.TICK:
            self._round_ended_at = last.steady
        return is_hurried

    def _may_decide(self, entries: list[Entry]) -> bool:
        """Returns whether a report votes on an open slot, or may bring the prefix that settled votes lack."""
        newest = islice(reversed(self._questions.values()), _QUESTIONS_READ_MAX)
        if any(question.open and question.mood == "settled" for question in newest):
            return True
        reports = (_decode_report(entry.payload[1:]) for entry in entries if type_of(entry) == b"report")
        voted_on = (self._questions.get(vote.need) for report in reports for vote in report.proposals)
        try:
            return any(question and question.open for question in voted_on)
        except (msgspec.DecodeError, ValueError, RecursionError):  # The gate refuses it in its turn.
            return True

    def reaches_a_beat(self, index: int) -> bool:
        """Returns whether the pass that has just been folded, up to this index, took in a beat."""
        unfolded, is_reached = self._beats.unfolded, False
        while unfolded and unfolded[0] <= index:
            is_reached = True
            unfolded.popleft()
        return is_reached

    def hurry(self, index: int) -> bool:
        """Notes that somebody waits for the gate to reach an index. Returns whether that makes a pass due."""
        self._awaited_index = max(self._awaited_index, index)
        if self.is_due or not self._entries or self._entries[0].index > index:
            return False
        self.is_due = True
        return True

    def take(self) -> list[Entry]:
        entries, self._entries, self.is_due = self._entries, [], False
        return entries
