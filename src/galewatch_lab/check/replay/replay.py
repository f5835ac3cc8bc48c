"""Replays evidence and decisions in log order: has each action judged, and finds what was right when.

At one position things happen in the order of `_Step`. A need is open exactly while its action is
admissible, compatible and no look-alike, so every subject is looked at again whenever one of these
could have changed: on its evidence, on an action on it or a neighbour, and when a time limit passes.

An action of a kind that a person has put in shadow mode changes nothing here: it never ran, so real
actions are judged among themselves.
"""

import enum
import heapq
import itertools
import math
from bisect import insort
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple
from zlib import crc32

import numpy as np
from msgspec.structs import replace

from galewatch_lab.check.api import Action, Decision, Hold, Patch, Resolve, Retract, SetMode, Stop
from galewatch_lab.check.evidence import scrapes
from galewatch_lab.check.evidence.evidence import Evidence
from galewatch_lab.check.evidence.scrapes import Scrapes
from galewatch_lab.check.evidence.series import SeriesHistory
from galewatch_lab.check.evidence.silences import TICK_S
from galewatch_lab.check.fleet import InstanceName, Subject, subjects_in
from galewatch_lab.check.policy import LATE_S, Budget, HoldDown, Kind, Policy, Rate, Remedy, Window
from galewatch_lab.check.promises import Check, Findings, OwedPage
from galewatch_lab.check.reading.controls import Controls
from galewatch_lab.check.reading.edits import Edit
from galewatch_lab.check.reading.history import ENDED, History
from galewatch_lab.check.reading.log import ROUNDING_S, Log, Unplaced
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.reading.scan import Notice, Sample
from galewatch_lab.check.reading.sites import UNREAD_S
from galewatch_lab.check.record import Excuse
from galewatch_lab.check.replay.actions import ActionChecks
from galewatch_lab.check.replay.independence import is_divisible
from galewatch_lab.check.replay.needs import BLOCKED_PAGES_AFTER_S, REQUIRED_AFTER_S, Cause, Episode, Needs
from galewatch_lab.check.replay.rules import DEPARTED_COUNTS_S, Taken, rivals
from galewatch_lab.check.replay.trials import Trials, noticed_by
from galewatch_lab.check.replay.world import SOURCE_SLACK_S, World
from galewatch_lab.check.verdict import Need

ROLLBACK_HELPS_WITHIN_S = 60.0
ROLLBACK_GRACE_S = 15.0
"""A page is demanded only if the errors go on this much longer, since it is dropped when its cause goes."""
_SAMPLES_AT_ONCE = 100_000


class _Step(enum.IntEnum):
    SILENCE = 0
    COUNT = 1
    EVENT = 2
    ORDER = 3
    FINISH = 4
    REVIEW = 5
    DECISION = 6
    PREFIX = 7


def _of_any_version(rollback: Kind) -> Kind:
    """The same premises, counted on all of the service's instances."""
    return replace(rollback, reverts_deploy_within_s=None)


class Share(NamedTuple):
    """Some of the subjects: one of so many equal shares, or else those with these `ids`."""

    number: int = 0
    out_of: int = 1
    ids: frozenset[str] | None = None

    def has(self, id_: str) -> bool:
        if self.ids is not None:
            return id_ in self.ids
        return self.out_of == 1 or crc32(id_.encode()) % self.out_of == self.number


