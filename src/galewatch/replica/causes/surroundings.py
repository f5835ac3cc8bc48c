"""What one worker believes of the fleet around a need: its summaries, and the surveys that it makes of them.

A worker with a slice has no events of the other services. A survey names the witnesses that it read, the
worker asks others for their summaries and bulletins (`peers.py`), and the survey counts only once those are
in.

Invariant: a survey counts only if every witness that it read was heard, by this worker or lately by one that
reads it, and a recent bulletin speaks for every other group. None counts that reads a series which is new to
the worker, while it lacks what others have learnt of that. Meanwhile the replica abstains.
"""

import math
from collections.abc import Collection, Iterable, Sequence
from itertools import chain, islice, product

import numpy as np

from galewatch.evidence.causes import Culprit, Excuse
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations
from galewatch.gate.state.memory import Retracted
from galewatch.native.layouts import Records
from galewatch.native.library import Integers
from galewatch.policy.slices.audience import reads_across
from galewatch.policy.slices.slice import Slice
from galewatch.policy.topology import Touched, distinct
from galewatch.policy.world import Need
from galewatch.replica.causes.bulletins import Bulletin, Editions, Holdings, hashed
from galewatch.replica.causes.graph import Graph, Rewiring
from galewatch.replica.causes.sources import Sources
from galewatch.replica.causes.summaries import Summaries
from galewatch.replica.causes.survey import Heard, Survey
from galewatch.replica.causes.surveyor import Surveyor

SURVEY_EVERY_S, PRESSING_EVERY_S, SURVEY_APART_S_MAX = 1.0, 0.2, 30.0
SURVEYS_PER_S, SURVEYS_AT_ONCE = 500, 50
GLANCE_SHARE = 0.25
"""Of a survey's cost."""
REPEATS_PER_S = {False: 40, True: 100}
FETCHED_EVERY_S, FETCHED_FOR_S = 0.25, 1.5
"""A survey asks again for another worker's summary that is older than the first, and waits for one that is
older than the second."""

_NO_SLOTS = np.zeros(0, np.int64)


class SurveyPace:
    """When surveys are made. Each costs a millisecond, and no outage may delay a worker's other needs."""

    def __init__(self) -> None:
        self._booked = {False: 0.0, True: 0.0}
        """The log time up to which repeats have been booked, apart for those that a rollback waits for."""
        self._allowance, self._time = float(SURVEYS_AT_ONCE), 0.0
        self._queues: tuple[dict[Need, None], ...] = {}, {}, {}, {}
        self._called: set[Need] = set()

    @property
    def has_queued(self) -> bool:
        return any(self._queues)

    def admits(self, need: Need, is_open: bool, holds_a_vote: bool, is_reserve: bool = False) -> bool:
        """If not, the need is queued. Votes that open slots wait for go first, and head starts last.

        A reserve's survey waits for those of the first line. Otherwise all five zones would spend a backlog
        on the same needs, though each takes only two votes.
        """
        if need in self._called:
            self._called.remove(need)
        elif self._allowance >= 1:
            self._allowance -= 1
        else:
            self._queues[(0 if holds_a_vote else 1 + is_reserve) if is_open else -1][need] = None
            return False
        return True

    def refund(self) -> None:
        """The survey that it admitted took only a glance."""
        self._allowance += 1 - GLANCE_SHARE

    def advance(self, time: float) -> set[Need]:
        """Returns the queued needs whose turn has come. Nothing else can take those turns."""
        earned = len(self._called) + SURVEYS_PER_S * max(time - self._time, 0)
        self._allowance = min(self._allowance + earned, SURVEYS_AT_ONCE)
        self._time, self._called = time, set(islice(chain(*self._queues), int(self._allowance)))
        self._allowance -= len(self._called)
        for need, queue in product(self._called, self._queues):
            queue.pop(need, None)
        return self._called

    def next_at(self, survey: Survey, may_decide: bool, time: float) -> float:
        is_pressing = may_decide and survey.bearing is None
        due = time + min(PRESSING_EVERY_S if is_pressing else SURVEY_EVERY_S, survey.awaits_s or math.inf)
        booked = max(self._booked[is_pressing], time) + 1 / REPEATS_PER_S[is_pressing]
        self._booked[is_pressing] = min(booked, time + SURVEY_APART_S_MAX)
        return max(due, self._booked[is_pressing])


