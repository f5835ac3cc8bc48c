"""The reference world's policy, written out plainly: what is admissible, compatible and right.

It shares nothing with the gate's declared policy, so a mistake in either shows up as a disagreement.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Literal

from galewatch.lab.check.api import Action
from galewatch.lab.check.conditions import Change, State
from galewatch.lab.check.fleet import Fleet, Series, Subject
from galewatch.lab.check.scan import Deploy, Excuse
from galewatch.lab.check.terms import Epoch

RECENT_DEPLOY_S = 900.0
REPEAT_WINDOW_S = 3600.0
LOG_TIME_ERROR_S = 0.5
ROUNDING_S = 1e-6
"""Unix times as floats are this coarse."""

TOO_OFTEN = "rule 5: it would be one too many in an hour"

ROLLBACK = "rollback_deploy"
DRAIN = "drain_host"
RESTRICTIONS = {DRAIN: "undrain_host", "throttle_tenant": "unthrottle_tenant"}
"""Each action that restricts its target, and the one that lifts it."""
LIFTS = {lift: restriction for restriction, lift in RESTRICTIONS.items()}
KINDS: dict[Literal["host", "tenant", "service"], tuple[str, ...]] = {
    "host": (DRAIN, "undrain_host"),
    "tenant": ("throttle_tenant", "unthrottle_tenant"),
    "service": (ROLLBACK,),
}


def subject_of(kind: str, target: str) -> Subject | None:
    return next((Subject(type_, target) for type_, kinds in KINDS.items() if kind in kinds), None)


@dataclass(eq=False)
class Taken:
    """A committed action."""

    action: Action
    subject: Subject
    time: float
    by_operator: bool
    deploy: Deploy | None
    """For a rollback, the deploy that it undoes."""


@dataclass
class Standing:
    """All that matters about one host, tenant or service."""

    firing: int = 0
    """How many of its series fire."""
    unknown: int = 0
    presumed: int = 0
    """Of the unknown ones."""
    incident: int = 0
    """The position at which it last began to fire, or was last deployed."""
    excused: bool = False
    """A look-alike: under burn-in, launching, or already failing before its deploy."""
    restricted_by: Literal["agent", "operator"] | None = None
    vetoed: set[str] = field(default_factory=set)
    """The kinds that a person undid, cancelled or left unapproved.

    A rollback's lasts until the next deploy, and any other until its symptom has gone."""
    version: str | None = None
    versions_before: set[str] = field(default_factory=set)
    deploy: Deploy | None = None
    rolled_back: bool = False
    unfinished: list[Taken] = field(default_factory=list)
    counted: list[Taken] = field(default_factory=list)
    finished: float = float("-inf")
    """When its last action that ran came to an end."""