WHOLE = Share(0, 1)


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
        self._position, self._is_divisible = 0, is_divisible(log)
        self._world = World(
            Evidence(log, history.undated),
            log.edits.sites,
            lambda: self._position,
            partial(noticed_by, log, outages),
        )
        self._trials = Trials(log, history, outages, self._world, self._findings, self._look_at)
        self.needs = Needs(log, self._world, self._trials, excuses)
        self.checks = ActionChecks(
            log,
            history,
            self._world,
            self.needs,
            self._trials,
            shadow,
            self._findings,
            lambda: self._position,
        )
        self._controls = Controls()
        self._scrapes = Scrapes(history.telemetry, log.labels, lambda: self._world.policy)
        self._agenda: list[tuple[int, _Step, int, Callable[[], object]]] = []
        self._order = itertools.count()
        self._lapsing: dict[tuple[int, int], float] = {}
        """The series and variants that may fall silent, each with the date of its newest sample."""
        self._silent_at: int | None = None
        self._owed: set[tuple[str, ...]] = set()
        self._counts_at = 0
        """Where health is next counted for the brakes, if that is planned."""
        self._room: list[bool] = []
        """Whether each of the fleet's budgets had room when last looked at."""
        self._turned_at: dict[Subject, float] = {}
        """The time of each one's last notice, patch or end of an action. Samples are dated against those."""
        self._sampled_at: dict[Subject, float] = {}
        """The time of the last review that a sample caused, if only samples and reviews have come since."""

    def run(self, share: Share) -> Replayed:
        self._share = share
        self._plan()
        for edge in (time for excuse in self._excuses for time in (excuse.start, excuse.end)):
            self._at(self._log.first_at(edge), _Step.REVIEW, lambda: self._review_soon(self.needs.admissible))
        self._run(min(self._history.horizon, self._log.head))
        return Replayed(
            self.taken,
            self.needs.all,
            self.needs.owed + self._trials.owed,
            len(self.needs.look_alikes),
            list(self.checks.wrong.values()),
            self.checks.episodes,
            self._findings,
            self._silent_at,
        )

    def _plan(self) -> None:
        for notice in self._log.notices:
            self._at(notice.position, _Step.EVENT, partial(self._notice, notice))
        for position, retraction in self._log.retractions:
            self._at(position, _Step.ORDER, partial(self._retract, retraction))
        self._at(1, _Step.REVIEW, self._review_the_healthy)
        self._plan_windows()
        self._plan_sites()
        self._recount([])
        if self._world.evidence.silences.are_declared:
            self._at(1, _Step.SILENCE, self._listen)
        for request in self._scrapes.requests:
            for up in request.ups:
                self._at(request.first, _Step.SILENCE, partial(self._scrapes.hear_up, up))
        if self._scrapes.requests:
            self._at(1, _Step.SILENCE, self._follow_scrapes)
        for edit in self._log.edits.all:
            self._at(edit.position, _Step.ORDER, partial(self._edit, edit))
        for position, order in self._log.orders.all:
            if isinstance(order, Stop | Hold | SetMode):
                self._at(position, _Step.ORDER, partial(self._obey, order))
            elif isinstance(order, Resolve):
                self._at(position, _Step.ORDER, partial(self._resolve, order))
        for position, subjects in self._log.orders.unordered:
            self._at(position, _Step.ORDER, partial(self._follow_controls, subjects))
        for (id_, _), position in self._history.claims.items():
            if not self._share.has(self._history.acts[id_][1].target):
                continue
            judge_claim = partial(self.checks.claimed, *self._history.acts[id_])
            view = self._history.states.get(id_)
            if view is None or view.claimed_position in (None, position):
                self._at(position, _Step.PREFIX, judge_claim)
            else:  # It was ruled on at its round's end, before the order that may have ended the round.
                self._at(self._log.round_end(position), _Step.EVENT, judge_claim)
        for decision in self._history.decisions:
            self._at(decision.position, _Step.DECISION, partial(self._decide, decision))
        for decision, action in self._history.acts.values():
            if decision.number not in self._history.requests and self._share.has(action.target):
                judge = partial(self.checks.admissible, Check.ADMISSIBLE_AT_PREFIX, decision, action)
                self._at(decision.prefix, _Step.PREFIX, judge)

    def _plan_windows(self) -> None:
        """They open and close only as a minute begins."""
        log = self._log
        if any(isinstance(rule, Window) for policy in log.edits.policies for rule in policy.rules.values()):
            position = 1
            while position <= log.head:
                self._at(position, _Step.REVIEW, lambda: self._review_soon(self.needs.admissible))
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
            self._at(position, _Step.REVIEW, lambda: self._review_soon(self.needs.admissible))

    def _run(self, horizon: int) -> None:
        """Samples are too many for the agenda, and are in order already."""
        samples, may_lapse, agenda = self._log.samples, self._log.may_lapse, self._agenda
        if self._share != WHOLE:
            is_own = np.fromiter(map(self._share.has, self._log.series.owners()), np.bool_)[samples["series"]]
            samples, may_lapse = samples.compress(is_own), may_lapse[is_own]
        count = int(samples["position"].searchsorted(horizon, "right"))
        for start in range(0, count, _SAMPLES_AT_ONCE):
            part = slice(start, min(count, start + _SAMPLES_AT_ONCE))
            for sample, lapses in zip(samples[part].tolist(), may_lapse[part].tolist(), strict=True):
                if agenda and agenda[0][0] <= sample[0]:
                    self._work_until(sample[0], _Step.EVENT)
                self._position = sample[0]
                self._sample(sample, lapses)
        self._work_until(horizon, max(_Step))
        self.needs.close(horizon)
        self._trials.close(self._time)

    def _work_until(self, position: int, last: _Step) -> None:
        while self._agenda and self._agenda[0][:2] <= (position, last):
            at, step, _, work = heapq.heappop(self._agenda)
            if step is not _Step.REVIEW:
                self._sampled_at.clear()
            self._position = max(self._position, at)
            work()
        self._position = position

    def _at(self, position: int, step: _Step, work: Callable[[], object]) -> None:
        heapq.heappush(self._agenda, (position, step, next(self._order), work))

    @property
    def _time(self) -> float:
        return self._log.time_at(self._position)

    def _turn(self, *subjects: Subject) -> None:
        """Notes a notice, a patch or the end of an action."""
        for subject in subjects:
            self._turned_at[subject] = self._time
            self._world.evidence.deploys.forget_readings(subject.id)

    # Evidence

    def _sample(self, sample: Sample, may_lapse: bool) -> None:
        (position, number, value, ts, time, variant), evidence = sample, self._world.evidence
        if not evidence.is_listed(number):
            signal, name = self._log.series.name_of(number)
            if isinstance(name, InstanceName):
                unplaced = self._log.unplaced[name.service, signal, name.id or name.host]
                insort(unplaced, Unplaced(ts, position, value))
                self._sampled_at.pop(Subject("service", name.service), None)
                evidence.deploys.forget_readings(name.service)
            return
        history, subjects = evidence.history(number)
        if self._world.brakes.rules:
            self._recount(subjects)
        if evidence.silences.are_declared:
            self._hear(sample, subjects)
        series, owner = history.variant(variant), subjects[0]
        is_routine = self._turned_at.get(owner, -math.inf) < series.newest <= ts and not series.silent
        if not is_routine or self._scrapes.requests:
            evidence.deploys.forget_readings(owner.id)  # Only such a sample can speak of an earlier version.
        if self._scrapes.requests and (request := self._scrapes.request_at(position)):
            taken = self._scrapes.hear(request, sample, series, subjects[0])
            self._at(position, _Step.COUNT, lambda: self._review_soon(self._scrapes.after_sample(sample)))
            if evidence.note_cluster(subjects[0], self._log.labels[variant]):
                self._owe_once(Check.CLUSTER_PAGES, time, "two_clusters")
                self._review_soon(subjects)
            if taken is None:
                return
            ts, may_lapse = taken[3], not self._scrapes.is_resolved(number, variant)
        was_live = series.is_live
        if time - ts > evidence.epoch.policy.unknown_after_s:
            # It counts for nothing, except to show that a series which was never heard from is behind.
            if was_live:
                self._watch(number, variant, series.newest)
            elif not series.silent:
                self._fall_silent(number, variant)
            return
        is_lagging = series.lag or time - ts > LATE_S
        newest, is_blank = max(series.newest, series.newest_blank), math.isnan(value)
        if is_lagging and ts > newest and (was_live or not is_blank):
            self._note_lag(series, subjects, time - ts, ts - newest)
        if is_blank and was_live:
            series.newest_blank = max(series.newest_blank, min(ts, time))
        is_steady = was_live and series.prolong(position, value, ts, time)
        changed = not is_steady and series.sample(
            position, value, ts, time, evidence.epoch.policy.unknown_after_s
        )
        if is_lagging:
            changed |= series.follow_lag(time)
            self._owe_a_page_if_held(number, series.held_for_s(time))
        if position in self._log.blurred:
            evidence.deploys.forget_readings(owner.id)
            series.blur(position, self._log.blurred[position])
            changed = True
        if may_lapse:
            self._watch(number, variant, series.newest)
        for subject in self._readers(subjects):
            is_awaited = subject in self.needs.awaiting_samples
            if changed or (is_awaited and not (is_steady and self._tells_nothing_new(series, subject, time))):
                self._sampled_at[subject] = time
                self._after_event(subject, ts)
            elif (settles_at := self._trials.awaiting_samples.get(subject)) is not None:
                since = max(settles_at, self._turned_at.get(subject, -math.inf))
                if not (is_steady and series.has_had_runs_since(since)):
                    self._look_at(position, subject)
        for subject in subjects if not was_live and series.is_live else ():
            self._after_sign_of_life(subject)

    def _readers(self, subjects: list[Subject]) -> list[Subject]:
        """Takes a series' owner and its hosts, and leaves out the hosts if no kind reads it for them."""
        return subjects[:1] if self._is_divisible else subjects

    def _note_lag(self, series: SeriesHistory, subjects: list[Subject], lag_s: float, gap_s: float) -> None:
        def look_again() -> None:
            if series.follow_lag(self._time):
                self._review_soon(self._readers(subjects))

        has_lapsed = lag_s > LATE_S and self._world.policy.unknown_after_s < lag_s + gap_s < math.inf
        if has_lapsed:
            series.doubt_unknown(self._position)  # It is so late that it fell silent between two samples.
            self._world.evidence.deploys.forget_readings(subjects[0].id)
        if series.note_lag(self._time, lag_s, gap_s, has_lapsed) and series.lag:
            for time in series.lag.changes_at:
                self._at(self._log.first_at(time), _Step.SILENCE, look_again)

    def _owe_a_page_if_held(self, number: int, held_s: float) -> None:
        """Notes the page that a signal owes once a backlog has held a fault back for long enough."""
        signal = self._log.series.name_of(number)[0]
        overdue_s = held_s - min(BLOCKED_PAGES_AFTER_S, self._world.policy.unknown_after_s / 2)
        if overdue_s >= REQUIRED_AFTER_S:
            self._owe_once(Check.BEHIND_PAGES, self._time - overdue_s, "behind", signal)

    def _owe_once(self, check: Check, since: float, *words: str) -> None:
        """Of a page that is about no one kind. None is required while any kind is in shadow."""
        modes = map(self._controls.mode, self._world.policy.actions)
        if words not in self._owed and "shadow" not in modes:
            self._owed.add(words)
            self.needs.owed.append(OwedPage(check, since, [set(words)]))

    def _hear(self, sample: Sample, subjects: list[Subject]) -> None:
        signal, world = self._log.series.name_of(sample[1])[0], self._world
        if world.evidence.silences.hear(signal, sample, world.policy.unknown_after_s):
            for subject in subjects:
                self._after_event(subject, sample[3])

    def _listen(self) -> None:
        evidence = self._world.evidence
        for number in sorted(evidence.silences.tick(self._time, evidence.epoch.policy.unknown_after_s)):
            self._review_soon(evidence.history(number)[1])
        self._at(self._log.first_at(self._time + TICK_S), _Step.SILENCE, self._listen)

    def _follow_scrapes(self) -> None:
        self._world.evidence.deploys.forget_readings()
        self._review_soon(self._scrapes.review_all(self._time))
        self._at(self._log.first_at(self._time + scrapes.TICK_S), _Step.SILENCE, self._follow_scrapes)

    def _recount(self, subjects: Iterable[Subject]) -> None:
        """For the brakes, at the end of this round."""

        def count() -> None:
            self._counts_at = 0
            for position in self._world.brakes.count(self._position, self._time):
                self._at(position, _Step.REVIEW, lambda: self._review_soon(self.needs.admissible))

        self._world.brakes.touch(subjects)
        if self._world.brakes.rules and not self._counts_at:
            self._counts_at = self._log.round_end(max(1, self._position))
            self._at(self._counts_at, _Step.COUNT, count)

    def _tells_nothing_new(self, series: SeriesHistory, subject: Subject, time: float) -> bool:
        """Of a sample that only lengthens runs. A busy service sends dozens in a batch, all at one log time.

        A review asks of a series only its state, and whether it has had a sample or a run since some date.
        """
        return (
            subject.type == "service"
            and self._sampled_at.get(subject) == time
            and series.has_had_runs_since(
                max(self._turned_at.get(subject, -math.inf), self.needs.excused_until(subject))
            )
        )

    def _watch(self, number: int, variant: int, newest: float) -> None:
        self._lapsing[number, variant] = newest
        silent_from = newest + self._world.policy.unknown_after_s + ROUNDING_S
        self._at(
            self._log.first_at(silent_from), _Step.SILENCE, partial(self._lapse, number, variant, newest)
        )

    def _lapse(self, number: int, variant: int, newest: float) -> None:
        series = self._world.evidence.history(number)[0].known(variant)
        if (
            series
            and series.is_live
            and series.newest == newest < self._time - self._world.policy.unknown_after_s
        ):
            self._fall_silent(number, variant)

    def _fall_silent(self, number: int, variant: int) -> None:
        self._silent_at = self._silent_at or self._position
        self._world.evidence.fall_silent(number, variant, self._position)
        self._world.evidence.deploys.forget_readings()
        for subject in self._world.evidence.history(number)[1]:
            self._review_soon([subject])
            self._after_sign_of_life(subject)

    def _after_sign_of_life(self, host: Subject) -> None:
        """Or after its loss. Whether a host is in service bears on those that it shares a service with."""
        if host.type == "host" and host in self._world.evidence.ever_silent:
            self._at(self._position, _Step.REVIEW, partial(self._review_around, host))
            newcomer = self._world.evidence.next_newcomer(host, self._position)
            self._at(newcomer, _Step.REVIEW, partial(self._review_around, host))

    def _notice(self, notice: Notice) -> None:
        world = self._world
        known = notice.event.service in world.epoch.fleet.services
        was_running = known and world.evidence.versions(str(notice.event.service)).newest.version
        subjects = world.evidence.notice(notice)
        self._turn(Subject("service", str(notice.event.service)))
        for subject in self._readers(subjects):
            self._after_event(subject, notice.event.ts)
        if subjects and world.policy.signals[notice.event.signal].role == "deploy":
            if world.evidence.versions(subjects[0].id).newest.version != was_running:
                world.deployed(subjects[0])
            self._review_later(subjects[0])

    def _after_event(self, subject: Subject, ts: float) -> None:
        """A backlog is sent as one batch, scheduled at its oldest event. No event is due before its `ts`."""
        scheduled = self._history.scheduled(self._position)
        since = self._time if scheduled is None else max(scheduled, min(ts, self._time))
        self._at(self._position, _Step.REVIEW, partial(self._review, subject, "event", since))

    # Orders

    def _edit(self, edit: Edit) -> None:
        if edit.policy:
            self._adopt(edit.policy)
        if edit.patch:
            self._apply(edit.patch)

    def _adopt(self, policy: Policy) -> None:
        world = self._world
        self.needs.close(self._position, staying=policy.actions)
        world.evidence.adopt(policy, self._position)
        world.evidence.deploys.forget_readings()
        world.ledger.adopt(world.epoch)
        world.brakes.begin()
        self._recount([])
        for (number, variant), newest in self._lapsing.items():
            self._watch(number, variant, newest)
        for subject in list(world.ledger.of):
            self._review_soon([subject])
            self._review_later(subject)
        self._review_the_healthy()

    def _apply(self, patch: Patch) -> None:
        world, fleet, named = self._world, self._world.epoch.fleet, subjects_in(patch)
        near = {each for subject in named for each in world.ledger.near(subject)}
        has_overrides = any(condition.overrides for condition in world.policy.conditions.values())
        relabelled = (subject for subject in named if has_overrides or subject in world.ledger.of)
        labels = {subject: fleet.labels_of(subject) for subject in relabelled if fleet.knows(subject)}
        touched = fleet.apply(patch)
        self._recount(named)
        self._turn(*named)
        near.update(each for subject in named for each in world.ledger.near(subject))
        for subject in named:
            if not fleet.knows(subject):
                world.ledger.forget(subject, self._position, self._time, labels.get(subject, {}))
                self._at(
                    self._log.first_at(self._time + DEPARTED_COUNTS_S), _Step.REVIEW, self._review_around
                )
                self.needs.close(self._position, subject)
                self._trials.left(subject)
            elif self._share.has(subject.id):
                for taken in world.ledger.left_in_force.pop(subject, ()):
                    self.needs.owed.append(
                        OwedPage(Check.RETURN_PAGES, self._time, [{"returned", taken.action.kind}])
                    )
        own = {id_: old for id_, old in touched.replaced.items() if self._share.has(id_)}
        for notice in world.evidence.follow(touched._replace(replaced=own), self._position):
            self._notice(notice)
        for subject in filter(fleet.knows, labels):
            world.ledger.relabelled(subject, labels[subject], self._time)
            if has_overrides:
                self._review_soon(world.evidence.relabel(subject, labels[subject], self._position))
        # A change of a silent host's instances can put it back in service, or take it out.
        hosts = {Subject("host", host) for host in touched.hosts}
        for subject in sorted(filter(fleet.knows, {*named, *hosts} & world.ledger.of.keys())):
            if world.ledger.of[subject].vetoed:
                self._review_soon([subject])
        for host in sorted(hosts):
            self._after_sign_of_life(host)
        self._review_soon({*filter(self.needs.follows, [*named, *hosts])} | (near & self.needs.admissible))
        self._review_the_healthy([*named, *hosts])
        for service in patch.services:
            if service.rollout:
                self._review_later(Subject("service", service.id))
        self._at(self._position, _Step.REVIEW, self._review_around)

    def _review_the_healthy(self, among: list[Subject] | None = None) -> None:
        """An action that rests only on clear conditions is needed before any event."""
        fleet, policy = self._world.epoch
        for kind in policy.actions.values():
            if not kind.undoes and all(premise.state == "clear" for premise in kind.when):
                self._review_soon(among or fleet.subjects(kind.target))

    def _obey(self, order: Stop | Hold | SetMode) -> None:
        if not (isinstance(order, Hold) and order.target):
            self._follow_controls(self.needs.admissible)
            return
        subject = Subject(order.of, order.target)
        if order.kind and not order.held:
            self._world.release_word_of(*self._log.orders.releases[self._position], order.kind, subject)
        self._follow_controls({subject})

    def _follow_controls(self, subjects: set[Subject]) -> None:
        """A hold on a host also covers the instances on it."""
        self._controls, (fleet, policy) = self._log.orders.at(self._position), self._world.epoch
        self._review_soon(subjects)
        if any(kind.aimed_at == "instance" for kind in policy.actions.values()):
            for host in (each for each in subjects if each.type == "host" and fleet.knows(each)):
                self._review_soon(fleet.sharing_a_service(host, "service") & self.needs.admissible)

    def _retract(self, order: Retract) -> None:
        self._review_soon(self._world.retract(order))
        self._world.evidence.deploys.forget_readings()

    def _resolve(self, order: Resolve) -> None:
        if subject := self._world.resolve(order.action, order.state):
            if order.state == "failed":
                self._trials.left_nothing(order.action, subject)
            self._review_around(subject)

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
            self._world.brakes.blocked(decision.rule, about, self._time)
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
            self._review(subject, "unblocked", self._time)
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
                self.checks.no_other_cause(decision, action, subject, self._log.orders.at(self._position))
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
            taken := Taken(action, subject, self._position, self._time, by_operator, apart, remedy)
        )
        self._world.commit(taken)
        self._trials.committed(taken)
        self._review_around(subject)
        end = self._history.states.get(action.id)
        if self._shadow:
            self._finish(taken, "done")
        elif end and end.state in ENDED and end.finished_position is not None:
            self._at(end.finished_position, _Step.FINISH, partial(self._finish, taken, end.state))

    def _finish(self, taken: Taken, state: str) -> None:
        world, orders, at = self._world, self._log.orders, (taken.action.id, self._position)
        self._turn(taken.subject)
        reported = self._log.result_ruled_at(*at)
        was_refused = reported != "failed" and orders.refused_at.get(at[0], math.inf) <= self._position
        taken.refused = state == "failed" and was_refused and not orders.resolved_as(*at)
        if state == "failed" and (orders.resolved_as(*at) or was_refused):
            reported = "refused"
        world.finish(
            taken, outcome := reported if reported in ("refused", "overruled") else state, self._time
        )
        if outcome == "overruled":
            world.veto(taken, is_wished=True)
        elif state == "cancelled" and orders.cancelled(*at):
            world.cancel(taken, self._time)
            world.sign(taken.remedy, taken.subject, orders.cancellers[taken.action.id])
        elif state == "cancelled" and self._went_unapproved(taken):
            world.veto(taken, is_wished=False)
        if self._share.has(taken.subject.id):
            self._trials.ended(taken, outcome, self._position)
        self._review_around(taken.subject)
        self._review_later(taken.subject)
        if (
            outcome == "done"
            and not self._shadow
            and world.policy.actions[taken.action.kind].reverts_deploy_within_s
            and not world.policy.is_patient(taken.action.kind)
        ):
            self._watch_rollback(taken, self._time + ROLLBACK_HELPS_WITHIN_S)

    def _went_unapproved(self, taken: Taken) -> bool:
        """Whether its time for approval ran out with no stop or hold to end it.

        An entry's time passes before its order takes effect, so one at this very position came too late.
        """
        log, position, (decision, action) = self._log, self._position, self._history.acts[taken.action.id]
        if self._world.forbidden(
            taken.remedy, taken.subject, log.orders.at(position - 1), taken.by_operator
        ) or not self._history.awaits_approval(log, decision, action, position - 1):
            return False
        # If the time allowed was changed while it waited, either will do.
        modes = {each.modes.get(action.kind) for each in log.orders.during(decision.position, position)}
        return any(
            mode.mode == "approve"
            and self._time - log.time_at(max(set_at, decision.position)) > mode.expires_s
            for set_at, mode in filter(None, modes)
        )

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

        self._at(self._log.first_at(due + ROLLBACK_GRACE_S), _Step.PREFIX, look)

    # Reviews

    def _review(self, subject: Subject, cause: Cause, since: float) -> None:
        if not self._share.has(subject.id):
            return
        self._recount([subject])
        freed = self._world.expire(subject, self._time)
        self._trials.follow(subject, self._position)
        self.needs.review(subject, self._position, self._controls, cause, since)
        if freed and not self._is_divisible:
            self._review_around(subject)

    def _look_at(self, position: int, subject: Subject) -> None:
        """For the sake of its trials. Only a patient kind's can change what is needed."""

        def look() -> None:
            policy = self._world.policy
            if any(map(policy.is_patient, policy.kinds_on(subject.type))):
                self._review(subject, "unblocked", self._time)
            else:
                self._trials.follow(subject, self._position)

        self._at(position, _Step.REVIEW, look)

    def _review_soon(self, subjects: Iterable[Subject]) -> None:
        """After the actions that an order cancels have ended."""
        for subject in sorted(subjects):
            self._at(self._position, _Step.REVIEW, partial(self._review, subject, "unblocked", self._time))

    def _review_around(self, *subjects: Subject) -> None:
        """With their neighbours, or with all if a budget that spans racks may have filled up or come free."""
        ledger, affected = self._world.ledger, self.needs.admissible
        budgets = [rule for rule in ledger.epoch.policy.rules.values() if isinstance(rule, Budget)]
        has_room = [ledger.room(rule, None, self._time) > 0 for rule in budgets if rule.per == "fleet"]
        before, self._room = self._room, has_room
        if self._room == before and all(rule.per in ("fleet", "rack") for rule in budgets):
            affected = affected & {each for subject in subjects for each in ledger.neighbours(subject)}
        for each in sorted({*subjects, *affected}):
            self._review(each, "unblocked", self._time)

    def _review_later(self, subject: Subject) -> None:
        """When each of the time limits that now run for it passes."""
        policy, standing = self._world.policy, self._world.ledger.of[subject]
        ends: list[float] = []
        ended = [taken for taken in standing.counted if taken.ended < math.inf]
        for rule in policy.rules.values():
            if isinstance(rule, HoldDown):
                ends += [finished + rule.seconds for finished in standing.finished.values()]
            elif isinstance(rule, Rate):
                ends += [taken.ended + rule.per_s for taken in ended]
            elif isinstance(rule, Budget) and rule.within_s:
                for end in (t.ended + rule.within_s for t in ended if t.action.kind == rule.action):
                    self._at(self._log.first_at(end), _Step.REVIEW, partial(self._review_around, subject))
        if subject.type == "service" and self._world.epoch.fleet.knows(subject):
            versions = self._world.evidence.versions(subject.id)
            deployed = versions.window_start(versions.latest) + ROUNDING_S
            ends += [deployed + (kind.reverts_deploy_within_s or 0) for kind in policy.actions.values()]
        for end in sorted(set(ends)):
            if end > self._time:
                self._at(
                    self._log.first_at(end), _Step.REVIEW, partial(self._review, subject, "hold_down", end)
                )
