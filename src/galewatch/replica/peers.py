"""What a worker takes from other workers: deltas, on which the log has the last word."""

import asyncio
import contextlib
import logging
from collections import Counter

from galewatch.cluster.config import Machine, Port, Site
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate.client import GateClient
from galewatch.log.client import LogClient
from galewatch.replica import api
from galewatch.replica.deltas import Delta, Excerpt, Outcome
from galewatch.replica.divergence import Comparison, Fingerprints, Round, View, settle
from galewatch.replica.stances import Stances
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

ANSWER_S = 0.7
READING_S = 2.0
"""For one excerpt. Old evidence may be in a slow archive. What is not read in time waits a round."""


class Peers:
    def __init__(self, site: Site, log_client: LogClient, gates: GateClient) -> None:
        self._site, self._log, self._gates = site, log_client, gates
        self._links: dict[Machine, Link] = {}
        self._turn = 0
        self._fingerprints: Fingerprints | None = None
        self.distance = 0
        """From the furthest peer of the last round, less what that round repaired."""
        self.outcomes: Counter[Outcome] = Counter()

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
            self.distance = outcome.distance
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
