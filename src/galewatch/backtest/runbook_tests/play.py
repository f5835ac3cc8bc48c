"""Plays a story through the production gate and replicas, and compares what happens with what it expects."""

import asyncio
import dataclasses
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator
from heapq import merge
from itertools import groupby, islice
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.backtest.backtest import Backtest
from galewatch.backtest.prometheus import POINT, FetchedSamples, QueryAnswer
from galewatch.backtest.runbook_tests import queries
from galewatch.backtest.runbook_tests.story import Expectation, MetricValues, SignalValues, Story
from galewatch.backtest.runbook_tests.values import NoValue
from galewatch.cluster.config import ReasonerSettings
from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import Rows
from galewatch.evidence.frames.variants import ENDED
from galewatch.evidence.portrait import portray
from galewatch.gate import records
from galewatch.gate.decisions import Decision
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.view.prospects import explain, hosts_in_turn
from galewatch.ingest.collector import Collected
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Measurement
from galewatch.ingest.series import NAME
from galewatch.policy.catalog import STRAY

PROMPT = ReasonerSettings(median_s=0.01, p99_s=0.02, error=0)
"""A reasoner that never errs. It is quick, so that no result depends on how long a call happened to take."""
TICK_S = 15.0
GRACE_S = 0.9
"""An expectation is checked this much after its time, so it includes what the samples of that time start."""


class Started(msgspec.Struct, frozen=True):
    action: str
    at_s: float


class Miss(msgspec.Struct, frozen=True, omit_defaults=True):
    at: str
    expected_actions: list[str] | None
    actions: list[Started]
    expected_pages: list[str] | None
    pages: dict[str, str]
    """The summary of each page that stands, by its key."""
    wrong: list[str]
    """Whether the `actions`, the `pages` or both differ."""
    why: list[str]


class _SignalEvents(NamedTuple):
    time: float
    events: list[Event]
    have_ended: list[bool]


_Arrival = _SignalEvents | FetchedSamples | QueryAnswer


def play(story: Story) -> list[Miss]:
    """Raises `InvalidInput` if a series names no subject of the inventory, or a query cannot be asked."""
    strangers = _check_subjects(story)
    grace_s = min(GRACE_S, 0.9 * story.interval_s)
    until = story.start + story.expectations[-1].at_s + grace_s
    streams: list[Iterable[_Arrival]] = [_signal_events(story)]
    for metrics in _by_site(story.metrics):
        streams += [_scrapes(story, metrics), _answers(story, metrics, strangers, until)]
    cluster, waiting, misses = _Cluster(story), deque(story.expectations), []

    def check_before(time: float) -> None:
        while waiting and (due := story.start + waiting[0].at_s + grace_s) < time:
            cluster.run_until(due - grace_s)
            cluster.pass_idle_round()
            cluster.run_until(due)
            if miss := cluster.compare(waiting.popleft()):
                misses.append(miss)

    for arrival in merge(*streams, key=attrgetter("time")):
        check_before(arrival.time)
        if not waiting:
            break
        cluster.receive(arrival)
    check_before(np.inf)
    for metric in story.unread:
        cluster.check_unread(metric)
    return misses


def _check_subjects(story: Story) -> dict[str, list[MetricValues]]:
    """Plays one value of every series on a cluster of its own, since a story may end before some begin.

    Returns the series that queries read and that name a subject which is not listed, by the words for that.
    """
    signals = [SignalValues(series.event, [0.0]) for series in story.signals]
    cluster = _Cluster(brief := dataclasses.replace(story, signals=signals))
    for arrival in _signal_events(brief):
        _refuse_strangers(cluster.series.rows(arrival.events))
    for metrics in _by_site([dataclasses.replace(series, values=[0.0]) for series in story.metrics]):
        for scrape in _scrapes(brief, metrics):
            cluster.receive(scrape)
    strangers = defaultdict[str, list[MetricValues]](list)
    for metric in story.metrics:
        subjects = [_stranger_in(cluster.as_answer_of(signal, metric)) for signal in sorted(metric.queries)]
        if subjects and all(subjects):
            strangers[subjects[0]].append(metric)
    return strangers


