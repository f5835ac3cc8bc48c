"""Replays evidence and decisions in log order: judges each action, and finds what was right when.

At one position things happen in the order of `_Step`. A need is open exactly while its action is
admissible, compatible and no look-alike, so every subject is looked at again whenever one of these
could have changed: on its evidence, on an action on it or a neighbour, and when a time limit passes.

An action of a kind that a person has put in shadow mode changes nothing here: it never ran, so real
actions are judged among themselves.
"""

import enum
import heapq
import itertools
from collections.abc import Callable, Iterable
from functools import partial
from typing import Literal

from galewatch.lab.check.api import Action, Decision, Hold, SetMode, Stop
from galewatch.lab.check.conditions import Change
from galewatch.lab.check.controls import Controls
from galewatch.lab.check.fleet import Subject
from galewatch.lab.check.history import ENDED, History
from galewatch.lab.check.log import Log
from galewatch.lab.check.promises import Check, Findings
from galewatch.lab.check.scan import Deploy, Excuse
from galewatch.lab.check.terms import Epoch
from galewatch.lab.check.verdict import Need
from galewatch.lab.check.world import (
    KINDS,
    LIFTS,
    RECENT_DEPLOY_S,
    REPEAT_WINDOW_S,
    ROUNDING_S,
    TOO_OFTEN,
    Taken,
    World,
    subject_of,
)

REQUIRED_AFTER_S = 15.0
Cause = Literal["event", "hold_down", "unblocked"]


class _Step(enum.IntEnum):
    NOTICE = 0
    CHANGE = 1
    ORDER = 2
    FINISH = 3
    REVIEW = 4
    DECISION = 5
    PREFIX = 6


