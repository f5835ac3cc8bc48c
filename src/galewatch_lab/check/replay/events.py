"""Feeds the log's samples, notices and silences to the evidence, and asks for the reviews that they need."""

import math
from bisect import insort
from functools import partial

import numpy as np

from galewatch_lab.check.evidence import scrapes
from galewatch_lab.check.evidence.holdups import Holdups
from galewatch_lab.check.evidence.scrapes import Scrapes
from galewatch_lab.check.evidence.series import SeriesHistory
from galewatch_lab.check.evidence.silences import TICK_S
from galewatch_lab.check.fleet import InstanceName, Subject
from galewatch_lab.check.policy import LATE_S
from galewatch_lab.check.promises import Check, OwedPage
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import ROUNDING_S, Log, Unplaced
from galewatch_lab.check.reading.scan import Notice, Sample
from galewatch_lab.check.replay.agenda import Agenda, Step
from galewatch_lab.check.replay.independence import WHOLE, Share, is_divisible
from galewatch_lab.check.replay.needs import BLOCKED_PAGES_AFTER_S, REQUIRED_AFTER_S, Needs
from galewatch_lab.check.replay.reviews import Reviews
from galewatch_lab.check.replay.trials import Trials
from galewatch_lab.check.replay.world import World

_SAMPLES_AT_ONCE = 100_000