def _by_site(metrics: list[MetricValues]) -> list[list[MetricValues]]:
    site_of = attrgetter("site")
    return [list(at_site) for _, at_site in groupby(sorted(metrics, key=site_of), site_of)]


def _answers(
    story: Story, metrics: list[MetricValues], strangers: dict[str, list[MetricValues]], until: float
) -> list[QueryAnswer]:
    """A series may name an exporter that is not listed. But if it also changes no answer, it is misspelt."""

    def values_in(answers: list[QueryAnswer]) -> set[tuple[float, str, str]]:
        return {
            (answer.time, answer.query.text, repr((element.labels, element.value)))
            for answer in answers
            for element in answer.measured
        }

    answers = asyncio.run(queries.answers(story, metrics, until))
    for subject, naming in strangers.items():
        if len(others := [metric for metric in metrics if metric not in naming]) < len(metrics) and (
            values_in(asyncio.run(queries.answers(story, others, until))) == values_in(answers)
        ):
            cause = f"names the {subject}, which the inventory does not have, and changes no query's answer"
            raise InvalidInput(f"series: one of {naming[0].labels[NAME]} {cause}")
    return answers


def _signal_events(story: Story) -> Iterator[_SignalEvents]:
    for step in range(max((len(series.values) for series in story.signals), default=0)):
        time, events, have_ended = story.ms_of(step) / 1000, [], []
        for series in story.signals:
            if step < len(series.values) and (value := series.values[step]) is not NoValue.MISSING:
                field = "text" if isinstance(value, str) else "value"
                events.append(
                    replace(series.event, ts=time, **{field: np.nan if value is NoValue.STALE else value})
                )
                have_ended.append(value is NoValue.STALE)
        yield _SignalEvents(time, events, have_ended)


def _scrapes(story: Story, metrics: list[MetricValues]) -> Iterator[FetchedSamples]:
    """The series are all of one site."""
    labels = {hash(tuple(series.labels.items())): series.labels for series in metrics}
    for step in range(max((len(series.values) for series in metrics), default=0)):
        ms = story.ms_of(step)
        points = [
            (key, ms, ms / 1000, np.nan if value is NoValue.STALE else value, value is NoValue.STALE)
            for key, series in zip(labels, metrics, strict=True)
            if step < len(series.values) and (value := series.values[step]) is not NoValue.MISSING
        ]
        yield FetchedSamples(ms / 1000, np.array(points, POINT), labels, metrics[0].site)


