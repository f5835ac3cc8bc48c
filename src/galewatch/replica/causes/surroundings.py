"""What one worker believes of the fleet around a need: its summaries, and the surveys that it makes of them.

A worker that runs only some groups has no events of the others' series. A survey names the series that it
read, the worker asks others for their summaries (`peers.py`), and the survey counts only once those are in.

Invariant: a survey counts only if every witness that it read was heard, by this worker or lately by one that
reads it. None counts while the worker is new, and lacks what others have learnt. Meanwhile it abstains.
"""

import math
from collections.abc import Collection, Iterable
from itertools import chain, islice, product

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.causes import Culprit
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations
from galewatch.gate.state.memory import Retracted
from galewatch.native.layouts import Records
from galewatch.native.library import Floats, Integers
from galewatch.policy.topology import Touched
from galewatch.policy.world import Need
from galewatch.replica.causes.summaries import Summaries
from galewatch.replica.causes.suspects import Survey, Surveyor

SURVEY_EVERY_S, PRESSING_EVERY_S, SURVEY_APART_S_MAX = 1.0, 0.2, 30.0
SURVEYS_PER_S, SURVEYS_AT_ONCE = 500, 50
REPEATS_PER_S = {False: 40, True: 100}
FETCHED_EVERY_S, FETCHED_FOR_S = 0.25, 1.5
"""A survey asks again for another worker's summary that is older than the first, and waits for one that is
older than the second."""


class Pace:
    """When surveys are made. Each costs a millisecond, and no outage may delay a worker's other needs."""

    def __init__(self) -> None:
        self._booked = {False: 0.0, True: 0.0}
        """The log time up to which repeats have been booked, apart for those that a rollback waits for."""
        self._allowance, self._time = float(SURVEYS_AT_ONCE), 0.0
        self._queues: tuple[dict[Need, None], ...] = {}, {}, {}
        self._called: set[Need] = set()

    @property
    def has_queued(self) -> bool:
        return any(self._queues)

    def admits(self, need: Need, is_open: bool, holds_a_vote: bool) -> bool:
        """If not, the need is queued. Votes that open slots wait for go first, and head starts last."""
        if need in self._called:
            self._called.remove(need)
        elif self._allowance >= 1:
            self._allowance -= 1
        else:
            self._queues[2 - is_open - (is_open and holds_a_vote)][need] = None
            return False
        return True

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
    def __init__(self, seen: Observations, seed: int, earlier: "Surroundings | None" = None) -> None:
        """For one policy. It keeps what an `earlier` one knew, and takes the fold's last samples."""
        self._seen = seen
        self._groups: Collection[str] | None = earlier._groups if earlier else None
        self._is_read: NDArray[np.bool_] | None = None
        self.is_new: bool = earlier.is_new if earlier else False
        """Whether it has yet to get what others had learnt of its series before it began to read them."""
        self.is_summarising: bool = earlier.is_summarising if earlier else True
        self.retracted_at: int = earlier.retracted_at if earlier else 0
        """The position of the latest retraction that the summaries obey."""
        self.summaries: Summaries = Summaries(seen.world, seed, earlier.summaries if earlier else None)
        self._surveyor = Surveyor(seen, self.summaries, seed)
        self._wanted: list[Integers] = []
        if self.is_summarising:
            self.summaries.seed_from(seen)

    # Changes

    def take(self, run: Samples) -> None:
        """The run has been resolved and folded."""
        if self.is_summarising:
            self.summaries.absorb(run)

    def read_only(self, groups: Collection[str] | None) -> None:
        """It has the events of these groups' series alone, or with None of all."""
        if groups != self._groups:
            self._groups, self._is_read = groups, None

    def follow(self, touched: Touched) -> None:
        self._follow_readers(touched)
        self.summaries.follow(touched)
        self._surveyor.follow(touched)

    def _follow_readers(self, touched: Touched) -> None:
        """Working out the whole mask takes far longer than a patch, so only rare patches discard it."""
        if touched.grew or touched.regrouped or touched.groups_changed:
            self._is_read = None
        if self._is_read is None or self._groups is None:
            return
        world = self._seen.world
        for signal, declared in world.policy.signals.items():
            series = world.series[signal]
            for slot in touched.left[declared.of]:
                self._is_read[series.item(slot)] = False
            for slot in touched.joined[declared.of]:
                readers = (world.groups[group] for group in world.readers_of(signal, slot))
                self._is_read[series.item(slot)] = any(group in self._groups for group in readers)

    def retract(self, retractions: Iterable[Retracted]) -> None:
        """A summary cannot give one sample back, so it starts again."""
        if new := [one for one in retractions if one.position > self.retracted_at]:
            self.retracted_at = max(one.position for one in new)
            series = np.array([series for one in new for series in one.retraction.series], np.int64)
            self.summaries.forget(series[series < self._seen.world.catalog.size])
            self._surveyor.refresh()

    # Questions. Each gives None while other workers' summaries are awaited.

    def survey(self, need: Need) -> Survey | None:
        found = self._surveyor.survey(need, self._seen.time) or NOTHING_SUSPECTED
        return found if self._has(found.series) and not self.is_new else None

    def is_over(self, culprit: Culprit, since: float) -> bool | None:
        found = self._surveyor.revisit(culprit, since, self._seen.time)
        return found.is_over if self._has(found.series) else None

    # Other workers' series

    def reads(self, series: Integers) -> NDArray[np.bool_]:
        if self._groups is None:
            return np.ones(len(series), np.bool_)
        return self.series_read_by(self._groups)[series]

    def series_read_by(self, groups: Collection[str]) -> NDArray[np.bool_]:
        """As the world says, and at once for this worker's own groups. The result must not be changed."""
        world = self._seen.world
        if groups == self._groups:
            self._is_read = world.series_read_by(groups) if self._is_read is None else self._is_read
            return self._is_read
        return world.present if groups and set(groups) >= set(world.groups) else world.series_read_by(groups)

    def unheard(self, series: Integers, within_s: float) -> Integers:
        """Those of other workers, of which none has spoken so lately."""
        series = series[~self.reads(series) & self._seen.world.present[series]]
        told_at = self.summaries.told["at"][self.summaries.places[series]]
        return series.compress(self._seen.time - told_at >= within_s)

    def _has(self, series: Integers) -> bool:
        if self._groups is None:
            return True
        if len(due := self.unheard(series, FETCHED_EVERY_S)):
            self._wanted.append(due)
        return not len(self.unheard(due, FETCHED_FOR_S))

    @property
    def wants_summaries(self) -> bool:
        return bool(self._wanted)

    def take_wanted(self) -> Integers:
        wanted, self._wanted = self._wanted, []
        return np.unique(np.concatenate([np.zeros(0, np.int64), *wanted]))

    def graft(self, series: Integers, rows: Records, fired_ts: Floats, time: float) -> None:
        """Takes what another worker had at that log time."""
        summaries = self.summaries
        summaries.graft(series, rows)
        places = summaries.places[series]
        is_news = ~self.reads(series) & (time >= summaries.told["at"][places]) & (places > 0)
        summaries.told["at"][places[is_news]] = time
        summaries.told["fired_ts"][places[is_news]] = fired_ts[is_news]
        self._surveyor.refresh()


NOTHING_SUSPECTED = Survey((), 0.0, None, [], np.zeros(0, np.int64))