class World:
    def __init__(self, series: Series, epoch: Epoch) -> None:
        self.fleet, self.terms = epoch.fleet, epoch.terms
        self._series, self._listed = series, series.within(epoch.fleet)
        self._states: dict[int, State] = {}
        self.of: dict[Subject, Standing] = defaultdict(Standing)
        self._drained: set[str] = set()
        self._drained_in: Counter[str] = Counter()

    def enter(self, epoch: Epoch) -> None:
        """Actions in force, hold-downs, counts and vetoes carry over, and are measured by the new rules."""
        self.fleet, self.terms = epoch.fleet, epoch.terms
        was_listed, self._listed = self._listed, self._series.within(epoch.fleet)
        for number, state in self._states.items():
            self._count(number, state, int(self._listed[number]) - int(was_listed[number]))
        self._drained = {
            host for host in self.fleet.rack_of if self.of[Subject("host", host)].restricted_by is not None
        }
        self._drained_in = Counter(self.fleet.rack_of[host] for host in self._drained)

    # Evidence

    def change(self, change: Change) -> None:
        subject = self._series.subject_of(change.series)
        self._states[change.series] = change.after
        if self._listed[change.series]:
            self._count(change.series, change.before, -1)
            self._count(change.series, change.after, 1)
        if change.after is State.FIRING and subject.type != "service":
            self.of[subject].incident = change.position
        self._lift_vetoes(subject)

    def _count(self, number: int, state: State, step: int) -> None:
        standing = self.of[self._series.subject_of(number)]
        standing.firing += step * (state is State.FIRING)
        standing.unknown += step * (state in (State.UNKNOWN, State.PRESUMED))
        standing.presumed += step * (state is State.PRESUMED)

    def notice(self, notice: Deploy | Excuse) -> None:
        """A deploy comes before the changes that it causes, while the old version's errors still show."""
        standing = self.of[notice.subject]
        if isinstance(notice, Excuse):
            standing.excused = notice.on
            return
        after_recent = standing.deploy is not None and notice.ts - standing.deploy.ts <= RECENT_DEPLOY_S
        standing.excused = self._fires(notice.subject, standing.presumed) and not after_recent
        standing.versions_before = {standing.version or self.fleet.version_of[notice.subject.id]}
        standing.version, standing.deploy, standing.rolled_back = notice.version, notice, False
        standing.incident = notice.position
        standing.vetoed.clear()

    # Actions

    def commit(self, action: Action, subject: Subject, time: float, by_operator: bool) -> Taken:
        standing = self.of[subject]
        taken = Taken(action, subject, time, by_operator, standing.deploy)
        standing.unfinished.append(taken)
        standing.counted.append(taken)
        if by_operator:
            standing.vetoed.discard(action.kind)
        if action.kind in RESTRICTIONS:
            self._restrict(subject, "operator" if by_operator else "agent")
        elif by_operator and action.kind != ROLLBACK:
            self._veto(LIFTS[action.kind], subject)
        return taken

    def turn_down(self, taken: Taken) -> None:
        if taken.deploy is self.of[taken.subject].deploy:
            self._veto(taken.action.kind, taken.subject)

    def _veto(self, kind: str, subject: Subject) -> None:
        self.of[subject].vetoed.add(kind)
        self._lift_vetoes(subject)

    def _lift_vetoes(self, subject: Subject) -> None:
        """A symptom that is merely unknown has not gone. Nor is anything known outside the inventory."""
        standing = self.of[subject]
        for kind in standing.vetoed - {ROLLBACK}:
            gone = standing.firing if kind in LIFTS else not (standing.firing or standing.unknown)
            if gone and self.fleet.knows(subject):
                standing.vetoed.remove(kind)

    def adopt(self, kind: str, subject: Subject) -> None:
        """An operator asked for what was already in force or under way, which makes it theirs."""
        if kind in LIFTS:
            self._veto(LIFTS[kind], subject)
        elif kind in RESTRICTIONS and self.of[subject].restricted_by:
            self._restrict(subject, "operator")

    def finish(self, taken: Taken, state: str, time: float) -> None:
        standing, kind = self.of[taken.subject], taken.action.kind
        standing.unfinished.remove(taken)
        if state == "cancelled":
            standing.counted.remove(taken)
        else:
            standing.finished = time
        worked = state in ("done", "shadow")
        if kind != ROLLBACK:
            if worked != (kind in RESTRICTIONS):
                self._restrict(taken.subject, None)
        elif worked and standing.deploy is taken.deploy:
            standing.version, standing.rolled_back = str(taken.action.params.get("to")), True
        elif worked:
            # A deploy came while the rollback ran, so either version may be called the one before it.
            standing.versions_before.add(str(taken.action.params.get("to")))

    def _restrict(self, subject: Subject, by: Literal["agent", "operator"] | None) -> None:
        self.of[subject].restricted_by = by
        if subject.type == "host" and self.fleet.knows(subject):
            self._drained_in[self.fleet.rack_of[subject.id]] += (by is not None) - (
                subject.id in self._drained
            )
            (self._drained.add if by else self._drained.discard)(subject.id)

    # Questions

    def _fires(self, subject: Subject, also: int = 0) -> bool:
        series = len(self.fleet.hosts_of.get(subject.id, ())) if subject.type == "service" else 1
        return 2 * (self.of[subject].firing + also) > series

    def symptom(self, kind: str, subject: Subject) -> bool:
        if kind in LIFTS:
            return self.fleet.knows(subject) and not self.of[subject].firing and not self.of[subject].unknown
        return self._fires(subject)

    def look_alike(self, kind: str, subject: Subject) -> bool:
        return self.of[subject].excused and kind not in LIFTS

    def objection(self, kind: str, subject: Subject, time: float, by_operator: bool = False) -> str | None:
        """Why this kind of action is not admissible, if it is not. An operator needs no symptom."""
        standing = self.of[subject]
        if kind in RESTRICTIONS and standing.restricted_by:
            return "it is already in force"
        if kind in LIFTS and not standing.restricted_by:
            return "there is nothing to undo"
        if by_operator:
            return None
        if not self.symptom(kind, subject):
            return f"{standing.firing} of its series fire and {standing.unknown} are unknown"
        if standing.restricted_by == "operator" or kind in standing.vetoed:
            return "it would go against an operator"
        if kind == ROLLBACK:
            if (
                standing.deploy is None
                or standing.rolled_back
                or standing.versions_before == {standing.version}
            ):
                return "there is no deploy to roll back"
            if time - standing.deploy.ts > RECENT_DEPLOY_S:
                return f"its deploy is {time - standing.deploy.ts:.0f} s old"
        return None

    def objection_to(self, action: Action, subject: Subject, time: float, by_operator: bool) -> str | None:
        standing, params = self.of[subject], action.params
        if objection := self.objection(action.kind, subject, time, by_operator):
            return objection
        if action.kind != ROLLBACK or by_operator:
            return None
        if params.get("from") != standing.version or str(params.get("to")) not in standing.versions_before:
            return f"it runs {standing.version}, after {' or '.join(sorted(standing.versions_before))}"
        return None

    def conflict(self, kind: str, subject: Subject, time: float) -> str | None:
        """The first compatibility rule that this action would break, if any."""
        standing = self.of[subject]
        if standing.unfinished:
            return f"rule 1: {standing.unfinished[0].action.id} is unfinished"
        if (left_s := standing.finished + self.terms.hold_down_s - time) > ROUNDING_S:
            return f"rule 1: {left_s:.3f} s of its hold-down are left"
        for rival_kind, rival in rivals(self.fleet, kind, subject):
            for taken in self.of[rival].unfinished:
                if taken.action.kind == rival_kind:
                    return f"rule 2: {rival_kind} of {rival.id} is unfinished"
        if kind == DRAIN and (broken := self._drain_budget(subject.id)):
            return broken
        recent = [t for t in standing.counted if time - t.time < REPEAT_WINDOW_S - ROUNDING_S]
        if sum(taken.action.kind == kind for taken in recent) >= self.terms.repeats_max:
            return TOO_OFTEN
        return None

    def _drain_budget(self, host: str) -> str | None:
        rack = self.fleet.rack_of[host]
        if self._drained_in[rack] >= max(1, len(self.fleet.hosts_in[rack]) * self.terms.rack_percent // 100):
            return f"rule 3: {self._drained_in[rack]} hosts of {rack} are drained"
        if self.fleet_budget_spent:
            return f"rule 3: {len(self._drained)} hosts of the fleet are drained"
        for service in self.fleet.services_on[host]:
            if all(other == host or other in self._drained for other in self.fleet.hosts_of[service]):
                return f"rule 4: it is the last undrained host of {service}"
        return None

    @property
    def fleet_budget_spent(self) -> bool:
        return 100 * (len(self._drained) + 1) > self.terms.fleet_percent * len(self.fleet.rack_of)

    def neighbours(self, subject: Subject) -> Iterator[Subject]:
        """The subjects whose conflicts an action on this one can change, the fleet's budget apart."""
        if not self.fleet.knows(subject):
            return
        if subject.type == "service":
            yield from (Subject("host", host) for host in self.fleet.hosts_of[subject.id])
        elif subject.type == "host":
            yield from (Subject("host", host) for host in self.fleet.hosts_in[self.fleet.rack_of[subject.id]])
            for service in self.fleet.services_on[subject.id]:
                yield Subject("service", service)
                yield from self.neighbours(Subject("service", service))


def rivals(fleet: Fleet, kind: str, subject: Subject) -> list[tuple[str, Subject]]:
    """The actions on other targets that may not run together with this one (rule 2)."""
    if kind == DRAIN:
        return [(ROLLBACK, Subject("service", service)) for service in fleet.services_on[subject.id]]
    if kind == ROLLBACK:
        return [(DRAIN, Subject("host", host)) for host in fleet.hosts_of[subject.id]]
    return []
