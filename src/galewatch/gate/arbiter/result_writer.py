"""Gathers all that a decider has done in a round into its `Result`. It does no IO."""

from typing import Any

import msgspec

from galewatch.gate import state_diff
from galewatch.gate.arbiter.arbiter import Arbiter
from galewatch.gate.arbiter.for_replicas import Questions, standings_of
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

    def first(self, arbiter: Arbiter, position: int) -> tuple[Result, bytes]:
        """Returns all that a view must know of a decider that has just opened, and its encoded targets."""
        cases = arbiter.cases
        slots = {need: (bool(case.slot), case.parked) for need, case in cases.by_need.items()}
        questions = self._questions.follow(slots, {}, arbiter.slots.open_rollbacks())
        changes = ViewChanges({}, {}, questions, cases.take_blockers())
        result = Result(position, open_slots=len(cases.open), blocked=cases.blocked, view_changes=changes)
        return result, msgspec.msgpack.encode(arbiter.state.targets)

    def take(self, arbiter: Arbiter, position: int) -> Result:
        """Returns what has changed since the last call."""
        cases, targets = arbiter.cases, arbiter.targets
        result = Result(
            position,
            decisions=arbiter.sequence.take(),
            rows=self._take_rows(arbiter),
            has_changed_actions=bool(targets.acts),
            judged=list(targets.judged.items()),
            pages=arbiter.pages.take_changes(),
            finished=arbiter.notices.take_finished(),
            excuses=arbiter.excuses.take_changes(),
            remedied=arbiter.excuses.take_remedied(),
            about_to_page=arbiter.excuses.take_about_to_page(),
            losses=arbiter.losses,
            open_slots=len(cases.open),
            blocked=cases.blocked,
            view_changes=self._take_view_changes(arbiter),
        )
        targets.acts.clear()
        targets.judged.clear()
        arbiter.losses = []
        return result

    def _take_view_changes(self, arbiter: Arbiter) -> ViewChanges | None:
        cases, plans, blockers = arbiter.cases, arbiter.slots.planned, arbiter.cases.take_blockers()
        if not (arbiter.retitled or cases.asked or self._polls or plans or blockers):
            return None
        questions = self._questions.follow(cases.asked, self._polls, plans)
        changes = ViewChanges(*standings_of(arbiter.retitled, arbiter.targets), questions, blockers)
        for sent in arbiter.retitled, cases.asked, self._polls, plans:
            sent.clear()
        return changes

    def _take_rows(self, arbiter: Arbiter) -> state_diff.EncodedRows | None:
        rows = self._lasting.take()
        for need in sorted(self._dismissals):
            dismissal = self._dismissals.pop(need)
            (rows.put if dismissal else rows.removed).setdefault(_DISMISSALS, {})[need] = dismissal
        rows.ended = [act for act in arbiter.targets.acts if act.finished is not None]
        return state_diff.encode_rows(rows)