class Surroundings:
    def __init__(
        self,
        observations: Observations,
        part: Slice,
        graph: Graph,
        seed: int,
        earlier: "Surroundings | None" = None,
    ) -> None:
        """For one policy. It keeps what an `earlier` one knew, and takes the fold's last samples."""
        self._observations, self._part, self._graph = observations, part, graph
        self.has_peers: bool = earlier.has_peers if earlier else False
        """Whether other workers may have learnt something of a series before this one began to read it."""
        self.is_summarising: bool = earlier.is_summarising if earlier else True
        self.retracted_at: int = earlier.retracted_at if earlier else 0
        """The position of the latest retraction that the summaries obey."""
        self.excuses: dict[str, Excuse] = earlier.excuses if earlier else {}
        """By service, as the gate last told them."""
        self.summaries = Summaries(observations.world, seed)
        self.sources = {
            one: Sources(observations, self.summaries, part, graph, one) for one in self.summaries.symptoms
        }
        """By signal."""
        self._surveyor = Surveyor(observations, graph, self.sources, seed)
        self._wanted: dict[str, list[Integers]] = {}
        self._speak_for(b"")
        for sources in self.sources.values():
            sources.excuses = self.excuses
            carried = self._carry(earlier, sources) if earlier else np.zeros(0, np.int64)
            if self.has_peers:
                sources.begin_learning(
                    np.setdiff1d(observations.world.topology.live(sources.of), carried, True)
                )
        if self.is_summarising:
            self.summaries.seed_from(observations)

    def _carry(self, earlier: "Surroundings", sources: Sources) -> Integers:
        """Returns the own slots whose summaries it took over, and which lack nothing."""
        signal, of, world = sources.signal, sources.of, self._observations.world
        old, symptoms = earlier.sources.get(signal), earlier.summaries.symptoms
        if old is None or (old.of, symptoms[signal].sign) != (of, self.summaries.symptoms[signal].sign):
            return np.zeros(0, np.int64)
        its_world = earlier.summaries.world
        its = its_world.topology.live(of)
        its = its[earlier._part.fleet_slots(of, its) < self._graph.size(of)]
        own = self._part.own_slots(of, earlier._part.fleet_slots(of, its))
        its, own = its[own >= 0], own[own >= 0]
        are_same = world.topology.are_live(of, own)
        if earlier._graph.epoch_start != self._graph.epoch_start:  # A slot may have gone to another subject.
            names = world.catalog.names_of(world.series[signal][own])
            its_names = its_world.catalog.names_of(its_world.series[signal][its])
            are_same &= (np.array(names, object) == np.array(its_names, object)).all(axis=0)
        its, own = its[are_same], own[are_same]
        self.summaries.carry(earlier.summaries, signal, its, own)
        return own[~old.are_unlearnt_by_own_slot(its)]

    @property
    def is_new(self) -> bool:
        """Whether it has yet to get what others had learnt of some series before it began to read them."""
        return any(sources.unlearnt is not None for sources in self.sources.values())

    # Changes

    def take(self, run: Samples) -> None:
        """The run has been resolved and folded."""
        if self.is_summarising:
            self.summaries.absorb(run)

    def follow(self, touched: Touched) -> None:
        self.summaries.follow(touched)
        self.redeployed(touched.left["service"])
        if touched.joined["service"] or self._part.dropped:
            changed = [("service", slot) for slot in touched.joined["service"]] + self._part.dropped
            for sources in self.sources.values():
                sources.follow_own([slot for of, slot in changed if of == sources.of])
        if touched.grew:
            self._surveyor.refresh()

    def redeployed(self, own_services: Collection[int]) -> None:
        for sources in self.sources.values() if own_services else ():
            sources.redeployed(own_services)

    def rewire(self, rewiring: Rewiring) -> None:
        self._surveyor.follow(self._graph.follow(rewiring))
        for sources in self.sources.values():
            sources.follow(rewiring)

    def seat(self, groups: set[str], unseen: set[int]) -> None:
        """A slice has these groups' services, but lacks the pasts of some, which are given by own slot."""
        world = self._observations.world
        lacking = {world.groups[world.topology.columns["group"].item(slot)] for slot in unseen}
        self._speak_for(hashed(groups - lacking))
        others = set() if self._part.is_whole or reads_across(world.policy) else set(world.groups) - groups
        expected = hashed(others | lacking)
        for sources in self.sources.values() if not self._part.is_whole else ():
            sources.bulletins.expect(expected)
            sources.seat(unseen)
        self._surveyor.refresh()

    def _speak_for(self, groups: bytes) -> None:
        self._spoken_for, self._editions = groups, {signal: Editions(groups) for signal in self.sources}

    def start_over(self, series: Integers) -> None:
        """The fold has just been given these series' pasts."""
        world = self._observations.world
        self.summaries.forget(series)
        if self.is_summarising:
            self.summaries.seed_from(self._observations, series)
        self.redeployed([world.subject_of(one) for one in series[world.is_deploy[series]].tolist()])
        for signal, sources in self.sources.items() if self.has_peers else ():
            sources.begin_learning(
                np.flatnonzero(np.isin(world.series[signal], series[world.present[series]]))
            )

    def retract(self, retractions: Iterable[Retracted]) -> None:
        """A summary cannot give one sample back, so it starts again."""
        if new := [one for one in retractions if one.position > self.retracted_at]:
            self.retracted_at = max(retracted.position for retracted in new)
            self._speak_for(self._spoken_for)
            series = np.array([series for one in new for series in one.retraction.series], np.int64)
            series = self._part.own_numbers(series)
            self.summaries.forget(series[series < self._observations.world.catalog.size])
            for sources in self.sources.values():
                sources.forget_peers()
            self._surveyor.start_over()

    # Questions. Each gives None while other workers' summaries are awaited.

    def survey(self, need: Need, last: Survey | None = None, needs_news: bool = False) -> Survey | None:
        """It gives the `last` again if that is a cleared survey which still stands. One that `needs_news`
        waits for every summary that it asks for again."""
        if (inquiry := self._surveyor.inquiry(need, time := self._observations.time)) is None:
            return NOTHING_SUSPECTED
        if last and last.cleared_survey and not self.is_new and inquiry.upholds(last.cleared_survey):
            return last if self._has([(signal, _NO_SLOTS) for signal, _ in last.heard]) else None
        if not (self._part.is_whole or self._has(inquiry.first_heard(), needs_news)):
            return None
        found = inquiry.survey(time)
        return found if self._has(found.heard) and not (self.is_new and self._is_new(need, found)) else None

    def is_over(self, culprit: Culprit, since: float) -> bool | None:
        found = self._surveyor.revisit(culprit, since, self._observations.time)
        return found.is_over if self._has(found.heard) else None

    def _is_new(self, need: Need, survey: Survey) -> bool:
        world = self._observations.world
        for signal, slots in survey.heard:
            sources, service = self.sources[signal], world.targets["service"][need.target]
            its = world.instances_of(need.target) if sources.of == "instance" else [service]
            if (
                sources.are_unlearnt(slots).any()
                or sources.are_unlearnt_by_own_slot(np.array(its, int)).any()
            ):
                return True
        return False

    # Other workers

    def _has(self, heard: Heard, needs_news: bool = False) -> bool:
        has_all, time = True, self._observations.time
        for signal, slots in heard if not self._part.is_whole else ():
            sources = self.sources[signal]
            due, age_s = sources.unheard(slots, FETCHED_EVERY_S), time - sources.bulletins.complete_at
            if len(due) or age_s >= FETCHED_EVERY_S:
                self._wanted.setdefault(signal, []).append(due)
                has_all &= not (
                    needs_news or age_s >= FETCHED_FOR_S or len(sources.unheard(due, FETCHED_FOR_S))
                )
        return has_all

    @property
    def wants_summaries(self) -> bool:
        return bool(self._wanted)

    def take_wanted(self) -> dict[str, Integers]:
        """The fleet's slots, by signal."""
        wanted, self._wanted = self._wanted, {}
        return {signal: distinct(np.concatenate(its)) for signal, its in wanted.items()}

    def bulletins(self, signal: str, readers: Sequence[Holdings]) -> list[Bulletin]:
        if (editions := self._editions[signal]).is_due(time := self._observations.time):
            editions.issue(time, self.sources[signal].edition())
        return editions.bulletins(readers)

    def hear(self, signal: str, slots: Integers, told: Records, bulletins: Sequence[Bulletin]) -> None:
        """Takes what other workers say of the services that it does not read."""
        sources = self.sources[signal]
        if peer_summaries := sources.peer_summaries:
            guests = peer_summaries.guests
            peer_summaries.take(slots, told, self._observations.time)
            if bulletins:
                sources.bulletins.take(bulletins)
            if bulletins or guests is not peer_summaries.guests or self._surveyor.has_sampled(slots):
                self._surveyor.refresh()

    def graft(self, series: Integers, rows: Records) -> None:
        """Takes what another worker has learnt of series that both read."""
        self.summaries.graft(series, rows)
        self._surveyor.refresh()


NOTHING_SUSPECTED = Survey((), 0.0, None, [], [])