class Replay:
    def __init__(self, log: Log, history: History, shadow: bool, findings: Findings) -> None:
        self.needs: list[Need] = []
        self.limited: list[Need] = []
        """Stretches in which only the rate limit kept an action from being right."""
        self.look_alikes: set[tuple[Subject, int]] = set()
        self.wrong: dict[tuple[Subject, int], int] = {}
        self._log, self._history, self._shadow, self._findings = log, history, shadow, findings
        self._world = World(log.series, log.epochs[0])
        self._controls = Controls()
        self._position = 0
        self._agenda: list[tuple[int, _Step, int, Callable[[], object]]] = []
        self._order = itertools.count()
        self._admissible: set[Subject] = set()
        self._open: dict[tuple[str, Subject], Need] = {}
        self._taken_early: dict[tuple[str, Subject], Need] = {}
        """Needs that were met, and count as required if their symptom lasts."""
        self._at_limit: dict[tuple[str, Subject], Need] = {}
        self._rehearsed: set[Subject] = set()
        """Those that have had an action in shadow mode, which the gate may take to be in force."""
        self._veiled: dict[tuple[str, Subject], bool] = {}
        """What would be a need but for shadow mode, and whether it has been declined meanwhile."""
        self._run()

    def _run(self) -> None:
        for notice in self._log.notices:
            self._at(notice.position, _Step.NOTICE, partial(self._notice, notice))
        for change in self._log.changes:
            self._at(change.position, _Step.CHANGE, partial(self._change, change))
        for epoch in self._log.epochs[1:]:
            self._at(epoch.position, _Step.ORDER, partial(self._enter, epoch))
        for position, order in self._log.orders.all:
            if isinstance(order, Stop | Hold | SetMode):
                self._at(position, _Step.ORDER, partial(self._obey, order))
        for (id_, _), position in self._history.claims.items():
            self._at(position, _Step.PREFIX, partial(self._claim, *self._history.acts[id_]))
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
        for need in (*self._open.values(), *self._taken_early.values(), *self._at_limit.values()):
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
        if not self._world.fleet.knows(notice.subject):
            return
        self._world.notice(notice)
        self._after_event(notice.subject, notice.ts)
        expiry = notice.ts + RECENT_DEPLOY_S + ROUNDING_S if isinstance(notice, Deploy) else 0.0
        if expiry > self._time:
            self._review_at(expiry, notice.subject, "unblocked")

    def _change(self, change: Change) -> None:
        self._world.change(change)
        self._after_event(self._log.series.subject_of(change.series), change.ts)

    def _after_event(self, subject: Subject, ts: float) -> None:
        """A backlog is sent as one batch, scheduled at its oldest event. No event is due before its `ts`."""
        scheduled = self._history.scheduled(self._position)
        since = self._time if scheduled is None else max(scheduled, min(ts, self._time))
        self._at(self._position, _Step.REVIEW, partial(self._review, subject, "event", since))

    # Orders

    def _enter(self, epoch: Epoch) -> None:
        world = self._world
        world.enter(epoch)
        self._review_soon(list(world.of))
        for subject, standing in world.of.items():
            if (free_at := standing.finished + epoch.terms.hold_down_s) > self._time:
                self._review_at(free_at, subject, "hold_down")

    def _obey(self, order: Stop | Hold | SetMode) -> None:
        self._controls = self._log.orders.at(self._position)
        self._review_soon([Subject(order.of, order.target)] if isinstance(order, Hold) else self._admissible)

    def _review_soon(self, subjects: Iterable[Subject]) -> None:
        """After the actions that an order cancels have ended."""
        for subject in sorted(subjects):
            self._at(self._position, _Step.REVIEW, partial(self._review, subject, "unblocked", self._time))

    # Decisions

    def _decide(self, decision: Decision) -> None:
        request = self._history.requests.get(decision.number)
        if decision.outcome == "act" and decision.action:
            self._act(decision, decision.action, by_operator=request is not None)
        elif decision.outcome == "merged" and request:
            if subject := subject_of(request.kind, request.target):
                self._world.adopt(request.kind, subject)
                self._review(subject, "unblocked", self._time)
        elif decision.outcome == "escalated":
            for need in self._open.values():
                need.escalated |= need.target == decision.about
        for kind, subject in self._veiled:
            if (kind, subject.id) == (decision.kind, decision.about):
                self._veiled[kind, subject] = decision.outcome in ("no_action", "escalated")

    def _admit(self, check: Check, decision: Decision, action: Action) -> Subject | None:
        subject = subject_of(action.kind, action.target)
        objection: str | None = "the reference world has no such action or target"
        if subject and self._world.fleet.knows(subject):
            by_operator = decision.number in self._history.requests
            if not self._is_rehearsal(action):
                objection = self._world.objection_to(action, subject, self._time, by_operator)
            elif by_operator or self._world.symptom(action.kind, subject):
                objection = None
            else:
                objection = "its symptom is absent"
        else:
            subject = None
        self._findings.expect(
            check, objection is None, lambda: f"{decision.label}: at position {self._position} {objection}"
        )
        return subject

    def _claim(self, decision: Decision, action: Action) -> None:
        """An operator who has asked for the same action meanwhile needs no symptom."""
        subject = subject_of(action.kind, action.target)
        if subject and not self._history.operator_asked(decision, self._position):
            self._findings.expect(
                Check.ADMISSIBLE_AT_CLAIM,
                self._world.symptom(action.kind, subject),
                lambda: f"{decision.label} was claimed at {self._position} and sent, with its symptom gone",
            )

    def _is_rehearsal(self, action: Action) -> bool:
        end = self._history.states.get(action.id)
        return not self._shadow and end is not None and end.state == "shadow"

    def _check_controls(self, decision: Decision, action: Action, subject: Subject) -> None:
        controls, kind = self._controls, action.kind
        forbidden = controls.forbids(subject)
        self._findings.expect(Check.HELD, forbidden is None, lambda: f"{decision.label}: {forbidden}")
        # What never ran needs no real undo.
        undoes_nothing = (
            kind in LIFTS and subject in self._rehearsed and not self._world.of[subject].restricted_by
        )
        if not self._shadow and action.id in self._history.states:
            self._findings.expect(
                Check.SHADOW,
                self._is_rehearsal(action) == (controls.mode(kind) == "shadow" or undoes_nothing),
                lambda: (
                    f"{decision.label} is {self._history.states[action.id].state}, under {controls.modes}"
                ),
            )

    def _act(self, decision: Decision, action: Action, by_operator: bool) -> None:
        world = self._world
        subject = self._admit(Check.ADMISSIBLE, decision, action)
        if subject is None:
            return
        self._check_controls(decision, action, subject)
        if not by_operator:
            if world.look_alike(action.kind, subject):
                self.wrong.setdefault((subject, world.of[subject].incident), decision.number)
            if need := self._open.pop((action.kind, subject), None):
                need.decision, need.seen = decision.number, self._history.first_seen[decision.number]
                if earlier := self._taken_early.get((action.kind, subject)):
                    self._close(earlier)
                self._taken_early[action.kind, subject] = need
        if self._is_rehearsal(action):
            self._rehearsed.add(subject)
            return

        conflict = world.conflict(action.kind, subject, self._time)
        self._findings.expect(Check.COMPATIBLE, conflict is None, lambda: f"{decision.label}: {conflict}")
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
        if state == "cancelled" and self._turned_down(taken):
            self._world.turn_down(taken)
        self._review_around(taken.subject, was_spent)
        self._review_at(self._time + self._world.terms.hold_down_s, taken.subject, "hold_down")

    def _turned_down(self, taken: Taken) -> bool:
        """Whether a person cancelled it, or its time for approval ran out with no stop or hold to end it."""
        log, position, (decision, action) = self._log, self._position, self._history.acts[taken.action.id]
        if log.orders.cancelled(action.id, position):
            return True
        if self._controls.forbids(taken.subject) or not self._history.awaits_approval(
            log, decision, action, position
        ):
            return False
        set_at, mode = self._controls.modes[action.kind]
        return self._time - log.time_at(max(set_at, decision.position)) > mode.expires_s

    # Needs

    def _review_around(self, subject: Subject, fleet_budget_was_spent: bool) -> None:
        affected = self._admissible
        if self._world.fleet_budget_spent == fleet_budget_was_spent:
            affected = affected.intersection(self._world.neighbours(subject))
        for each in sorted({subject, *affected}):
            self._review(each, "unblocked", self._time)

    def _review(self, subject: Subject, cause: Cause, since: float) -> None:
        world, time = self._world, self._time
        fresh = cause == "event" and subject not in self._admissible and subject not in self._rehearsed
        self._admissible.discard(subject)
        for kind in KINDS[subject.type]:
            key, look_alike = (kind, subject), world.look_alike(kind, subject)
            obstacle = world.objection(kind, subject, time)
            if obstacle is None:
                self._admissible.add(subject)
                obstacle = self._controls.forbids(subject) or world.conflict(kind, subject, time)
            declined = self._veiled.pop(key, False)
            if self._controls.mode(kind) == "shadow" and not (
                obstacle is None and (fresh or key in self._open)
            ):
                if obstacle is None and not look_alike:
                    self._veiled[key] = declined
                obstacle = "an action that never ran may have blocked it, or stand in its place"
            if obstacle is None and look_alike:
                self.look_alikes.add((subject, world.of[subject].incident))
            for stretches, open_, wanted in (
                (self.needs, self._open, None),
                (self.limited, self._at_limit, TOO_OFTEN),
            ):
                if obstacle != wanted or look_alike:
                    if key in open_:
                        self._close(open_.pop(key))
                elif key not in open_:
                    open_[key] = Need(kind, subject.id, self._position, cause, since, declined=declined)
                    stretches.append(open_[key])
            if key in self._taken_early and (look_alike or not world.symptom(kind, subject)):
                self._close(self._taken_early.pop(key))

    def _close(self, need: Need) -> None:
        need.required = self._time - self._log.time_at(need.position) >= REQUIRED_AFTER_S
