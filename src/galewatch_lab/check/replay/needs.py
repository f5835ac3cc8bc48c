"""Finds the stretches of the log in which an action was right, and when a blocked one owed a page."""

import math
from collections import defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from galewatch_lab.check.api import Decision
from galewatch_lab.check.evidence.deploys import Pause
from galewatch_lab.check.evidence.versions import Release
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.policy import Brake, Budget, Exclusive, HoldDown, Keep, Kind, Rate, Remedy, WaitFor
from galewatch_lab.check.promises import Check, OwedPage
from galewatch_lab.check.reading.controls import Controls
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.record import Excuse
from galewatch_lab.check.replay.rules import Conflict, Protection, Unserved
from galewatch_lab.check.replay.trials import Trials
from galewatch_lab.check.replay.world import World
from galewatch_lab.check.verdict import Need

REQUIRED_AFTER_S = 15.0
BLOCKED_PAGES_AFTER_S = FAILING_PAGES_AFTER_S = 60.0
PAUSE_S_MAX = 3600.0
WELL_S = 60.0
OUTAGE_COVERS_S = 120.0
"""An outage's page stands while its services are well for a minute, and for a minute after."""

Cause = Literal["event", "hold_down", "unblocked"]


class Episode(NamedTuple):
    """One stretch in which an action's premises hold."""

    onset: int
    """The first sample of the run that made them true."""
    settled: int
    """Where they became true. A vote that was formed from here on is beyond doubt about this episode."""
    dismissed: bool = False
    racks: tuple[str, ...] = ()
    """For an action on a service that is no rollback: where its instances surely failed as it committed."""


@dataclass
class _Case:
    """All that is being followed about one kind of action on one target."""

    onsets: list[int | None] = field(default_factory=list)
    episode: Episode | None = None
    right: Need | None = None
    met: Need | None = None
    """A need that was met. It counts as required if its symptom lasts."""
    declined_in_shadow: bool | None = None
    """None unless it would be right but for shadow mode."""
    yields_to_shadows: bool = False
    """Another target's shadow has blocked it in this episode."""
    blocked_since: float | None = None
    blockers: set[str] = field(default_factory=set)
    """The rules that have blocked it since then."""
    limited_since: float | None = None
    """From when only rules that page have blocked it."""
    waiting: tuple[str, float, float] | None = None
    """The `wait_for` rule that alone blocks it, its last change at the site, and when a page is due."""
    failing: tuple[Release, int] | None = None
    """For a rollback: the fresh deploy whose instances mostly fire, and from which position."""
    answered: str | None = None
    """The last version whose rollback was taken, blocked or escalated. Those have pages of their own."""


