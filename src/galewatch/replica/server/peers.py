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
from galewatch.cluster.config import ZONES, LocalMachine, Machine, Port
from galewatch.cluster.workers import worker_port
from galewatch.errors import Expired, Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate.client import GateClient
from galewatch.log.client import LogClient
from galewatch.native.library import Integers
from galewatch.replica import api
from galewatch.replica.beliefs.readers import group_flags
from galewatch.replica.causes.surroundings import FETCHED_EVERY_S
from galewatch.replica.repair import exchange
from galewatch.replica.repair.deltas import Delta, Excerpt, GraftOutcome
from galewatch.replica.repair.divergence import BeliefView, Comparison, Fingerprints, Round, settle
from galewatch.replica.server import gathering
from galewatch.replica.voting.stances import Stances
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

ANSWER_S = 0.7
FETCH_S, BULK_S = 0.3, 5.0
GATHER_S = 0.1
"""Answers that come within this are taken together, which costs less."""
FETCH_GAP_S, FETCH_GAP_PER_MATE_S = 0.05, 0.012
BEHIND_S = 1.0
"""If its own zone's word on a series is older, a worker asks the others."""
LEARNS_ALONE_S = 60.0
"""In so long, a new worker has learnt by itself what is usual."""
READING_S = 2.0
"""For one excerpt. Old evidence may be in a slow archive. What is not read in time waits a round."""

Offers = list[exchange.Offer]
_Call = asyncio.Future[exchange.Offer | None] | asyncio.Future[Offers]


