"""Replays evidence and decisions in log order: has each action judged, and finds what was right when.

At one position things happen in the order of `Step`. A need is open exactly while its action is
admissible, compatible and no look-alike, so every subject is looked at again whenever one of these
could have changed: on its evidence, on an action on it or a neighbour, and when a time limit passes.

An action of a kind that a person has put in shadow mode changes nothing here: it never ran, so real
actions are judged among themselves.
"""

import itertools
import math
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from galewatch_lab.check.api import Action, Decision, Hold, Patch, Resolve, Retract, SetMode, Stop
from galewatch_lab.check.evidence.evidence import Evidence
from galewatch_lab.check.fleet import Subject, subjects_in
from galewatch_lab.check.policy import Kind, Policy, Remedy, Window
from galewatch_lab.check.promises import Check, Findings, OwedPage
from galewatch_lab.check.reading.controls import Retries
from galewatch_lab.check.reading.edits import Edit
from galewatch_lab.check.reading.history import ENDED, History
from galewatch_lab.check.reading.log import ROUNDING_S, Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.reading.sites import UNREAD_S
from galewatch_lab.check.record import Excuse
from galewatch_lab.check.replay.actions import ActionChecks
from galewatch_lab.check.replay.agenda import Agenda, Step
from galewatch_lab.check.replay.events import Events
from galewatch_lab.check.replay.independence import WHOLE, Share
from galewatch_lab.check.replay.members import check_joining, check_members
from galewatch_lab.check.replay.needs import Episode, Needs
from galewatch_lab.check.replay.reviews import Reviews
from galewatch_lab.check.replay.rules import DEPARTED_COUNTS_S, Taken, rivals
from galewatch_lab.check.replay.trials import Trials, noticed_by
from galewatch_lab.check.replay.waits import Waits
from galewatch_lab.check.replay.world import SOURCE_SLACK_S, World
from galewatch_lab.check.verdict import Need

ROLLBACK_HELPS_WITHIN_S = 60.0
ROLLBACK_GRACE_S = 15.0
"""A page is demanded only if the errors go on this much longer, since it is dropped when its cause goes."""


def _of_any_version(rollback: Kind) -> Kind:
    """The same premises, counted on all of the service's instances."""
    return replace(rollback, reverts_deploy_within_s=None)


class Replayed(NamedTuple):
    taken: list[Taken]
    """All of them. The rest is of one share's subjects."""
    needs: list[Need]
    owed: list[OwedPage]
    look_alikes: int
    wrong: list[int]
    episodes: dict[int, Episode]
    findings: Findings
    silent_at: int | None
    """Where a series first fell silent, if one did."""


