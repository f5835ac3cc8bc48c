"""Which targets an order reaches, by its author's scope and its incident's members at its own position."""

from functools import cached_property

from galewatch_lab.check.api import (
    Action,
    Approve,
    Hold,
    IncidentOrder,
    Note,
    Request,
    Resolve,
    Retract,
    Retry,
    Scope,
    SetMode,
)
from galewatch_lab.check.fleet import Subject, labels_of_site
from galewatch_lab.check.matchers import label_of
from galewatch_lab.check.reading.coverage import Coverage, is_within
from galewatch_lab.check.reading.edits import Edits
from galewatch_lab.check.reading.incidents import Incidents
from galewatch_lab.check.record import ActionRead, DecisionsRead, OperatorRequest, Record


def _has_whole_site(scope: Scope, site: str) -> bool:
    by_site = (selector for selector in scope if all(label_of(matcher) == "site" for matcher in selector))
    return is_within(tuple(by_site), labels_of_site(site))


class Reach:
    """Ask it in log order."""

    def __init__(self, record: Record, edits: Edits, coverage: Coverage, incidents: Incidents) -> None:
        self._record, self._edits, self._coverage, self._incidents = record, edits, coverage, incidents

    @cached_property
    def _actions(self) -> dict[str, tuple[int, Action]]:
        decisions = [decision for read in self._record.all(DecisionsRead) for decision in read.decisions]
        decisions += [request.decision for request in self._record.all(OperatorRequest) if request.decision]
        acts = sorted((each for each in decisions if each.outcome == "act"), key=lambda act: act.number)
        return {act.action.id: (act.position, act.action) for act in acts if act.action}

    @cached_property
    def _ended_at(self) -> dict[str, int]:
        views = (read.view for read in self._record.all(ActionRead) if read.view)
        return {view.id: view.finished_position for view in views if view.finished_position}

    @cached_property
    def _claimed(self) -> set[str]:
        return {read.id for read in self._record.all(ActionRead) if read.view and read.view.claimed_position}

    def _may_have_missed(self, order: IncidentOrder, action: Action, position: int) -> bool:
        """No read shows that a service has left its incident, so this goes by what became of its action."""
        if self._edits.policy_at(position).actions[order.kind].target != "service":
            return False
        return (
            self._ended_at.get(action.id) != position
            if order.verb == "cancel"
            else action.id not in self._claimed
        )

    def members(self, order: IncidentOrder, position: int) -> set[Subject]:
        """Lists the members in the order's scope on which its kind is taken."""
        if not self._incidents.can_be_named(order.incident, position):
            return set()
        return {
            member
            for member in self._incidents.still_in(order.incident, order.prefix, position)
            if member == self._subject_of(order.kind, member.id, position)
            if self._coverage.is_in(order.scope, member, position)
        }

    def unfinished_actions(self, order: IncidentOrder, position: int) -> list[tuple[int, Action]]:
        """Lists the agent's actions on those members, from the order's prefix or before, the oldest first."""
        targets = {member.id for member in self.members(order, position)}
        requests = [request for request in self._record.all(OperatorRequest) if request.decision]
        granted = [
            (request.decision.position, request.target)
            for request in requests
            if request.kind == order.kind
            and request.decision
            and request.decision.outcome in ("act", "merged")
        ]
        return [
            (decided_at, action)
            for decided_at, action in self._actions.values()
            if action.kind == order.kind and action.target in targets
            if decided_at <= order.prefix and self._ended_at.get(action.id, position) >= position
            if not self._may_have_missed(order, action, position)
            if not any(decided_at <= at < position and target == action.target for at, target in granted)
        ]

    def allows(self, scope: Scope, order: Note, position: int) -> bool:
        """Says whether a scope lets its token give this order. What the order may lift is judged later."""
        match order:
            case SetMode():
                return False
            case Hold() if not order.held and order.placed_by not in (None, order.author):
                return False
            case Hold() if order.target and order.held:
                subject: Subject | None = Subject(order.of, order.target)
            case Request() | Retry():
                subject = self._subject_of(order.kind, order.target, position)
            case Approve() | Resolve() if order.action in self._actions:
                decided_at, action = self._actions[order.action]
                subject = self._subject_of(action.kind, action.target, decided_at)
            case Retract() if signal := self._edits.policy_at(position).signals.get(order.signal):
                of = "service" if signal.of == "instance" else signal.of
                if of == "site":
                    return _has_whole_site(scope, order.subject.get("tenant", "").rpartition("/")[0])
                subject = Subject(of, order.subject.get(of, ""))
            case Approve() | Resolve() | Retract():
                return False
            case _:
                return True
        return subject is not None and self._coverage.is_in(scope, subject, position)

    def _subject_of(self, kind: str, target: str, position: int) -> Subject | None:
        declared = self._edits.policy_at(position).actions.get(kind)
        return Subject(declared.target, target) if declared else None