class _Cluster(Backtest):
    def __init__(self, story: Story) -> None:
        self._story, self._started = story, dict[str, tuple[ActionRecord, float]]()
        super().__init__(story.policy, story.inventory, story.start, reasoner=PROMPT)

    # Inputs

    def run_until(self, time: float) -> None:
        """A quiet log still has ticks, at which the gate finds what has no timer, such as a silence."""
        while (beat := self.time + TICK_S) < time:
            super().run_until(beat)
            self.pass_idle_round()
        super().run_until(time)

    def receive(self, arrival: _Arrival) -> None:
        if not isinstance(arrival, _SignalEvents):
            self.play(arrival)
        elif arrival.events:
            self.run_until(arrival.time)
            rows = self.series.rows(arrival.events)
            if any(arrival.have_ended):
                variants = np.zeros_like(rows.series) if rows.variants is None else rows.variants.copy()
                variants[np.flatnonzero(arrival.have_ended)] |= ENDED
                rows = replace(rows, variants=variants)
            self.send_rows(rows)
            self._has_samples[rows.series] = True

    def store(self, time: float, collected: Collected) -> Rows:
        if collected.rejected:
            raise InvalidInput(f"series: {collected.complaint}")
        _refuse_strangers(rows := super().store(time, collected))
        return rows

    def result_of(self, action: ActionRecord) -> records.Learnt:
        self._started.setdefault(action.id, (action, self.time - self._story.start))
        return self._story.results.get(action.kind, "done")

    def as_answer_of(self, signal: str, metric: MetricValues) -> Rows:
        """Returns the rows that a series would give, by its own labels, if a signal read it. None is sent."""
        labels = {name: value for name, value in metric.labels.items() if name != NAME}
        measured = [Measurement(labels, 0.0, self.time, 0.0)]
        collected = decode_answer(signal, measured, self._reader, self.time, site=metric.site)
        return collected.rows(self.series, self._directory)

    def check_unread(self, metric: MetricValues) -> None:
        """A metric that nothing reads may be a misspelt one, unless its subject has had every signal."""
        sampled = (name for name, signal in self._story.policy.signals.items() if signal.role == "sample")
        numbers = [self.as_answer_of(signal, metric).series.item(0) for signal in sampled]
        of_subject = np.array([number for number in numbers if number != STRAY], np.int64)
        unread = f"series: no signal or query of the policy reads the metric {metric.labels[NAME]!r}"
        if not len(of_subject):
            raise InvalidInput(f"{unread}, and it names no subject of the inventory")
        for key in filter(None, self.series.catalog.keys_of(of_subject[~self._has_samples[of_subject]])):
            raise InvalidInput(f"{unread}, and {next(filter(None, key[1:]))} has no sample of {key[0]}")

    # Expectations

    def compare(self, expected: Expectation) -> Miss | None:
        started = [
            Started(f"{act.kind} {act.target}", round(at_s, 3)) for act, at_s in self._started.values()
        ]
        listed = self._gate.view.memory.pages.listed
        pages = {
            key: page.summary for key, page in sorted(listed.items()) if page.for_pager and not page.resolved
        }
        wrong, why = [], []
        if expected.actions is not None and not self._are_in_order(expected.actions, started):
            wrong.append("actions")
            why = self._why(expected.actions, [start.action for start in started])
        if expected.pages is not None and set(expected.pages) != pages.keys():
            wrong.append("pages")
        return (
            Miss(expected.at, expected.actions, started, expected.pages, pages, wrong, why) if wrong else None
        )

    def _are_in_order(self, expected: list[str], started: list[Started]) -> bool:
        """Actions that start within one interval may be listed in any order."""
        unmatched = iter(expected)
        for _, together in groupby(started, lambda start: start.at_s // self._story.interval_s):
            actions = sorted(start.action for start in together)
            if sorted(islice(unmatched, len(actions))) != actions:
                return False
        return len(expected) == len(started)

    def _why(self, expected: list[str], started: list[str]) -> list[str]:
        """Explains each action that is missing or unexpected, as `galewatch why` would."""
        missing, unexpected = Counter(expected) - Counter(started), Counter(started) - Counter(expected)
        lines = [f"{action} has not started: {self._prospect(action)}" for action in missing]
        for action in unexpected:
            decision = self._last_decision(action, "act")
            assert decision
            grounds = (
                f"{premise['condition']} is {premise['state']}"
                for premise in decision.premises
                if "state" in premise
            )
            lines.append(f"{action} started because {' and '.join(grounds)}, and {decision.reason}")
        return lines or ["the actions started in another order"]

    def _prospect(self, action: str) -> str:
        kind, target = action.split(" ", 1)
        view, observations = self._gate.view, self._gate.observations
        portrait = portray(observations, self._story.policy.actions[kind].target, target)
        hosts = [portray(observations, "host", host) for host in hosts_in_turn(view, target)]
        prospect = explain(view, target, portrait, hosts).prospects[kind]
        last = self._last_decision(action, "blocked", "no_action", "escalated")
        if last and 0 < prospect.decided_from <= last.position and prospect.rule in (None, last.rule):
            return f"{last.reason} ({last.rule})" if last.rule else last.reason
        return f"{prospect.reason} ({prospect.rule})" if prospect.rule else prospect.reason

    def _last_decision(self, action: str, *outcomes: str) -> Decision | None:
        about = (each for each in reversed(self.decisions) if f"{each.kind} {each.subject}" == action)
        return next((decision for decision in about if decision.outcome in outcomes), None)


def _refuse_strangers(rows: Rows) -> None:
    if rows.unmatched:
        subject = _stranger_in(rows)
        cause = f"names the {subject}, which the inventory does not have" if subject else "names no subject"
        raise InvalidInput(f"series: one of {rows.unmatched[0][0]} {cause}")


def _stranger_in(rows: Rows) -> str:
    """Returns the words for the first subject that the rows name and the inventory lacks, if there is one."""
    names = zip(("service", "host", "tenant"), rows.unmatched[0][1:], strict=True) if rows.unmatched else ()
    return " and ".join(f"{of} {name!r}" for of, name in names if name)