class Events:
    def __init__(
        self,
        log: Log,
        history: History,
        agenda: Agenda,
        world: World,
        trials: Trials,
        needs: Needs,
        reviews: Reviews,
        share: Share,
    ) -> None:
        self._log, self._history, self._agenda, self._world = log, history, agenda, world
        self._trials, self._needs, self._reviews = trials, needs, reviews
        self._share, self._is_divisible = share, is_divisible(log)
        self._scrapes = Scrapes(history.telemetry, log.labels, lambda: world.policy)
        self._holdups = Holdups(log.notes, log.time_at)
        self._lapsing: dict[tuple[int, int], float] = {}
        """The series and variants that may fall silent, each with the date of its newest sample."""
        self._looks_at: dict[tuple[int, int], float] = {}
        """When each of them is next looked at. One look stands for all the samples that come before it."""
        self.silent_at: int | None = None
        self._owed: set[tuple[str, ...]] = set()
        self._turned_at: dict[Subject, float] = {}
        """The time of each one's last notice, patch or end of an action. Samples are dated against those."""
        self._sampled_at: dict[Subject, tuple[float, int]] = {}
        """The time of the last review that a sample caused, with the count of steps by then."""

    def plan(self) -> None:
        for notice in self._log.notices:
            self._agenda.at(notice.position, Step.EVENT, partial(self.notice, notice))
        if self._world.evidence.silences.are_declared:
            self._agenda.at(1, Step.SILENCE, self._listen)
        for request in self._scrapes.requests:
            for up in request.ups:
                self._agenda.at(request.first, Step.SILENCE, partial(self._scrapes.hear_up, up))
        if self._scrapes.requests:
            self._agenda.at(1, Step.SILENCE, self._follow_scrapes)

    def play(self, horizon: int) -> None:
        """Runs the replay up to there. Samples are too many for the agenda, and are in order already."""
        samples, may_lapse, planned = self._log.samples, self._log.may_lapse, self._agenda.planned
        if self._share != WHOLE:
            is_own = np.fromiter(map(self._share.has, self._log.series.owners()), np.bool_)[samples["series"]]
            samples, may_lapse = samples.compress(is_own), may_lapse[is_own]
        count = int(samples["position"].searchsorted(horizon, "right"))
        for start in range(0, count, _SAMPLES_AT_ONCE):
            part = slice(start, min(count, start + _SAMPLES_AT_ONCE))
            for sample, lapses in zip(samples[part].tolist(), may_lapse[part].tolist(), strict=True):
                if planned and planned[0][0] <= sample[0]:
                    self._agenda.work_until(sample[0], Step.EVENT)
                self._agenda.position = sample[0]
                self._sample(sample, lapses)
        self._agenda.work_until(horizon, max(Step))

    def watch_again(self) -> None:
        """Call it under each new policy, which may let series fall silent sooner or later."""
        for (number, variant), newest in self._lapsing.items():
            self._watch(number, variant, newest)

    def turn(self, *subjects: Subject) -> None:
        """Notes a notice, a patch or the end of an action."""
        for subject in subjects:
            self._turned_at[subject] = self._agenda.time
            self._world.evidence.deploys.forget_readings(subject.id)

    def _sample(self, sample: Sample, may_lapse: bool) -> None:
        (position, number, value, ts, time, variant), evidence = sample, self._world.evidence
        if not evidence.is_listed(number):
            signal, name = self._log.series.name_of(number)
            if isinstance(name, InstanceName):
                unplaced = self._log.unplaced[name.service, signal, name.id or name.host]
                insort(unplaced, Unplaced(ts, position, value))
                service = Subject("service", name.service)
                # A host that has left may report for the rest of the run, which says nothing of its own time.
                if name.id or ts <= self._turned_at.get(service, math.inf):
                    self._sampled_at.pop(service, None)
                    evidence.deploys.forget_readings(name.service)
            return
        history, subjects = evidence.history(number)
        if self._world.brakes.rules:
            self._reviews.recount(subjects)
        if evidence.silences.are_declared:
            self._hear(sample, subjects)
        series, owner = history.variant(variant), subjects[0]
        if ts < series.newest or series.silent or self._scrapes.requests:
            evidence.deploys.forget_readings(owner.id)
        else:
            evidence.deploys.note_sample(owner.id, series.newest)
        if variant and evidence.note_cluster(subjects[0], self._log.labels[variant]):
            self._owe_once(Check.CLUSTER_PAGES, time, "two_clusters")
            self._reviews.soon(subjects)
        if self._scrapes.requests and (request := self._scrapes.request_at(position)):
            taken = self._scrapes.hear(request, sample, series, subjects[0])
            self._agenda.at(
                position, Step.COUNT, lambda: self._reviews.soon(self._scrapes.after_sample(sample))
            )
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
            is_awaited = subject in self._needs.awaiting_samples or subject.type == "site"
            if changed or (is_awaited and not (is_steady and self._tells_nothing_new(series, subject, time))):
                self._sampled_at[subject] = time, self._agenda.steps_taken
                self._after_event(subject, ts)
            elif (settles_at := self._trials.awaiting_samples.get(subject)) is not None:
                since = max(settles_at, self._turned_at.get(subject, -math.inf))
                if not (is_steady and series.has_had_runs_since(since)):
                    self._reviews.look_at(position, subject)
        for subject in subjects if not was_live and series.is_live else ():
            self.after_sign_of_life(subject)

    def _readers(self, subjects: list[Subject]) -> list[Subject]:
        """Takes a series' owner and its hosts, and leaves out the hosts if no kind reads it for them."""
        return subjects[:1] if self._is_divisible else subjects

    def _note_lag(self, series: SeriesHistory, subjects: list[Subject], lag_s: float, gap_s: float) -> None:
        def look_again() -> None:
            if series.follow_lag(self._agenda.time):
                self._reviews.soon(self._readers(subjects))

        has_lapsed = lag_s > LATE_S and self._world.policy.unknown_after_s < lag_s + gap_s < math.inf
        if has_lapsed:
            series.doubt_unknown(
                self._agenda.position
            )  # It is so late that it fell silent between two samples.
            self._world.evidence.deploys.forget_readings(subjects[0].id)
        if series.note_lag(self._agenda.time, lag_s, gap_s, has_lapsed) and series.lag:
            for time in sorted(end for end in series.lag.changes_at if end > -math.inf):
                self._agenda.at(self._log.first_at(time), Step.SILENCE, look_again)

    def _owe_a_page_if_held(self, number: int, held_s: float) -> None:
        """Notes the page that a signal owes once a backlog has held a fault back for long enough."""
        signal = self._log.series.name_of(number)[0]
        overdue_s = held_s - min(BLOCKED_PAGES_AFTER_S, self._world.policy.unknown_after_s / 2)
        if overdue_s >= REQUIRED_AFTER_S:
            self._owe_once(Check.BEHIND_PAGES, self._agenda.time - overdue_s, "behind", signal)

    def _owe_once(self, check: Check, since: float, *words: str) -> None:
        """Of a page that is about no one kind. None is required while any kind is in shadow."""
        modes = map(self._reviews.controls.mode, self._world.policy.actions)
        if words not in self._owed and "shadow" not in modes:
            self._owed.add(words)
            self._needs.owed.append(OwedPage(check, since, [set(words)]))

    def _hear(self, sample: Sample, subjects: list[Subject]) -> None:
        signal, world = self._log.series.name_of(sample[1])[0], self._world
        if world.evidence.silences.hear(signal, sample, world.policy.unknown_after_s):
            for subject in subjects:
                self._after_event(subject, sample[3])

    def _listen(self) -> None:
        evidence = self._world.evidence
        if held_up := self._holdups.since_last_asked(self._agenda.position, self._agenda.time):
            evidence.silences.put_off(lambda number: held_up.covers(*self._log.series.describe(number)))
        for number in sorted(
            evidence.silences.tick(self._agenda.time, evidence.epoch.policy.unknown_after_s)
        ):
            self._reviews.soon(evidence.history(number)[1])
        self._agenda.at(self._log.first_at(self._agenda.time + TICK_S), Step.SILENCE, self._listen)

    def _follow_scrapes(self) -> None:
        self._world.evidence.deploys.forget_readings()
        self._reviews.soon(self._scrapes.review_all(self._agenda.time))
        self._agenda.at(
            self._log.first_at(self._agenda.time + scrapes.TICK_S), Step.SILENCE, self._follow_scrapes
        )

    def _tells_nothing_new(self, series: SeriesHistory, subject: Subject, time: float) -> bool:
        """Of a sample that only lengthens runs. A busy service sends dozens in a batch, all at one log time.

        A review asks of a series only its state, and whether it has had a sample or a run since some date.
        """
        return (
            subject.type == "service"
            and self._sampled_at.get(subject) == (time, self._agenda.steps_taken)
            and series.has_had_runs_since(
                max(self._turned_at.get(subject, -math.inf), self._needs.excused_until(subject))
            )
        )

    def _watch(self, number: int, variant: int, newest: float) -> None:
        self._lapsing[number, variant] = newest
        silent_from = newest + self._world.policy.unknown_after_s + ROUNDING_S
        if silent_from < self._looks_at.get((number, variant), math.inf):
            self._looks_at[number, variant] = silent_from
            look = partial(self._lapse, number, variant, silent_from)
            self._agenda.at(self._log.first_at(silent_from), Step.SILENCE, look)

    def _lapse(self, number: int, variant: int, due: float) -> None:
        if self._looks_at.get((number, variant)) != due:
            return
        del self._looks_at[number, variant]
        series, newest = (
            self._world.evidence.history(number)[0].known(variant),
            self._lapsing[number, variant],
        )
        if self._agenda.time < newest + self._world.policy.unknown_after_s + ROUNDING_S:
            self._watch(number, variant, newest)
        elif (
            series
            and series.is_live
            and series.newest == newest < self._agenda.time - self._world.policy.unknown_after_s
        ):
            self._fall_silent(number, variant)

    def _fall_silent(self, number: int, variant: int) -> None:
        self.silent_at = self.silent_at or self._agenda.position
        self._world.evidence.fall_silent(number, variant, self._agenda.position)
        self._world.evidence.deploys.forget_readings()
        for subject in self._world.evidence.history(number)[1]:
            self._reviews.soon([subject])
            self.after_sign_of_life(subject)

    def after_sign_of_life(self, host: Subject) -> None:
        """Or after its loss. Whether a host is in service bears on those that it shares a service with."""
        if host.type == "host" and host in self._world.evidence.ever_silent:
            self._agenda.at(self._agenda.position, Step.REVIEW, partial(self._reviews.around, host))
            newcomer = self._world.evidence.next_newcomer(host, self._agenda.position)
            self._agenda.at(newcomer, Step.REVIEW, partial(self._reviews.around, host))

    def notice(self, notice: Notice) -> None:
        world = self._world
        known = notice.event.service in world.epoch.fleet.services
        was_running = known and world.evidence.versions(str(notice.event.service)).newest.version
        subjects = world.evidence.notice(notice)
        self.turn(Subject("service", str(notice.event.service)))
        for subject in self._readers(subjects):
            self._after_event(subject, notice.event.ts)
        if subjects and world.policy.signals[notice.event.signal].role == "deploy":
            if world.evidence.versions(subjects[0].id).newest.version != was_running:
                world.deployed(subjects[0])
            self._reviews.later(subjects[0])

    def _after_event(self, subject: Subject, ts: float) -> None:
        """A backlog is sent as one batch, scheduled at its oldest event. No event is due before its `ts`."""
        scheduled = self._history.scheduled(self._agenda.position)
        since = self._agenda.time if scheduled is None else max(scheduled, min(ts, self._agenda.time))
        self._agenda.at(
            self._agenda.position, Step.REVIEW, partial(self._reviews.review, subject, "event", since)
        )
