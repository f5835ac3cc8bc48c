"""What a worker takes from other workers: deltas, on which the log has the last word, and summaries."""

import asyncio
import contextlib
import logging
import math
from collections import Counter

import numpy as np

from galewatch.cluster.config import ZONES, Machine, Port, Site
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate.client import GateClient
from galewatch.log.client import LogClient
from galewatch.native.library import Integers
from galewatch.replica import api, exchange
from galewatch.replica.deltas import Delta, Excerpt, Outcome
from galewatch.replica.divergence import Comparison, Fingerprints, Round, View, settle
from galewatch.replica.stances import Stances
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

ANSWER_S = 0.7
FETCH_S, BULK_S = 0.3, 5.0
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
        self.outcomes: Counter[Outcome] = Counter()

    @property
    def distance(self) -> int:
        return self._lasting_distance + self._summaries_distance

    def meet(self, machines: list[Machine]) -> None:
        others = [
            self._site.locate(machine) for machine in machines if machine.name != self._site.machine.name
        ]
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
        """The other workers of its zone have the series that it lacks."""
        series = stances.beliefs.surroundings.take_wanted()
        for offer in await self._offers(self._site.machine.zone, series, FETCH_S):
            exchange.graft(stances.beliefs, offer)
        stances.fetched(series)

    async def compare_summaries(self, stances: Stances, tries: int = 1) -> None:
        """On a sample, with the next zone that answers. Past half the bound, it grafts all of them."""
        series = exchange.summarised(stances.beliefs, stances.groups)
        sample = self._random.choice(series, min(len(series), exchange.COMPARED), replace=False)
        for _ in range(tries if len(series) else 0):
            self._zone_turn += 1
            zone = (self._site.machine.zone + 1 + self._zone_turn % (ZONES - 1)) % ZONES
            if not (offers := await self._offers(zone, sample, ANSWER_S)):
                continue
            distance = exchange.distance(stances.beliefs, offers)
            if distance > self._site.cluster.divergence_max / 2 and stances.options.grafting:
                for start in range(0, len(series), exchange.WANTED_MAX):
                    for offer in await self._offers(
                        zone, series[start : start + exchange.WANTED_MAX], BULK_S
                    ):
                        self.outcomes[Outcome.GRAFTED] += exchange.graft(stances.beliefs, offer) > 0
                distance = exchange.distance(stances.beliefs, offers)
            self._summaries_distance = math.ceil(distance)
            return

    async def _offers(self, zone: int, series: Integers, timeout_s: float) -> list[exchange.Offer]:
        async def ask(link: Link) -> exchange.Offer | None:
            with contextlib.suppress(Unavailable):
                return await link.call(api.SUMMARIES, series.astype("<i8").tobytes(), timeout_s)
            return None

        links = [link for machine, link in self._links.items() if machine.zone == zone]
        return [offer for offer in await asyncio.gather(*map(ask, links)) if offer and offer.series]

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
