"""Gathers all that a decider has done in a round into its `Result`. It does no IO."""

from typing import Any

import msgspec

from galewatch.gate import state_diff
from galewatch.gate.decider.decider import Decider
from galewatch.gate.decider.for_replicas import Questions, standings_of
from galewatch.gate.news import News
from galewatch.gate.result import Result
from galewatch.gate.support import Mood
from galewatch.gate.view_changes import ViewChanges
from galewatch.policy.world import Need

_DISMISSALS = "partition.dismissals"


class ResultWriter:
    def __init__(self, lasting: state_diff.ChangeTracker) -> None:
        """`lasting` tracks the decider's own state."""
        self._lasting = lasting
        self._dismissals: dict[Need, Any] = {}
        self._polls: dict[Need, tuple[int, Mood]] = {}
        self._questions = Questions()

    def hear(self, news: News) -> None:
        """Keeps the part of the shards' news that a decider only passes on."""
        self._dismissals |= news.dismissals
        self._polls |= news.polls

    def first(self, decider: Decider, position: int) -> tuple[Result, bytes]:
        """Returns all that a view must know of a decider that has just opened, and its encoded targets."""
        cases = decider.cases
        slots = {need: (bool(case.slot), case.parked) for need, case in cases.by_need.items()}
        questions = self._questions.follow(slots, {}, decider.slots.open_rollbacks())
        changes = ViewChanges({}, {}, questions, cases.take_blockers())
        result = Result(position, open_slots=len(cases.open), blocked=cases.blocked, view_changes=changes)
        return result, msgspec.msgpack.encode(decider.state.targets)

    def take(self, decider: Decider, position: int) -> Result:
        """Returns what has changed since the last call."""
        cases, targets = decider.cases, decider.targets
        result = Result(
            position,
            decisions=decider.sequence.take(),
            rows=self._take_rows(decider),
            has_changed_actions=bool(targets.acts),
            judged=list(targets.judged.items()),
            pages=decider.pages.take_changes(),
            finished=decider.notices.take_finished(),
            excuses=decider.excuses.take_changes(),
            remedied=decider.excuses.take_remedied(),
            about_to_page=decider.excuses.take_about_to_page(),
            losses=decider.losses,
            failures=decider.failures.take_changes(),
            open_slots=len(cases.open),
            blocked=cases.blocked,
            view_changes=self._take_view_changes(decider),
        )
        targets.acts.clear()
        targets.judged.clear()
        decider.losses = []
        return result

    def _take_view_changes(self, decider: Decider) -> ViewChanges | None:
        cases, plans, blockers = decider.cases, decider.slots.planned, decider.cases.take_blockers()
        if not (decider.reviews.retitled or cases.asked or self._polls or plans or blockers):
            return None
        questions = self._questions.follow(cases.asked, self._polls, plans)
        changes = ViewChanges(*standings_of(decider.reviews.retitled, decider.targets), questions, blockers)
        for sent in decider.reviews.retitled, cases.asked, self._polls, plans:
            sent.clear()
        return changes

    def _take_rows(self, decider: Decider) -> state_diff.EncodedRows | None:
        rows = self._lasting.take()
        for need in sorted(self._dismissals):
            dismissal = self._dismissals.pop(need)
            (rows.put if dismissal else rows.removed).setdefault(_DISMISSALS, {})[need] = dismissal
        rows.ended = [act for act in decider.targets.acts if act.finished is not None]
        return state_diff.encode_rows(rows)
