"""What a worker takes from other workers: deltas, on which the log has the last word, and summaries."""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter
from collections.abc import Iterable

import numpy as np

from galewatch.cluster import roster
from galewatch.cluster.config import ZONES, Machine, Port, Site
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate.client import GateClient
from galewatch.log.client import LogClient
from galewatch.native.library import Integers
from galewatch.replica import api
from galewatch.replica.causes.surroundings import FETCHED_EVERY_S
from galewatch.replica.repair import exchange
from galewatch.replica.repair.deltas import Delta, Excerpt, Outcome
from galewatch.replica.repair.divergence import Comparison, Fingerprints, Round, View, settle
from galewatch.replica.voting.stances import Stances
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

ANSWER_S = 0.7
FETCH_S, BULK_S = 0.3, 5.0
BEHIND_S = 1.0
"""If its own zone's word on a series is older, a worker asks the others."""
LEARNS_ALONE_S = 60.0
"""In so long, a new worker has learnt by itself what is usual."""
READING_S = 2.0
"""For one excerpt. Old evidence may be in a slow archive. What is not read in time waits a round."""


class Peers:
    def __init__(self, site: Site, log_client: LogClient, gates: GateClient) -> None:
        self._site, self._log, self._gates = site, log_client, gates
        self._links: dict[Machine, Link] = {}
        self._turn = self._zone_turn = 0
        self._fingerprints: Fingerprints | None = None
        self._random = np.random.default_rng(site.machine.zone)
        self._lasting_distance = 0
        """From the furthest peer of the last round, less what that round repaired."""
        self._summaries_distance = 0
        self._learnt: set[str] = set()
        """The groups of its last session, once it had what others had learnt of their series."""
        self._new_since = 0.0
        self.outcomes: Counter[Outcome] = Counter()

    @property
    def distance(self) -> int:
        return self._lasting_distance + self._summaries_distance

    def meet(self, machines: list[Machine]) -> None:
        others = [roster.locate(self._site, one) for one in machines if one.name != self._site.machine.name]
        for machine in self._links.keys() - others:
            self._links[machine].close()
        self._links = {m: self._links.get(m) or Link(self._site, m, Port.REPLICAS) for m in others}

    def _fingerprints_of(self, stances: Stances) -> Fingerprints:
        if self._fingerprints is None or self._fingerprints.beliefs is not stances.beliefs:
            self._fingerprints = Fingerprints(stances.beliefs)
        return self._fingerprints

    def answer(self, stances: Stances, view: View) -> Comparison | None:
        return self._fingerprints_of(stances).compare(view, stances.prefix, stances.groups)

    async def repair(self, stances: Stances) -> None:
        """Compares with every peer, round after round, until the beliefs are within the bound."""
        while (
            await self._round(stances, self._other_zones())
        ).still_wrong > self._site.cluster.divergence_max:
            pass

    async def compare_with_next(self, stances: Stances) -> None:
        """One round with one peer, and more with all if that finds a wrong belief."""
        links, self._turn = self._other_zones(), self._turn + 1
        if links and (await self._round(stances, [links[self._turn % len(links)]])).repaired:
            await self.repair(stances)

    # Summaries

    async def obey_retractions(self, stances: Stances) -> None:
        """Those that came between two sessions. The feed brings the rest."""
        known = await self._gates.ask(gate_api.RETRACTIONS, stances.index)
        stances.beliefs.surroundings.retract(one for one in known if one.position <= stances.prefix)

    async def fetch_wanted(self, stances: Stances) -> None:
        """The other workers of its zone have the series that it lacks. Failing them, any other zone has."""
        series = stances.beliefs.surroundings.take_wanted()
        lacking = await self._fetch(stances, self._in_zone(self._site.machine.zone), series, FETCH_S)
        if len(lacking):
            lacking = await self._fetch(stances, self._links.values(), lacking, ANSWER_S)
        stances.fetched(is_unanswered=len(lacking) > 0)
        if len(lacking):
            await asyncio.sleep(FETCHED_EVERY_S)

    async def _fetch(
        self, stances: Stances, links: Iterable[Link], series: Integers, timeout_s: float
    ) -> Integers:
        """Returns the series that it still lacks. It waits for no worker that it has ceased to need."""
        async with asyncio.TaskGroup() as tasks:
            calls = [tasks.create_task(_ask_for(link, series, timeout_s)) for link in links]
            for call in asyncio.as_completed(calls):
                if offer := await call:
                    exchange.graft(stances.beliefs, offer)
                if not len(series := stances.beliefs.surroundings.unheard(series, BEHIND_S)):
                    break
            for task in calls:
                task.cancel()
        return series

    def begin_session(self, stances: Stances, groups: list[str]) -> None:
        """Call it before the session's first survey. A worker is new if it has just started, or has been
        given other groups."""
        is_new = stances.options.grafting and not self._learnt.issuperset(groups)
        stances.beliefs.surroundings.is_new, self._new_since = is_new, time.monotonic()
        self._learnt.intersection_update(groups)

    async def catch_up(self, stances: Stances) -> None:
        """A new worker takes each series' summary from one that is not new. If most zones are new to a
        series, as when the cluster starts, there is nothing better to wait for."""
        series = exchange.summarised(stances.beliefs, stances.groups)
        voices = np.ones(len(series), np.int64)
        for _ in range(ZONES - 1):
            if len(wanted := series[voices < ZONES]) and await self._sample(
                zone := self._next_zone(), wanted
            ):
                for taken, is_new in await self._graft_from(stances, zone, wanted):
                    voices[np.isin(series, taken)] += 1 if is_new else ZONES
        is_lacking = (voices <= ZONES // 2) & stances.beliefs.world.present[series]
        if not is_lacking.any() or time.monotonic() - self._new_since > LEARNS_ALONE_S:
            stances.beliefs.surroundings.is_new, self._learnt = False, set(stances.groups)
            stances.fetched()

    async def compare_summaries(self, stances: Stances) -> None:
        """On a sample, with the next zone. Past half the bound, it grafts all of them."""
        series, zone = exchange.summarised(stances.beliefs, stances.groups), self._next_zone()
        self._learnt = set(stances.groups)
        if not (len(series) and (offers := await self._sample(zone, series))):
            return
        distance = exchange.distance(stances.beliefs, offers)
        if distance > self._site.cluster.divergence_max / 2 and stances.options.grafting:
            for taken, _ in await self._graft_from(stances, zone, series):
                self.outcomes[Outcome.GRAFTED] += len(taken) > 0
            distance = exchange.distance(stances.beliefs, offers)
        self._summaries_distance = math.ceil(distance)

    def _next_zone(self) -> int:
        self._zone_turn += 1
        return (self._site.machine.zone + 1 + self._zone_turn % (ZONES - 1)) % ZONES

    async def _sample(self, zone: int, series: Integers) -> list[exchange.Offer]:
        sample = self._random.choice(series, min(len(series), exchange.COMPARED), replace=False)
        return await self._offers(zone, sample, ANSWER_S)

    async def _graft_from(self, stances: Stances, zone: int, series: Integers) -> list[tuple[Integers, bool]]:
        """For each offer: the series that were taken, and whether its worker was new."""
        found = []
        for start in range(0, len(series), exchange.WANTED_MAX):
            for offer in await self._offers(zone, series[start : start + exchange.WANTED_MAX], BULK_S):
                found.append((exchange.graft(stances.beliefs, offer), offer.is_new))
        return found

    async def _offers(self, zone: int, series: Integers, timeout_s: float) -> list[exchange.Offer]:
        offers = await asyncio.gather(*(_ask_for(link, series, timeout_s) for link in self._in_zone(zone)))
        return [offer for offer in offers if offer and offer.series]

    def _in_zone(self, zone: int) -> list[Link]:
        return [link for machine, link in self._links.items() if machine.zone == zone]

    # Facts and deploys

    def _other_zones(self) -> list[Link]:
        return [link for machine, link in self._links.items() if machine.zone != self._site.machine.zone]

    async def _round(self, stances: Stances, links: list[Link]) -> Round:
        view = self._fingerprints_of(stances).view(stances.prefix, stances.groups)

        async def ask(link: Link) -> Comparison | None:
            with contextlib.suppress(Unavailable):
                return await link.call(api.COMPARE, view, ANSWER_S)
            return None

        answers = [found for found in await asyncio.gather(*map(ask, links)) if found is not None]
        disputes = [found for found in answers if found.deltas]
        deltas = [delta for found in disputes for delta in found.deltas]
        ours = [Delta.of(stances.beliefs, delta.series) for delta in deltas]
        prefix = max([stances.prefix] + [found.prefix for found in disputes])
        excerpt = await self._read(stances, deltas + ours, prefix)
        outcome = settle(stances.beliefs, disputes, excerpt, stances.prefix)
        self.outcomes += outcome.outcomes
        if answers:
            self._lasting_distance = outcome.distance
        if outcome.repaired:
            stances.reconsider()  # Any conclusion may rest on what was wrong.
            log.warning("repaired the beliefs about %d series from peers and the log", outcome.repaired)
        return outcome

    async def _read(self, stances: Stances, deltas: list[Delta], prefix: int) -> Excerpt:
        """The events that the deltas cite, a whole delta at a time, for as long as `READING_S` allows."""
        excerpt = Excerpt(stances.beliefs.world, prefix, [])
        cited: dict[int, set[int]] = {}
        for delta in deltas:
            cited.setdefault(delta.series, set()).update(delta.cited)
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(READING_S):
                if deltas:
                    known = await self._gates.ask(gate_api.RETRACTIONS, stances.index)
                    excerpt.retractions = [one.retraction for one in known if one.position <= prefix]
                for positions in cited.values():
                    while lacking := excerpt.lacks(positions):
                        for entry in await self._log.entries_at(lacking[0], 1):
                            excerpt.add(entry, lacking)
        return excerpt


async def _ask_for(link: Link, series: Integers, timeout_s: float) -> exchange.Offer | None:
    with contextlib.suppress(Unavailable):
        return await link.call(api.SUMMARIES, series.astype("<i8").tobytes(), timeout_s)
    return None