class Replay:
    def __init__(
        self, log: Log, history: History, outages: Outages, excuses: list[Excuse], shadow: bool
    ) -> None:
        self.taken: list[Taken] = []
        self._excuses, self._share, self._findings = excuses, WHOLE, Findings()
        self._log, self._history, self._shadow = log, history, shadow
        self._agenda = Agenda(log)
        self._world = World(
            evidence := Evidence(log, history.undated),
            log.edits.sites,
            Waits(log, evidence),
            lambda: self._agenda.position,
            partial(noticed_by, log, outages),
        )
        self._trials = Trials(
            log, history, outages, self._world, self._findings, lambda *look: self._reviews.look_at(*look)
        )
        self.needs = Needs(log, self._world, self._trials, excuses)
        self.checks = ActionChecks(
            log,
            history,
            self._world,
            self.needs,
            self._trials,
            shadow,
            self._findings,
            lambda: self._agenda.position,
        )

    def run(self, share: Share) -> Replayed:
        self._share, parts = share, (self._agenda, self._world, self._trials, self.needs)
        self._reviews: Reviews = Reviews(self._log, *parts, share)
        self._events = Events(self._log, self._history, *parts, self._reviews, share)
        self._events.plan()
        self._plan()
        for edge in (time for excuse in self._excuses for time in (excuse.start, excuse.end)):
            self._agenda.at(
                self._log.first_at(edge), Step.REVIEW, lambda: self._reviews.soon(self.needs.admissible)
            )
        self._events.play(horizon := min(self._history.horizon, self._log.head))
        self.needs.close(horizon)
        self._trials.close(self._agenda.time)
        return Replayed(
            self.taken,
            self.needs.all,
            self.needs.owed + self._trials.owed,
            len(self.needs.look_alikes),
            list(self.checks.wrong.values()),
            self.checks.episodes,
            self._findings,
            self._events.silent_at,
        )

    def _plan(self) -> None:
        for position, retraction in self._log.retractions:
            self._agenda.at(position, Step.ORDER, partial(self._retract, retraction))
        self._agenda.at(1, Step.REVIEW, self._reviews.the_healthy)
        self._plan_windows()
        self._plan_sites()
        self._plan_incidents()
        self._reviews.recount([])
        for edit in self._log.edits.all:
            self._agenda.at(edit.position, Step.ORDER, partial(self._edit, edit))
        for position, order in self._log.orders.all:
            if isinstance(order, Stop | Hold | SetMode):
                self._agenda.at(position, Step.ORDER, partial(self._obey, order))
            elif isinstance(order, Resolve):
                self._agenda.at(position, Step.ORDER, partial(self._resolve, order))
        for (
            retries
        ) in self._log.orders.retries:  # An action that ends in the order's round has ended before it.
            self._agenda.at(retries.position, Step.REVIEW, partial(self._retry, retries))
        for position, subjects in self._log.orders.unordered:
            self._agenda.at(position, Step.ORDER, partial(self._follow_controls, subjects))
        for (id_, _), position in self._history.claims.items():
            if not self._share.has(self._history.acts[id_][1].target):
                continue
            judge_claim = partial(self.checks.claimed, *self._history.acts[id_])
            view = self._history.states.get(id_)
            if view is None or view.claimed_position in (None, position):
                self._agenda.at(position, Step.PREFIX, judge_claim)
            else:  # It was ruled on at its round's end, before the order that may have ended the round.
                self._agenda.at(self._log.round_end(position), Step.EVENT, judge_claim)
        for decision in self._history.decisions:
            self._agenda.at(decision.position, Step.DECISION, partial(self._decide, decision))
        for decision, action in self._history.acts.values():
            if decision.number not in self._history.requests and self._share.has(action.target):
                judge = partial(self.checks.admissible, Check.ADMISSIBLE_AT_PREFIX, decision, action)
                self._agenda.at(decision.prefix, Step.PREFIX, judge)

    def _plan_windows(self) -> None:
        """They open and close only as a minute begins."""
        log = self._log
        if any(isinstance(rule, Window) for policy in log.edits.policies for rule in policy.rules.values()):
            position = 1
            while position <= log.head:
                self._agenda.at(position, Step.REVIEW, lambda: self._reviews.soon(self.needs.admissible))
                position = log.first_at((log.time_at(position) // 60 + 1) * 60)

    def _plan_sites(self) -> None:
        """Needs are reviewed at each setting, and as a source that goes unread begins and ceases to block."""
        log, sites = self._log, self._log.edits.sites
        positions = set(sites.changed_at)
        for reads in sites.reads.values() if sites.are_named else ():
            for (_, time), (next_read, _) in itertools.pairwise([*reads, (log.head + 1, math.inf)]):
                if (doubted := log.first_at(time + UNREAD_S - SOURCE_SLACK_S + ROUNDING_S)) < next_read:
                    blocked = log.first_at(time + UNREAD_S + SOURCE_SLACK_S + ROUNDING_S)
                    positions |= {doubted, blocked, next_read}
        for position in sorted(positions):
            self._agenda.at(position, Step.REVIEW, lambda: self._reviews.soon(self.needs.admissible))

    def _plan_incidents(self) -> None:
        """Members are judged before the order that ends their round."""
        incidents, world, findings = self._log.incidents, self._world, self._findings
        racks = {view.id: view.scope.rack for view in incidents.views}
        for view in incidents.views:
            controls = self._log.orders.at(view.prefix)
            self._agenda.at(view.prefix, Step.PREFIX, partial(check_members, world, view, controls, findings))
        for joining in (joining for joining in incidents.joinings if joining.is_exact):
            controls = self._log.orders.at(joining.position)
            judge = partial(check_joining, world, joining, racks[joining.incident], controls, findings)
            self._agenda.at(joining.position, Step.PREFIX, judge)

    # Orders

    def _retry(self, retries: Retries) -> None:
        subjects = [subject for subject in retries.subjects if self._world.epoch.fleet.knows(subject)]
        self._trials.retry(retries, subjects)
        self._reviews.soon(subjects)

    def _edit(self, edit: Edit) -> None:
        if edit.policy:
            self._adopt(edit.policy)
        if edit.patch:
            self._apply(edit.patch)

    def _adopt(self, policy: Policy) -> None:
        world = self._world
        self.needs.close(self._agenda.position, staying=policy.actions)
        world.evidence.adopt(policy, self._agenda.position)
        world.evidence.deploys.forget_readings()
        world.ledger.adopt(world.epoch)
        world.brakes.begin()
        world.waits.begin(self._agenda.time)
        self._reviews.recount([])
        self._events.watch_again()
        for subject in list(world.ledger.of):
            self._reviews.soon([subject])
            self._reviews.later(subject)
        self._reviews.the_healthy()

    def _apply(self, patch: Patch) -> None:
        world, fleet, named = self._world, self._world.epoch.fleet, subjects_in(patch)
        near = {each for subject in named for each in world.ledger.near(subject)}
        has_overrides = any(condition.overrides for condition in world.policy.conditions.values())
        relabelled = (subject for subject in named if has_overrides or subject in world.ledger.of)
        labels = {subject: fleet.labels_of(subject) for subject in relabelled if fleet.knows(subject)}
        touched = fleet.apply(patch)
        self._reviews.recount(named)
        self._events.turn(*named)
        near.update(each for subject in named for each in world.ledger.near(subject))
        for subject in named:
            if not fleet.knows(subject):
                world.ledger.forget(
                    subject, self._agenda.position, self._agenda.time, labels.get(subject, {})
                )
                self._agenda.at(
                    self._log.first_at(self._agenda.time + DEPARTED_COUNTS_S),
                    Step.REVIEW,
                    self._reviews.around,
                )
                self.needs.close(self._agenda.position, subject)
                self._trials.left(subject)
            elif self._share.has(subject.id):
                for taken in world.ledger.left_in_force.pop(subject, ()):
                    self.needs.owed.append(
                        OwedPage(Check.RETURN_PAGES, self._agenda.time, [{"returned", taken.action.kind}])
                    )
        own = {id_: old for id_, old in touched.replaced.items() if self._share.has(id_)}
        for notice in world.evidence.follow(touched._replace(replaced=own), self._agenda.position):
            self._events.notice(notice)
        for subject in filter(fleet.knows, labels):
            world.ledger.relabelled(subject, labels[subject], self._agenda.time)
            if has_overrides:
                self._reviews.soon(world.evidence.relabel(subject, labels[subject], self._agenda.position))
        # A change of a silent host's instances can put it back in service, or take it out.
        hosts = {Subject("host", host) for host in touched.hosts}
        for subject in sorted(filter(fleet.knows, {*named, *hosts} & world.ledger.of.keys())):
            if world.ledger.of[subject].vetoed:
                self._reviews.soon([subject])
        for host in sorted(hosts):
            self._events.after_sign_of_life(host)
        self._reviews.soon({*filter(self.needs.follows, [*named, *hosts])} | (near & self.needs.admissible))
        self._reviews.the_healthy([*named, *hosts])
        for service in patch.services:
            if service.rollout:
                self._reviews.later(Subject("service", service.id))
        self._agenda.at(self._agenda.position, Step.REVIEW, self._reviews.around)

    def _obey(self, order: Stop | Hold | SetMode) -> None:
        if not (isinstance(order, Hold) and order.target):
            self._follow_controls(self.needs.admissible)
            return
        subject = Subject(order.of, order.target)
        if order.kind and not order.held:
            self._world.release_word_of(self._log.orders.releases[self._agenda.position], order.kind, subject)
        self._follow_controls({subject})

    def _follow_controls(self, subjects: set[Subject]) -> None:
        """A hold on a host also covers the instances on it."""
        self._reviews.controls, (fleet, policy) = (
            self._log.orders.at(self._agenda.position),
            self._world.epoch,
        )
        self._reviews.soon(subjects)
        if any(kind.aimed_at == "instance" for kind in policy.actions.values()):
            for host in (each for each in subjects if each.type == "host" and fleet.knows(each)):
                self._reviews.soon(fleet.sharing_a_service(host, "service") & self.needs.admissible)

    def _retract(self, order: Retract) -> None:
        self._reviews.soon(self._world.retract(order))
        self._world.evidence.deploys.forget_readings()
        if self._world.waits.rules:
            self._reviews.soon(self.needs.admissible)

    def _resolve(self, order: Resolve) -> None:
        if subject := self._world.resolve(order.action, order.state):
            if order.state == "failed":
                self._trials.left_nothing(order.action, subject)
            else:
                self._trials.was_finished(order.action, subject)
            self._reviews.around(subject)

    # Decisions

    def _decide(self, decision: Decision) -> None:
        request, epoch = self._history.requests.get(decision.number), self._world.epoch
        if decision.outcome == "act" and decision.action:
            self._act(decision, decision.action, by_operator=request is not None)
        is_granted = decision.outcome in ("act", "merged")
        if request and is_granted and (subject := epoch.subject_of(request.kind, request.target)):
            self._trials.requested(epoch.policy.remedy(request.kind, request.params), subject)
        about = epoch.subject_of(decision.kind or "", decision.about or "")
        if decision.outcome == "blocked" and about:
            self._world.brakes.blocked(decision.rule, about, self._agenda.time)
        if request is None:
            if about and self._share.has(about.id):
                if decision.rule == "cause" and (
                    episode := self.needs.episode(Remedy(decision.kind or ""), about)
                ):
                    self.checks.episodes[decision.number] = episode
                self.needs.decided(decision, about)
                self.checks.set_aside(decision, about)
        elif decision.outcome == "merged" and (subject := epoch.subject_of(request.kind, request.target)):
            remedy = epoch.policy.remedy(request.kind, request.params)
            if self._share.has(subject.id):
                self.checks.merged(decision, remedy, subject)
            self._world.adopt(remedy, subject)
            self._reviews.review(subject, "unblocked", self._agenda.time)
        if request and is_granted and (subject := epoch.subject_of(request.kind, request.target)):
            undone = epoch.policy.actions[request.kind].undoes
            self._world.sign(
                epoch.policy.remedy(request.kind, request.params).of_kind(undone), subject, decision.by
            )

    def _judge(self, decision: Decision, action: Action, by_operator: bool) -> None:
        if (subject := self.checks.admissible(Check.ADMISSIBLE, decision, action)) is None:
            return
        self.checks.allowed(decision, action, subject)
        if not by_operator:
            self.checks.no_look_alike(decision, action, subject)
            remedy = self._world.policy.remedy(action.kind, action.params)
            self.needs.met(remedy, subject, decision, self._history.first_seen[decision.number])
        if not self.checks.is_rehearsal(action):
            self.checks.compatible(decision, action, subject)
            if not by_operator:
                self.checks.no_other_cause(
                    decision, action, subject, self._log.orders.at(self._agenda.position)
                )
                self.checks.in_turn(decision, action, subject)
                self.checks.oldest_first(decision, action, subject)

    def _act(self, decision: Decision, action: Action, by_operator: bool) -> None:
        if self._share.has(action.target):
            self._judge(decision, action, by_operator)
        if (subject := self._world.epoch.subject_of(action.kind, action.target)) is None:
            return
        if self.checks.is_rehearsal(action):
            self.needs.rehearsed.add(subject)
            return
        apart = list(rivals(self._world.epoch, action.kind, subject))
        remedy = self._world.policy.remedy(action.kind, action.params)
        self.taken.append(
            taken := Taken(
                action, subject, self._agenda.position, self._agenda.time, by_operator, apart, remedy
            )
        )
        scoped = self._log.orders.scoped.get(decision.position)
        self._world.commit(taken, scoped.author if scoped else None)
        self._trials.committed(taken)
        self._reviews.around(subject)
        end = self._history.states.get(action.id)
        if self._shadow:
            self._finish(taken, "done")
        elif end and end.state in ENDED and end.finished_position is not None:
            self._agenda.at(end.finished_position, Step.FINISH, partial(self._finish, taken, end.state))

    def _finish(self, taken: Taken, state: str) -> None:
        world, orders, at = self._world, self._log.orders, (taken.action.id, self._agenda.position)
        self._events.turn(taken.subject)
        reported = self._log.result_ruled_at(*at)
        was_refused = reported != "failed" and orders.refused_at.get(at[0], math.inf) <= self._agenda.position
        taken.refused = state == "failed" and was_refused and not orders.resolved_as(*at)
        if state == "failed" and (orders.resolved_as(*at) or was_refused):
            reported = "refused"
        world.finish(
            taken, outcome := reported if reported in ("refused", "overruled") else state, self._agenda.time
        )
        if outcome == "overruled":
            world.veto(taken, is_wished=True)
        elif state == "cancelled" and orders.cancelled(*at, self._history.taken_orders):
            world.cancel(taken, self._agenda.time)
            world.sign(taken.remedy, taken.subject, orders.cancellers[taken.action.id])
        elif state == "cancelled" and self._went_unapproved(taken):
            world.veto(taken, is_wished=False)
        if self._share.has(taken.subject.id):
            self._trials.ended(taken, outcome, self._agenda.position)
        self._reviews.around(taken.subject)
        self._reviews.later(taken.subject)
        if (
            outcome == "done"
            and not self._shadow
            and world.policy.actions[taken.action.kind].reverts_deploy_within_s
            and not world.policy.is_patient(taken.action.kind)
        ):
            self._watch_rollback(taken, self._agenda.time + ROLLBACK_HELPS_WITHIN_S)

    def _went_unapproved(self, taken: Taken) -> bool:
        """Whether its time for approval ran out with no stop or hold to end it.

        An entry's time passes before its order takes effect, so one at this very position came too late.
        """
        log, position, (decision, action) = (
            self._log,
            self._agenda.position,
            self._history.acts[taken.action.id],
        )
        if self._world.forbidden(
            taken.remedy, taken.subject, log.orders.at(position - 1), taken.by_operator
        ) or not self._history.awaits_approval(log, decision, action, position - 1):
            return False
        return self._agenda.time > log.orders.approval_due(action.kind, decision.position, position - 1)

    def _watch_rollback(self, taken: Taken, due: float) -> None:
        looked_from = self._log.first_at(due)

        def look() -> None:
            world, (_, service) = self._world, taken.subject
            if (
                not taken.by_operator
                and world.ledger.of[taken.subject].counted[-1:] == [taken]
                and world.epoch.subject_of(taken.action.kind, service)
                and (latest := world.evidence.versions(service).newest).version == taken.action.params["to"]
                and not world.evidence.versions(service).has_run_another(latest.version, taken.position)
                and (episode := self.needs.episode(taken.remedy, taken.subject))
                and (
                    episode.onset < taken.position
                    or taken.position < latest.position < episode.settled < looked_from
                )
                and not world.evidence.lacking(
                    _of_any_version(world.policy.actions[taken.action.kind]), taken.subject, surely=True
                )
            ):
                self.needs.owed.append(OwedPage(Check.ROLLBACK_PAGES, due, [{"better", taken.action.kind}]))

        self._agenda.at(self._log.first_at(due + ROLLBACK_GRACE_S), Step.PREFIX, look)