class PeerWorkers:
    def __init__(self, local_machine: LocalMachine, log_client: LogClient, gates: GateClient) -> None:
        self._local_machine, self._log, self._gates = local_machine, log_client, gates
        self._links: dict[tuple[Machine, int], Link] = {}
        self._turn = self._zone_turn = self._helper_turn = 0
        self._fingerprints: Fingerprints | None = None
        self._random = np.random.default_rng(local_machine.machine.zone)
        self._lasting_distance = 0
        """From the furthest peer of the last round, less what that round repaired."""
        self._summaries_distance = 0
        self._new_since = math.inf
        self._gatherers: dict[str, gathering.Gatherer] = {}
        """By signal. Only a member's first replicas process is asked to gather."""
        self.outcomes: Counter[GraftOutcome] = Counter()

    @property
    def distance(self) -> int:
        return self._lasting_distance + self._summaries_distance

    def meet(self, workers: list[tuple[Machine, int]]) -> None:
        """Takes those that have groups, each with its number on its machine."""
        local_machine = self._local_machine
        located = {
            machine: roster.locate(local_machine, machine) for machine in {machine for machine, _ in workers}
        }
        others = dict.fromkeys(
            (located[m], n)
            for m, n in workers
            if (m.name, n) != (local_machine.machine.name, local_machine.number)
        )
        for gone in self._links.keys() - others:
            self._links[gone].close()
        self._links = {
            (m, n): self._links.get((m, n)) or Link(local_machine, m, worker_port(n)) for m, n in others
        }

    def forget_beliefs(self) -> None:
        self._fingerprints = None

    def _fingerprints_of(self, stances: Stances) -> Fingerprints:
        if self._fingerprints is None or self._fingerprints.beliefs is not stances.beliefs:
            self._fingerprints = Fingerprints(stances.beliefs)
        return self._fingerprints

    def answer(self, stances: Stances, view: BeliefView) -> Comparison | None:
        return self._fingerprints_of(stances).compare(view, stances.prefix)

    async def repair(self, stances: Stances) -> None:
        """Compares with every peer, round after round, until the beliefs are within the bound."""
        while (
            await self._round(stances, self._other_zones())
        ).still_wrong > self._local_machine.cluster.divergence_max:
            pass

    async def compare_with_next(self, stances: Stances) -> None:
        """One round with one zone, and more with all if that finds a wrong belief."""
        self._turn += 1
        if (await self._round(stances, self._in_zone(self._other_zone(self._turn)))).repaired:
            await self.repair(stances)

    # Summaries

    async def obey_retractions(self, stances: Stances) -> None:
        """Those that came before its beliefs were loaded. Its stream brings the rest."""
        known = await self._gates.ask(gate_api.RETRACTIONS, stances.index)
        stances.beliefs.surroundings.retract(one for one in known if one.position <= stances.prefix)

    @property
    def fetch_gap_s(self) -> float:
        """The least time between two fetches. It grows with the number of workers that each one wakes."""
        mates = len(self._in_zone(self._local_machine.machine.zone))
        return (
            gathering.GAP_S
            if mates > gathering.DIRECT_MAX
            else max(FETCH_GAP_S, FETCH_GAP_PER_MATE_S * mates)
        )

    def gather(self, wanted: exchange.SummariesWanted, tasks: asyncio.TaskGroup) -> "asyncio.Future[Offers]":
        """Asks its zone's workers on behalf of another worker."""
        links, gatherer = self._in_zone(self._local_machine.machine.zone), self._gatherers.get(wanted.signal)
        if gatherer is None or gatherer.links != links:
            gatherer = self._gatherers[wanted.signal] = gathering.Gatherer(wanted.signal, links, tasks)
        return gatherer.gather(wanted)

    async def fetch_wanted(self, stances: Stances) -> None:
        is_answered, asked_for = True, set(stances.awaiting)
        for signal, slots in stances.beliefs.surroundings.take_wanted().items():
            is_answered &= await self._fetch(stances, signal, slots)
        stances.fetched(not is_answered, asked_for)
        if not is_answered:
            await asyncio.sleep(FETCHED_EVERY_S)

    async def _fetch(self, stances: Stances, signal: str, slots: Integers) -> bool:
        """The other workers of its zone have what it lacks. Failing them, any other zone has: it asks one,
        for as long as that one answers."""
        wanted = exchange.lacking(stances.beliefs, signal, slots, FETCHED_EVERY_S)
        for zone in (
            self._local_machine.machine.zone,
            self._other_zone(self._helper_turn + self._local_machine.number),
        ):
            if wanted:
                wanted = await self._ask(stances, [zone], wanted, FETCH_S)
        if wanted:
            self._helper_turn += 1
            wanted = await self._ask(stances, range(ZONES), wanted, ANSWER_S)
        return wanted is None

    async def _ask(
        self, stances: Stances, zones: Iterable[int], wanted: exchange.SummariesWanted, timeout_s: float
    ) -> exchange.SummariesWanted | None:
        """Returns what it still lacks. After `GATHER_S`, it waits only for workers that it needs."""
        calls = [call for zone in zones for call in self._start_calls(zone, wanted, timeout_s)]
        slots = np.frombuffer(wanted.slots, "<i8")
        try:
            if calls:
                await asyncio.wait(calls, timeout=GATHER_S)
            while True:
                offers = [offer for call in calls if call.done() for offer in _offers_of(call)]
                exchange.hear(stances.beliefs, offers)
                calls = [one for one in calls if not one.done()]
                if not (
                    (lacking := exchange.lacking(stances.beliefs, wanted.signal, slots, BEHIND_S)) and calls
                ):
                    return lacking
                await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for call in calls:
                call.cancel()

    def _start_calls(self, zone: int, wanted: exchange.SummariesWanted, timeout_s: float) -> list[_Call]:
        """Asks each worker of a small zone, or the member that gathers for a large one."""
        if len(links := self._in_zone(zone)) <= gathering.DIRECT_MAX:
            return [link.start(api.SUMMARIES, wanted, timeout_s) for link in links]
        members = [link for link in self._gates.beside_gates(Port.REPLICAS) if link.machine.zone == zone]
        return [link.start(api.GATHER, wanted, timeout_s) for link in members[:1]]

    async def catch_up(self, stances: Stances) -> None:
        """For each series that is new to it, a worker takes the summary from one to which it is not. If it is
        new to most zones, as when the cluster starts, there is nothing better to wait for."""
        self._new_since = min(self._new_since, time.monotonic())
        for sources in stances.beliefs.surroundings.sources.values():
            slots = sources.read_slots()
            slots = np.sort(slots[sources.are_unlearnt(slots)])
            voices, owners = np.ones(len(slots), np.int64), sources.owners(slots)
            for _ in range(ZONES - 1):
                wanted = slots[is_wanted := voices < ZONES]
                if len(wanted) and await self._sample(zone := self._next_zone(), sources.signal, wanted):
                    grafts = await self._graft_from(stances, zone, sources.signal, wanted, owners[is_wanted])
                    for taken, unlearnt in grafts:
                        voices[slots.searchsorted(taken)] += np.where(np.isin(taken, unlearnt), 1, ZONES)
            has_waited = time.monotonic() - self._new_since > LEARNS_ALONE_S
            sources.end_learning(slots[(voices > ZONES // 2) | has_waited])
        if not stances.beliefs.surroundings.is_new:
            self._new_since = math.inf
        stances.fetched()

    async def compare_summaries(self, stances: Stances) -> None:
        """On a sample, with the next zone. Past half the bound, it grafts all of them."""
        zone, distances = self._next_zone(), []
        for signal, sources in stances.beliefs.surroundings.sources.items():
            slots = sources.read_slots()
            if not (len(slots) and (offers := await self._sample(zone, signal, slots))):
                continue
            bound = self._local_machine.cluster.divergence_max
            if exchange.distance(stances.beliefs, offers) > bound / 2 and stances.options.grafting:
                slots = sources.read_slots()  # Some may have gone meanwhile.
                for taken, _ in await self._graft_from(stances, zone, signal, slots, sources.owners(slots)):
                    self.outcomes[GraftOutcome.GRAFTED] += len(taken) > 0
            distances.append(math.ceil(exchange.distance(stances.beliefs, offers)))
        self._summaries_distance = max(distances, default=self._summaries_distance)

    def _next_zone(self) -> int:
        self._zone_turn += 1
        return self._other_zone(self._zone_turn)

    def _other_zone(self, turn: int) -> int:
        return (self._local_machine.machine.zone + 1 + turn % (ZONES - 1)) % ZONES

    async def _sample(self, zone: int, signal: str, slots: Integers) -> list[exchange.Offer]:
        sample = self._random.choice(slots, min(len(slots), exchange.COMPARED), replace=False)
        wanted = exchange.SummariesWanted(signal, sample.astype("<i8").tobytes())
        offers = await asyncio.gather(*(_ask_for(link, wanted, ANSWER_S) for link in self._in_zone(zone)))
        return [offer for offer in offers if offer and offer.slots]

    async def _graft_from(
        self, stances: Stances, zone: int, signal: str, slots: Integers, owners: Integers
    ) -> list[tuple[Integers, Integers]]:
        """Asks each of a zone's workers only for the slots that its groups own. Returns for each offer the
        slots that were taken, and those that were new to its worker too."""
        found = []

        async def graft_from(link: Link) -> None:
            groups, world = await self._groups_of(zone, link), stances.beliefs.world
            owned = slots if groups is None else slots[group_flags(world, groups).take(owners, mode="wrap")]
            for start in range(0, len(owned), exchange.WANTED_MAX):
                asked = owned[start : start + exchange.WANTED_MAX].astype("<i8").tobytes()
                offer = await _ask_for(link, exchange.SummariesWanted(signal, asked), BULK_S)
                if offer and offer.slots:
                    found.append(
                        (exchange.graft(stances.beliefs, offer), np.frombuffer(offer.unlearnt, "<i8"))
                    )

        await asyncio.gather(*map(graft_from, self._in_zone(zone)))
        return found

    def _in_zone(self, zone: int) -> list[Link]:
        return [link for (machine, _), link in self._links.items() if machine.zone == zone]

    # Facts and deploys

    def _other_zones(self) -> list[Link]:
        return [
            link
            for (machine, _), link in self._links.items()
            if machine.zone != self._local_machine.machine.zone
        ]

    async def _groups_of(self, zone: int, link: Link) -> Integers | None:
        """None for a zone's only worker, which has them all."""
        if len(self._in_zone(zone)) == 1:
            return None
        with contextlib.suppress(Unavailable):
            return np.frombuffer(await link.call(api.GROUPS, None, ANSWER_S), "<u4").astype(np.int64)
        return np.zeros(0, np.int64)

    async def _round(self, stances: Stances, links: list[Link]) -> Round:
        groups = await asyncio.gather(*(self._groups_of(link.machine.zone, link) for link in links))
        views = self._fingerprints_of(stances).views(stances.prefix, groups)

        async def ask(link: Link, view: BeliefView) -> Comparison | None:
            with contextlib.suppress(Unavailable):
                return await link.call(api.COMPARE, view, ANSWER_S) if view.series else None
            return None

        answers = [found for found in await asyncio.gather(*map(ask, links, views)) if found is not None]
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
        excerpt = Excerpt(stances.beliefs.world, prefix, [], numbers=stances.beliefs.part)
        cited: dict[int, set[int]] = {}
        for delta in deltas:
            cited.setdefault(delta.series, set()).update(delta.cited)
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(READING_S):
                if deltas:
                    known = await self._gates.ask(gate_api.RETRACTIONS, stances.index)
                    excerpt.retractions = [one.retraction for one in known if one.position <= prefix]
                for positions in cited.values():
                    with contextlib.suppress(Expired):  # Or one old delta would hold up the others for good.
                        while lacking := excerpt.lacks(positions):
                            for entry in await self._log.entries_at(lacking[0], 1):
                                excerpt.add(entry, lacking)
        return excerpt


def _offers_of(call: _Call) -> Offers:
    answer = None if isinstance(call.exception(), Unavailable) else call.result()
    return [answer] if isinstance(answer, exchange.Offer) else answer or []


async def _ask_for(link: Link, wanted: exchange.SummariesWanted, timeout_s: float) -> exchange.Offer | None:
    with contextlib.suppress(Unavailable):
        return await link.call(api.SUMMARIES, wanted, timeout_s)
    return None
