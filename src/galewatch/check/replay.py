"""Replays evidence and decisions in log order: judges each action, and finds what was right when.

At one position things happen in the order of `_Step`. A need is open exactly while its action is
admissible, compatible and no look-alike, so every subject is looked at again whenever one of these
could have changed: on its evidence, on an action on it or a neighbour, and when a time limit passes.
"""

import enum
import heapq
import itertools
from collections.abc import Callable
from functools import partial
from typing import Literal

from galewatch.check.api import Action, Decision
from galewatch.check.conditions import Change
from galewatch.check.fleet import Fleet, Subject
from galewatch.check.history import ENDED, History
from galewatch.check.log import Log
from galewatch.check.promises import Check, Findings
from galewatch.check.scan import Deploy, Excuse
from galewatch.check.verdict import Need
from galewatch.check.world import (
    HOLD_DOWN_S,
    KINDS,
    RECENT_DEPLOY_S,
    REPEAT_WINDOW_S,
    RESTRICTIONS,
    ROUNDING_S,
    Taken,
    World,
    subject_of,
)

REQUIRED_AFTER_S = 15.0
Cause = Literal["event", "hold_down", "unblocked"]


class _Step(enum.IntEnum):
    NOTICE = 0
    CHANGE = 1
    FINISH = 2
    REVIEW = 3
    DECISION = 4
    PREFIX = 5


