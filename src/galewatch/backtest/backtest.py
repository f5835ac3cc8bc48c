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
from galewatch.backtest.reread import directory_of, routes_of
from galewatch.backtest.trial import Findings, ReplayWindow, compare
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.frames.frame import Rows
from galewatch.ingest.collector import Collected, Collector
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import SOURCE, collect_samples
from galewatch.ingest.scrape_dates import Query
from galewatch.ingest.series import NAME, PLACED, SeriesReader
from galewatch.ingest.site_match import NO_MATCHES, Matches
from galewatch.native.protobuf import Points
from galewatch.policy.catalog import STRAY
from galewatch.policy.inventory import Inventory
from galewatch.policy.schema import Policy
from galewatch.policy.sites.names import UNNAMED
from galewatch.policy.sites.replacing import as_patch
from galewatch.policy.sites.stand_ins import site_signals, with_stand_ins
from galewatch.policy.source_labels import SITE
from galewatch.policy.world import World


class Backtest(Rehearsal):
    """A rehearsal with a gateway, which reads history as if remote write and its own queries brought it."""

    def __init__(
        self,
        policy: Policy,
        inventory: Inventory,
        start: float,
        matches: Matches = NO_MATCHES,
        reasoner: ReasonerSettings = UNERRING,
    ) -> None:
        if site_signals(policy):
            items = as_patch(inventory).items().values()
            sites = {item.labels.get(SITE, UNNAMED) for of_one_sort in items for item in of_one_sort}
            inventory = with_stand_ins(inventory, sites | {UNNAMED})
        super().__init__(policy, inventory, start, reasoner)
        self._directory = directory_of(self._gate.world.topology)
        routes = routes_of(self._gate.world.topology, matches)
        self._reader, self._rules = SeriesReader(policy, self._directory, routes=routes), RuleDetector()
        self._askers = defaultdict[Query, list[str]](list)
        for match in set(routes.matches.values()):
            for name, query in Query.all_of(policy, match).items():
                self._askers[query].append(name)
        self._answered = set[tuple[Query, str]]()
        """Those whose last answer had series, each with the site that was asked."""
        self._labels, self._read_keys, self._up_keys = dict[int, Labels](), set[int](), set[int]()
        """Of the piece of history that is being played."""
        self._has_samples = np.zeros(self._gate.world.catalog.size, np.bool_)
        self.unmatched = 0
        self.offered = set[str]()
        """The signals for which Prometheus had series, whether or not those named a subject."""

    def play(self, arrival: FetchedSamples | QueryAnswer) -> NDArray[np.bool_]:
        """Returns, for each of its samples, whether the policy reads it."""
        if isinstance(arrival, FetchedSamples):
            return self._write(arrival)
        # An empty answer after another has no series left to end.
        if arrival.measured or (arrival.query, arrival.site) in self._answered:
            (self._answered.add if arrival.measured else self._answered.remove)((arrival.query, arrival.site))
            for signal in dict.fromkeys(self._askers[arrival.query]):
                self.offered.add(signal)
                self.store(
                    arrival.time,
                    decode_answer(signal, arrival.measured, self._reader, arrival.time, site=arrival.site),
                )
        return np.full(len(arrival.measured), bool(self._askers[arrival.query]))

    def _write(self, samples: FetchedSamples) -> NDArray[np.bool_]:
        if samples.labels is not self._labels:
            self._sort_out(samples.labels, samples.site)
        points, keys = samples.points, samples.points["key"].tolist()
        is_read = np.fromiter(map(self._read_keys.__contains__, keys), np.bool_)
        is_up = np.fromiter(map(self._up_keys.__contains__, keys), np.bool_)
        if (is_sent := is_read | is_up).any():  # An `up` tells of its target's other series.
            collector = Collector(SOURCE, self._reader, samples.site or None)
            labels = partial(_copies_of, self._labels)
            read, no_starts = points[is_sent], np.zeros(is_sent.sum())
            self.store(
                samples.time, collect_samples(collector, self._reader, self._rules, read, labels, no_starts)
            )
        is_read[points["has_ended"]] = False
        return is_read

    def _sort_out(self, labels: dict[int, Labels], site: str) -> None:
        addressed = self._reader.site(site) if site else None
        self._labels, self._read_keys, self._up_keys = labels, set(), set()
        for key, given in labels.items():
            name = (sent := dict(given)).pop(NAME, "")
            if signals := self._reader.matching(name, sent, None, addressed):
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
    matches: Matches = NO_MATCHES,
    site: str = UNNAMED,
) -> Findings:
    """Plays the history of one site's Prometheus, and raises `Unavailable` if that fails.

    `progress` is told how many seconds have been played.
    """
    policies, events = [world.policy, candidate], 0
    current, new = (Backtest(policy, world.topology.inventory(), since, matches) for policy in policies)
    async for arrival in read_history(base, policies, since, until, matches.get(site, ())):
        arrival = arrival._replace(site=site)
        events += int(np.count_nonzero(current.play(arrival) | new.play(arrival)))
        progress(arrival.time - since)
    no_samples = new.no_samples()
    doubts = [
        f"Prometheus has series for {name}, but none gave a sample to a subject of the inventory"
        for name in no_samples
        if name in new.offered
    ]
    if unheard := [name for name in current.no_samples() if name not in no_samples]:
        doubts.append(f"The policy in force was played without any evidence of {', '.join(unheard)}")
    if world.topology.sites.has_named and not site:
        doubts.append("No query was asked for a named site. To replay one's history, give --site")
    window = ReplayWindow(0, 0, since=since, until=until)
    found = compare(current, new, window, since, until, events, doubts)
    return replace(found, no_samples=no_samples, unmatched=new.unmatched)