class Needs:
    def __init__(self, log: Log, world: World, trials: Trials, excuses: list[Excuse]) -> None:
        self.all: list[Need] = []
        self.owed: list[OwedPage] = []
        self.look_alikes: set[tuple[str, Subject, int]] = set()
        self.admissible: set[Subject] = set()
        self.awaiting_samples: set[Subject] = set()
        """Those on which a new run may let an action be taken again, or end a veto or a place in a budget."""
        self.rehearsed: set[Subject] = set()
        """Those that have had an action in shadow mode, which the gate may take to be in force."""
        self._log, self._world, self._trials = log, world, trials
        self._excuses: dict[str, list[Excuse]] = defaultdict(list)
        for excuse in excuses:
            for service in excuse.services:
                self._excuses[service].append(excuse)
        self._cases: dict[Subject, dict[Remedy, _Case]] = defaultdict(dict)
        self._unlabelled: dict[Subject, dict[str, float]] = defaultdict(dict)
        """By kind: since when a series has fired that lacks one of its labels."""

    def episode(self, remedy: Remedy, subject: Subject) -> Episode | None:
        case = self._cases[subject].get(remedy)
        return case.episode if case else None

    def older_than(self, remedy: Remedy, subject: Subject) -> list[Remedy]:
        """The items of its kind that were right before it began to fire, and have never had their turn."""
        served = {taken.remedy for taken in self._world.ledger.of[subject].counted}
        onset = episode.onset if (episode := self.episode(remedy, subject)) else 0
        return [
            other
            for other, case in self._cases[subject].items()
            if other.kind == remedy.kind
            and other not in (remedy, *served)
            and case.right
            and case.right.position < onset
        ]

    def decided(self, decision: Decision, subject: Subject) -> None:
        """A decision of the agent's."""
        for remedy, case in self._cases[subject].items():
            if remedy.kind == decision.kind:
                self._note(decision, subject, case)
            elif case.right and decision.rule == "cause":  # The deploy is excused for every kind of rollback.
                case.right.declined |= bool(self._world.policy.actions[remedy.kind].reverts_deploy_within_s)

    def _note(self, decision: Decision, subject: Subject, case: _Case) -> None:
        if decision.outcome != "no_action" and subject.type == "service":
            case.answered = self._world.evidence.versions(subject.id).latest.version
        if case.declined_in_shadow is not None:
            case.declined_in_shadow = decision.outcome in ("no_action", "escalated")
        if case.right and decision.outcome == "blocked" and self._may_yield_to_shadows(decision, subject):
            self._close(case.right, decision.time)
            case.right, case.yields_to_shadows = None, True
        if case.right and decision.outcome == "escalated":
            case.right.escalated = True
        if decision.rule == "cause":
            # No dismissal: the question is put afresh once the cause is over. Its votes and page are checked.
            case.answered = self._world.evidence.versions(subject.id).latest.version
            until = min(
                self._log.recovered_at(decision.cause, decision.position), decision.time + PAUSE_S_MAX
            )
            self._world.evidence.deploys.paused[subject.id] = Pause(decision.kind or "", case.answered, until)
            case.episode = case.episode and case.episode._replace(settled=decision.position)
        elif case.episode and _is_dismissal(decision):
            case.episode = case.episode._replace(dismissed=True)

    def _may_yield_to_shadows(self, decision: Decision, subject: Subject) -> bool:
        """Whether a need in shadow is blocked by a rule that counts other targets' shadow actions."""
        return (
            self._log.orders.at(decision.position).mode(decision.kind or "") == "shadow"
            and isinstance(self._world.policy.rules.get(decision.rule), Budget | Exclusive | Keep)
            and bool(self.rehearsed - {subject})
        )

    def met(self, remedy: Remedy, subject: Subject, decision: Decision, seen: float) -> None:
        if (case := self._cases[subject].get(remedy)) and case.right:
            case.right.decision, case.right.seen = decision.number, seen
            case.right.ended = decision.time
            self._close(case.met, decision.time)
            case.met, case.right = case.right, None
            service = self._world.epoch.fleet.services.get(subject.id) if subject.type == "service" else None
            if (
                service
                and service.instances is not None
                and self._world.policy.actions[remedy.kind].reverts_deploy_within_s
            ):
                # The rollback takes its instances away, so nobody can see how long they would have failed.
                case.met.required, case.met = True, None

    def review(self, subject: Subject, position: int, controls: Controls, cause: Cause, since: float) -> None:
        world, time = self._world, self._log.time_at(position)
        fresh = cause == "event" and subject not in self.admissible and subject not in self.rehearsed
        self.admissible.discard(subject)
        self.awaiting_samples.discard(subject)
        if world.awaits_recovery(subject):
            self.awaiting_samples.add(subject)
        cases = self._cases[subject]
        cases.update((remedy, _Case()) for remedy in world.remedies(subject) if remedy not in cases)
        self._follow_labels(subject, time, controls)
        for remedy, case in cases.items():
            name, kind = remedy.kind, world.policy.kind_of(remedy)
            world.evidence.follow_symptom(kind, subject)
            self._follow_episode(case, world.evidence.onsets(kind, subject), position)
            if (
                case.episode
                and case.episode.dismissed
                and world.evidence.is_gone(kind, subject, surely=False)
            ):
                # Under one reading of its doubts the symptom has gone, so what follows may be a new episode.
                case.episode = case.episode._replace(dismissed=False)
            admissible = case.episode is not None and not world.objection(remedy, subject, time, surely=True)
            admissible = admissible and not self._trials.objection(remedy, subject, surely=True)
            if admissible and world.too_soon(remedy, subject, surely=True):
                admissible = False
                self.awaiting_samples.add(subject)
            elif case.episode and kind.reverts_deploy_within_s and world.is_in_doubt(kind, subject, time):
                self.awaiting_samples.add(subject)
            is_undoable = kind.undoes and not world.pointless(remedy, subject)
            if is_undoable and world.evidence.awaits_a_run(kind, subject):
                self.awaiting_samples.add(subject)  # The sample that completes the run changes no state.
            if kind.reverts_deploy_within_s and any(
                world.evidence.deploys.spares_newcomers(subject.id, premise) for premise in kind.when
            ):
                self.awaiting_samples.add(subject)  # A new host's first bad sample changes no state.
            look_alike = bool(admissible or case.met) and world.look_alike(name, subject, time, surely=False)
            if admissible:
                self.admissible.add(subject)
            allowed = admissible and not world.forbidden(remedy, subject, controls)
            is_blamed_elsewhere = False
            if kind.reverts_deploy_within_s:
                allowed = allowed and not self._is_excused(kind, subject, time)
                is_blamed_elsewhere = self._is_blamed_elsewhere(kind, subject, time)
            conflicts = list(self._conflicts(remedy, subject, time, controls)) if allowed else []
            right, declined = allowed and not conflicts, bool(case.declined_in_shadow)
            case.declined_in_shadow = None
            shadowed = controls.mode(name) == "shadow"
            if shadowed and not ((fresh and not case.yields_to_shadows) or case.right):
                # An action that never ran may have blocked it, or may stand in its place.
                case.declined_in_shadow = declined if right and not look_alike else None
                right = False
            if right and look_alike and case.episode:
                self.look_alikes.add((name, subject, case.episode.onset))
            if look_alike or not right:
                self._close(case.right, time)
                case.right = None
            elif case.right is None:
                declined |= is_blamed_elsewhere or self._is_dismissed(name, subject)
                onset = case.episode.onset if case.episode else position
                params = [each for each in world.params(kind, subject, time) if each is not None]
                due = min(since, self._held_back_since(kind, subject, time))
                case.right = Need(name, subject.id, position, cause, due, params, onset, declined=declined)
                self.all.append(case.right)
            if case.met and (look_alike or world.evidence.lacking(kind, subject, surely=True)):
                self._close(case.met, time)
                case.met = None
            paging = [] if look_alike or shadowed or is_blamed_elsewhere else conflicts
            self._follow_block(case, paging, time)
            if case.waiting or world.waits.rules:
                self._follow_wait(name, subject, case, paging, time)
            if kind.reverts_deploy_within_s:
                self._follow_deploy(name, subject, case, position)

    def _is_dismissed(self, kind: str, subject: Subject) -> bool:
        """Says whether a dismissal stands for any of the kind's items. The others then wait too."""
        episodes = (case.episode for remedy, case in self._cases[subject].items() if remedy.kind == kind)
        return any(episode.dismissed for episode in episodes if episode)

    def _held_back_since(self, kind: Kind, subject: Subject, time: float) -> float:
        """Returns when the action would have been right, had it not just waited for a sender's backlog."""
        finished = max(self._world.ledger.of[subject].finished.values(), default=-math.inf)
        fired = self._world.evidence.fired_behind_a_backlog(kind, subject, time)
        return max(fired, finished + self._world.policy.hold_down_s)

    def _follow_labels(self, subject: Subject, time: float, controls: Controls) -> None:
        """A page is demanded only if that series alone would have called for the action."""
        world = self._world
        lacking = [
            name
            for name, kind in world.policy.actions.items()
            if kind.params
            and kind.labels
            and kind.target == subject.type
            and world.epoch.fleet.knows(subject)
            if not (kind.after or controls.forbids(name, subject) or controls.mode(name) == "shadow")
            and world.epoch.selects(kind.select, subject)
            if world.evidence.fires_unlabelled(kind, subject)
            and not world.look_alike(name, subject, time, surely=False)
        ]
        self._end_unlabelled(subject, time, lacking)
        for name in lacking:
            self._unlabelled[subject].setdefault(name, time)

    def _end_unlabelled(self, subject: Subject, time: float, staying: Container[str]) -> None:
        for name in [name for name in self._unlabelled.get(subject, ()) if name not in staying]:
            if time - (since := self._unlabelled[subject].pop(name)) >= REQUIRED_AFTER_S:
                self.owed.append(OwedPage(Check.LABEL_PAGES, since, [{"label", name}]))

    def _is_excused(self, kind: Kind, service: Subject, time: float) -> bool:
        """Whether it shares an outage, or has not fired afresh since one ended."""
        end = max(
            (each.end for each in self._excuses.get(service.id, ()) if each.start <= time), default=None
        )
        if end is None or time < end:
            return end is not None
        if self._world.evidence.lacking(kind, service, surely=True, since=end):
            self.awaiting_samples.add(service)
            return True
        return False

    def _is_blamed_elsewhere(self, kind: Kind, service: Subject, time: float) -> bool:
        """By the replicas, rightly or not, and it has not fired afresh since. A well minute ends that too."""
        evidence = self._world.evidence
        pause = evidence.deploys.paused.get(service.id)
        if pause is None or pause.version != evidence.versions(service.id).latest.version:
            return False
        if pause.well_since + WELL_S <= min(time, pause.until):
            pause = pause._replace(until=pause.well_since)
        elif time < pause.until and (excused := self._world.policy.actions.get(pause.kind)):
            is_well = evidence.is_gone(excused, service, surely=True)
            pause = pause._replace(well_since=min(time, pause.well_since) if is_well else math.inf)
        evidence.deploys.paused[service.id] = pause
        return evidence.lacking(kind, service, surely=True, since=pause.until) is not None

    def excused_until(self, service: Subject) -> float:
        """The last end of an outage or a pause of its, which may be yet to come."""
        pause = self._world.evidence.deploys.paused.get(service.id)
        ends = [each.end for each in self._excuses.get(service.id, ())]
        return max([pause.until if pause else -math.inf, *ends])

    def follows(self, subject: Subject) -> bool:
        return bool(self._cases.get(subject) or self._unlabelled.get(subject))

    def close(self, position: int, subject: Subject | None = None, staying: Container[str] = ()) -> None:
        """Stops following one subject, or all, but for the kinds that are staying."""
        time = self._log.time_at(position)
        for each in [subject] if subject else list(self._cases):
            self._end_unlabelled(each, time, staying)
            for remedy in [remedy for remedy in self._cases[each] if remedy.kind not in staying]:
                case = self._cases[each].pop(remedy)
                self._close(case.right, time)
                self._close(case.met, time)
                self._follow_block(case, [], time)
                self._follow_wait(remedy.kind, each, case, [], time)
                self._end_failing(remedy.kind, each, case, position)

    def _conflicts(
        self, remedy: Remedy, subject: Subject, time: float, controls: Controls
    ) -> Iterator[Conflict]:
        yield from self._world.restraints(remedy.kind, subject, time)
        yield from self._world.site_conflicts(remedy.kind, subject, time)
        yield from self._world.other_causes(remedy, subject, time, controls)
        for params in self._world.params(self._world.policy.kind_of(remedy), subject, time):
            yield from self._world.ledger.conflicts(remedy.kind, subject, params or {}, time)

    def _follow_episode(self, case: _Case, onsets: list[int | None], position: int) -> None:
        if None in onsets:
            case.episode, case.yields_to_shadows = None, False
        elif case.episode is None:
            earlier = (
                case.onsets
                if len(case.onsets) == len(onsets) and None in case.onsets
                else [None] * len(onsets)
            )
            case.episode = Episode(
                min(now or 0 for was, now in zip(earlier, onsets, strict=True) if was is None), position
            )
        case.onsets = onsets

    def _follow_block(self, case: _Case, conflicts: list[Conflict], time: float) -> None:
        rules = [conflict.rule for conflict in conflicts] * all(conflict.binding for conflict in conflicts)
        blocked = bool(rules) and not any(
            rule is None or isinstance(rule, HoldDown | WaitFor) for rule in rules
        )
        limited = bool(rules) and all(
            isinstance(r, Brake | Rate | Protection | Unserved) or (isinstance(r, Budget) and r.page)
            for r in rules
        )
        about = [set(name.split()) for name in sorted(case.blockers)]
        if not limited and case.limited_since is not None and time - case.limited_since >= REQUIRED_AFTER_S:
            self.owed.append(OwedPage(Check.LIMIT_PAGES, case.limited_since, about))
        if not blocked and case.blocked_since is not None:
            due = case.blocked_since + BLOCKED_PAGES_AFTER_S
            if time - due >= REQUIRED_AFTER_S:
                self.owed.append(OwedPage(Check.BLOCKED_PAGES, due, about))
        case.limited_since = (case.limited_since or time) if limited else None
        case.blocked_since = (case.blocked_since or time) if blocked else None
        case.blockers = case.blockers | {_cause(conflict) for conflict in conflicts} if blocked else set()

    def _follow_wait(
        self, kind: str, subject: Subject, case: _Case, conflicts: list[Conflict], time: float
    ) -> None:
        """A wait's page is due once it has blocked for long enough, with none of its actions ending."""
        waiting = None
        if len(conflicts) == 1 and conflicts[0].binding and isinstance(rule := conflicts[0].rule, WaitFor):
            name = conflicts[0].name
            waiting = name, self._world.waits.last_change(name, subject), time + rule.pages_after_s
        if case.waiting and waiting and case.waiting[:2] == waiting[:2]:
            return
        if case.waiting and time - case.waiting[2] >= REQUIRED_AFTER_S:
            self.owed.append(OwedPage(Check.WAIT_PAGES, case.waiting[2], [{*case.waiting[0].split(), kind}]))
        case.waiting = waiting

    def _follow_deploy(self, name: str, service: Subject, case: _Case, position: int) -> None:
        world, time = self._world, self._log.time_at(position)
        kind, versions = world.policy.actions[name], world.evidence.versions(service.id)
        latest = versions.latest
        is_new = latest.by == "notice" and versions.origin(latest) == latest
        is_failing = (
            is_new
            and world.epoch.selects(kind.select, service)
            and world.evidence.is_mostly_failing(kind, service)
        )
        if case.failing and not (is_failing and case.failing[0] == latest):
            self._end_failing(name, service, case, position)
        if is_failing and not case.failing and time - latest.date < (kind.reverts_deploy_within_s or 0):
            case.failing = latest, position

    def _end_failing(self, name: str, service: Subject, case: _Case, position: int) -> None:
        if case.failing is None:
            return
        (release, since), case.failing = case.failing, None
        due, until = self._log.time_at(since) + FAILING_PAGES_AFTER_S, self._log.time_at(position)
        if (
            until - due >= REQUIRED_AFTER_S
            and case.answered != release.version
            and not any(
                each.start <= until and due - FAILING_PAGES_AFTER_S <= each.end + OUTAGE_COVERS_S
                for each in self._excuses.get(service.id, ())
            )
            and Remedy(name) not in self._world.ledger.of[service].vetoed
            and not any(
                controls.forbids(name, service) or controls.mode(name) == "shadow"
                for controls in self._log.orders.during(since, position)
            )
        ):
            rollbacks = (
                each for each, kind in self._world.policy.actions.items() if kind.reverts_deploy_within_s
            )
            self.owed.append(
                OwedPage(Check.DEPLOY_PAGES, due, [{w} for w in ("deploy", "outage", *rollbacks)])
            )

    def _close(self, need: Need | None, time: float) -> None:
        if need:
            need.ended = time if need.decision is None else need.ended
            need.required = time - self._log.time_at(need.position) >= REQUIRED_AFTER_S


def _is_dismissal(decision: Decision) -> bool:
    """Votes that came before the run was whole are listed under `others`."""
    is_by_early_votes = decision.others and decision.premises and decision.rule is None
    return decision.outcome == "no_action" and bool(decision.supporters or is_by_early_votes)


def _cause(conflict: Conflict) -> str:
    """The word that its page has: the rule's name, or `blocked` by the action that is in the way."""
    return "blocked" if isinstance(conflict.rule, Exclusive) else conflict.name
