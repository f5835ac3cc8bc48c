"""Prometheus's history, played under the policy in force and under a candidate, side by side."""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from yarl import URL

from galewatch.backtest.prometheus import UP, FetchedSamples, Labels, QueryAnswer, read_history
from galewatch.backtest.rehearsal import UNERRING, Rehearsal
from galewatch.backtest.reread import directory_of
from galewatch.backtest.trial import Findings, ReplayWindow, compare
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.frames.frame import Rows
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import SOURCE, collect_samples
from galewatch.ingest.scrape_dates import Query
from galewatch.ingest.series import NAME, PLACED, SeriesReader
from galewatch.ingest.site_match import Match
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.native.protobuf import Points
from galewatch.policy.catalog import STRAY
from galewatch.policy.inventory import Inventory
from galewatch.policy.schema import Policy
from galewatch.policy.world import World


class Backtest(Rehearsal):
    """A rehearsal with a gateway, which reads history as if remote write and its own queries brought it."""

    def __init__(
        self,
        policy: Policy,
        inventory: Inventory,
        start: float,
        match: Match = (),
        reasoner: ReasonerSettings = UNERRING,
    ) -> None:
        super().__init__(policy, inventory, start, reasoner)
        self._directory = directory_of(self._gate.world.topology)
        self._reader, self._rules = (
            SeriesReader(
                policy,
                self._directory,
                routes=SiteRoutes(dict.fromkeys(self._gate.world.topology.sites.names, ()) | {"": match}),
            ),
            RuleDetector(),
        )
        self._askers = defaultdict[Query, list[str]](list)
        for name, query in Query.all_of(policy, match).items():
            self._askers[query].append(name)
        self._answered = set[Query]()
        """Those whose last answer had series."""
        self._labels, self._read_keys, self._up_keys = dict[int, Labels](), set[int](), set[int]()
        """Of the piece of history that is being played."""
        self._has_samples = np.zeros(self._gate.world.catalog.size, np.bool_)
        self.unmatched = 0
        self.offered = set[str]()
        """The signals for which Prometheus had series, whether or not those named a subject."""

    def play(self, one: FetchedSamples | QueryAnswer) -> NDArray[np.bool_]:
        """Returns, for each of its samples, whether the policy reads it."""
        if isinstance(one, FetchedSamples):
            return self._write(one)
        # An empty answer after another has no series left to end.
        if one.measured or one.query in self._answered:
            (self._answered.add if one.measured else self._answered.remove)(one.query)
            for signal in self._askers[one.query]:
                self.offered.add(signal)
                self.store(one.time, decode_answer(signal, one.measured, self._reader, one.time))
        return np.full(len(one.measured), bool(self._askers[one.query]))

    def _write(self, samples: FetchedSamples) -> NDArray[np.bool_]:
        if samples.labels is not self._labels:
            self._sort_out(samples.labels)
        points, keys = samples.points, samples.points["key"].tolist()
        is_read = np.fromiter(map(self._read_keys.__contains__, keys), np.bool_)
        is_up = np.fromiter(map(self._up_keys.__contains__, keys), np.bool_)
        if (is_sent := is_read | is_up).any():  # An `up` tells of its target's other series.
            collector, labels = Collector(SOURCE, self._reader), partial(_copies_of, self._labels)
            read, no_starts = points[is_sent], np.zeros(is_sent.sum())
            self.store(
                samples.time, collect_samples(collector, self._reader, self._rules, read, labels, no_starts)
            )
        is_read[points["has_ended"]] = False
        return is_read

    def _sort_out(self, labels: dict[int, Labels]) -> None:
        self._labels, self._read_keys, self._up_keys = labels, set(), set()
        for key, its in labels.items():
            name = (sent := dict(its)).pop(NAME, "")
            if signals := self._reader.matching(name, sent, None):
                self._read_keys.add(key)
                self.offered.update(signals)
            if name == UP:
                self._up_keys.add(key)

    def store(self, time: float, collected: Collected) -> Rows:
        self.run_until(time)
        rows = collected.rows(self.series, self._directory)
        collected.labelling.confirm(self.position + 1)
        self.send_rows(rows)
        self._has_samples[rows.series] = True
        is_placed = collected.traits["flags"] & PLACED != 0
        self.unmatched += int(np.count_nonzero(is_placed & (rows.series == STRAY)))
        self.warn_once(collected.notices)
        return rows

    def no_samples(self) -> list[str]:
        """The signals of which no subject has had a sample."""
        heard = self._gate.world.catalog.names_of(np.flatnonzero(self._has_samples))[0]
        return sorted(self.policy_in_force.signals.keys() - set(heard))


def _copies_of(labels: dict[int, Labels], points: Points) -> list[Labels]:
    return [dict(labels[key]) for key in points["key"].tolist()]


async def backtest(
    base: URL,
    world: World,
    candidate: Policy,
    since: float,
    until: float,
    progress: Callable[[float], None] = lambda _: None,
    match: Match = (),
) -> Findings:
    """`progress` is told how many seconds have been played. Raises `Unavailable` if Prometheus fails."""
    policies, events = [world.policy, candidate], 0
    current, new = (Backtest(policy, world.topology.inventory(), since, match) for policy in policies)
    async for one in read_history(base, policies, since, until, match):
        events += int(np.count_nonzero(current.play(one) | new.play(one)))
        progress(one.time - since)
    no_samples = new.no_samples()
    doubts = [
        f"Prometheus has series for {name}, but none gave a sample to a subject of the inventory"
        for name in no_samples
        if name in new.offered
    ]
    if unheard := [name for name in current.no_samples() if name not in no_samples]:
        doubts.append(f"The policy in force was played without any evidence of {', '.join(unheard)}")
    window = ReplayWindow(0, 0, since=since, until=until)
    found = compare(current, new, window, since, until, events, doubts)
    return replace(found, no_samples=no_samples, unmatched=new.unmatched)