class Replay:
    def __init__(self, fleet: Fleet, log: Log, history: History, shadow: bool, findings: Findings) -> None:
        self.needs: list[Need] = []
        self.look_alikes: set[tuple[Subject, int]] = set()
        self.wrong: dict[tuple[Subject, int], int] = {}
        self._log, self._history, self._shadow, self._findings = log, history, shadow, findings
        self._world = World(fleet)
        self._position = 0
        self._agenda: list[tuple[int, _Step, int, Callable[[], object]]] = []
        self._order = itertools.count()
        self._admissible: set[Subject] = set()
        self._open: dict[tuple[str, Subject], Need] = {}
        self._taken_early: dict[tuple[str, Subject], Need] = {}
        """Needs that were met, and count as required if their symptom lasts."""
        self._run()

    def _run(self) -> None:
        for notice in self._log.notices:
            self._at(notice.position, _Step.NOTICE, partial(self._notice, notice))
        for change in self._log.changes:
            self._at(change.position, _Step.CHANGE, partial(self._change, change))
        for decision in self._history.decisions:
            self._at(decision.position, _Step.DECISION, partial(self._decide, decision))
        for decision, action in self._history.acts.values():
            if decision.number not in self._history.requests:
                judge = partial(self._admit, Check.ADMISSIBLE_AT_PREFIX, decision, action)
                self._at(decision.prefix, _Step.PREFIX, judge)
        horizon = min(self._history.horizon, self._log.head)
        while self._agenda and self._agenda[0][0] <= horizon:
            self._position, _, _, step = heapq.heappop(self._agenda)
            step()
        self._position = horizon
        for need in (*self._open.values(), *self._taken_early.values()):
            self._close(need)

    def _at(self, position: int, step: _Step, work: Callable[[], object]) -> None:
        heapq.heappush(self._agenda, (position, step, next(self._order), work))

    def _review_at(self, time: float, subject: Subject, cause: Cause) -> None:
        self._at(self._log.first_at(time), _Step.REVIEW, partial(self._review, subject, cause, time))

    @property
    def _time(self) -> float:
        return self._log.time_at(self._position)

    # Evidence

    def _notice(self, notice: Deploy | Excuse) -> None:
        self._world.notice(notice)
        self._after_event(notice.subject, notice.ts)
        expiry = notice.ts + RECENT_DEPLOY_S + ROUNDING_S if isinstance(notice, Deploy) else 0.0
        if expiry > self._time:
            self._review_at(expiry, notice.subject, "unblocked")

    def _change(self, change: Change) -> None:
        self._world.change(change)
        self._after_event(self._world.fleet.subject_of[change.series], change.ts)

    def _after_event(self, subject: Subject, ts: float) -> None:
        """A backlog is sent as one batch, scheduled at its oldest event. No event is due before its `ts`."""
        scheduled = self._history.scheduled(self._position)
        since = self._time if scheduled is None else max(scheduled, min(ts, self._time))
        self._at(self._position, _Step.REVIEW, partial(self._review, subject, "event", since))

    # Decisions

    def _decide(self, decision: Decision) -> None:
        request = self._history.requests.get(decision.number)
        if decision.outcome == "act" and decision.action:
            self._act(decision, decision.action, by_operator=request is not None)
        elif decision.outcome == "merged" and request and request.kind in RESTRICTIONS:
            if subject := subject_of(request.kind, request.target):
                self._world.adopt(subject)
                self._review(subject, "unblocked", self._time)
        elif decision.outcome == "escalated":
            for need in self._open.values():
                need.escalated |= need.target == decision.about

    def _admit(self, check: Check, decision: Decision, action: Action) -> Subject | None:
        subject = subject_of(action.kind, action.target)
        objection: str | None = "the reference world has no such action or target"
        if subject and self._world.fleet.knows(subject):
            by_operator = decision.number in self._history.requests
            objection = self._world.objection_to(action, subject, self._time, by_operator)
        else:
            subject = None
        self._findings.expect(
            check, objection is None, lambda: f"{decision.label}: at position {self._position} {objection}"
        )
        return subject

    def _act(self, decision: Decision, action: Action, by_operator: bool) -> None:
        world = self._world
        subject = self._admit(Check.ADMISSIBLE, decision, action)
        if subject is None:
            return
        conflict = world.conflict(action.kind, subject, self._time)
        self._findings.expect(Check.COMPATIBLE, conflict is None, lambda: f"{decision.label}: {conflict}")
        if not by_operator:
            if world.look_alike(action.kind, subject):
                self.wrong.setdefault((subject, world.of[subject].incident), decision.number)
            if need := self._open.pop((action.kind, subject), None):
                need.decision, need.seen = decision.number, self._history.first_seen[decision.number]
                if earlier := self._taken_early.get((action.kind, subject)):
                    self._close(earlier)
                self._taken_early[action.kind, subject] = need

        was_spent = world.fleet_budget_spent
        taken = world.commit(action, subject, self._time, by_operator)
        self._review_around(subject, was_spent)
        self._review_at(self._time + REPEAT_WINDOW_S, subject, "hold_down")
        end = self._history.states.get(action.id)
        if self._shadow:
            self._finish(taken, "shadow")
        elif end and end.state in ENDED and end.finished_position is not None:
            self._at(end.finished_position, _Step.FINISH, partial(self._finish, taken, end.state))

    def _finish(self, taken: Taken, state: str) -> None:
        was_spent = self._world.fleet_budget_spent
        self._world.finish(taken, state, self._time)
        self._review_around(taken.subject, was_spent)
        self._review_at(self._time + HOLD_DOWN_S, taken.subject, "hold_down")

    # Needs

    def _review_around(self, subject: Subject, fleet_budget_was_spent: bool) -> None:
        affected = self._admissible
        if self._world.fleet_budget_spent == fleet_budget_was_spent:
            affected = affected.intersection(self._world.neighbours(subject))
        for each in sorted({subject, *affected}):
            self._review(each, "unblocked", self._time)

    def _review(self, subject: Subject, cause: Cause, since: float) -> None:
        world, time = self._world, self._time
        self._admissible.discard(subject)
        for kind in KINDS[subject.type]:
            key, look_alike = (kind, subject), world.look_alike(kind, subject)
            allowed = world.objection(kind, subject, time) is None
            if allowed:
                self._admissible.add(subject)
                allowed = world.conflict(kind, subject, time) is None
            if allowed and look_alike:
                self.look_alikes.add((subject, world.of[subject].incident))
            if allowed and not look_alike:
                if key not in self._open:
                    self._open[key] = Need(kind, subject.id, self._position, cause, since)
                    self.needs.append(self._open[key])
            elif key in self._open:
                self._close(self._open.pop(key))
            if key in self._taken_early and (look_alike or not world.symptom(kind, subject)):
                self._close(self._taken_early.pop(key))

    def _close(self, need: Need) -> None:
        need.required = self._time - self._log.time_at(need.position) >= REQUIRED_AFTER_S
