"""Where a worker's word on any witness of one signal comes from: its own summaries and fold, or peers'
summaries.

Slots are the fleet's, unless they are called own.
"""

import math
from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.causes import Excuse
from galewatch.evidence.deploys.releases import DeployNotice, bounded, changes
from galewatch.evidence.deploys.storage.ledger import VersionLedger
from galewatch.evidence.observations import Observations
from galewatch.native import marks
from galewatch.native.library import Floats, Integers
from galewatch.native.witnesses import RECENT, SURELY, WitnessReader
from galewatch.policy.catalog import BLANK, lengthened
from galewatch.policy.slices.slice import Slice
from galewatch.replica.causes.bulletins import TROUBLE, BulletinBoard, Topic
from galewatch.replica.causes.graph import Graph, Rewiring
from galewatch.replica.causes.peer_summaries import PeerSummaries
from galewatch.replica.causes.summaries import Summaries

ELEVATED_SHARES = (0.95, 0.8), (0.5, 0.2)
"""A failing series has most of its samples elevated, or less often half: each share, with its chance."""


@lru_cache(maxsize=8)
def ratios(noise: float) -> NDArray[np.float64]:
    """By how many samples came since the onset, and by the bits of the recent ones.

    A failure that began with the onset is as likely as one that began at any other of those samples.
    """
    bits = np.arange(1 << RECENT)[:, None] >> np.arange(RECENT) & 1
    by_length = np.zeros(bits.shape)
    for share, chance in ELEVATED_SHARES:
        share = max(share, noise)
        by_length += chance * np.where(bits, share / noise, (1 - share) / (1 - noise)).cumprod(axis=1)
    return np.ascontiguousarray(np.minimum((by_length.T + by_length.mean(axis=1)) / 2, SURELY))


class Sources:
    """For one policy."""

    def __init__(
        self, observations: Observations, summaries: Summaries, part: Slice, graph: Graph, signal: str
    ):
        self.observations, self.summaries, self.part, self.graph, self.signal = (
            observations,
            summaries,
            part,
            graph,
            signal,
        )
        self.of = observations.world.policy.signals[signal].of
        self.peer_summaries: PeerSummaries | None = None
        """None if the worker has the whole fleet."""
        self.bulletins = BulletinBoard(graph.size(self.of), len(graph.services))
        self.unlearnt: NDArray[np.bool_] | None = None
        """By own slot, if any is: whether its summary lacks what others learnt before this worker read it."""
        self.excuses: dict[str, Excuse] = {}
        """By service."""
        self._unseen: set[int] = set()
        self._reader: WitnessReader | None = None
        self._deployed_at: Floats | None = None
        """By own service, once a bulletin has been asked for."""
        self._redeployed: set[int] = set()

    # Which subjects are its own

    def seat(self, unseen: set[int]) -> None:
        """Call it when services have come or gone with their pasts. `unseen` are the own slots of those whose
        past it still lacks: it takes them for other workers'."""
        self._unseen, self._reader = unseen, None
        own = np.arange(self.observations.world.catalog.subjects(self.of))
        slots = self.part.fleet_slots(self.of, own)
        places = np.full(self.graph.size(self.of), BLANK, np.int32)
        slots = slots[(slots != BLANK) & (slots < len(places))]
        places[slots] = self._read_as(slots)
        self.peer_summaries = PeerSummaries(places)

    def _read_as(self, slots: Integers) -> Integers:
        """The own slot of each, or `BLANK` if it takes that for another worker's."""
        own = self.part.own_slots(self.of, slots)
        if self._unseen:
            services = (
                self.observations.world.catalog.instances["service"][own] if self.of == "instance" else own
            )
            own[np.isin(services, list(self._unseen))] = BLANK
        return own

    def follow(self, rewiring: Rewiring) -> None:
        if rewiring.sizes:
            self.forget_peers()
        if rewiring.sizes or not self.peer_summaries:
            return
        is_of_instances = self.of == "instance"
        slots = (
            rewiring.placements[0]
            if is_of_instances
            else np.array([one[0] for one in rewiring.services], int)
        )
        self.peer_summaries.places[slots] = self._read_as(slots)

    def follow_own(self, own_slots: list[int]) -> None:
        """The slice has just taken these, or given them up. A rewiring need not name them."""
        if self.peer_summaries and own_slots:
            slots = self.part.fleet_slots(self.of, np.array(own_slots, np.int64))
            slots = slots[slots < len(self.peer_summaries.places)]  # A rewiring will tell of the growth.
            self.peer_summaries.places[slots] = self._read_as(slots)

    def forget_peers(self) -> None:
        """Forgets all that other workers have told it."""
        graph = self.graph
        self.bulletins = BulletinBoard(graph.size(self.of), len(graph.services), self.bulletins.expected)
        if self.peer_summaries:
            self.seat(self._unseen)

    def own_slots(self, slots: Integers) -> Integers:
        """Negative for any that it does not read."""
        return self.peer_summaries.places.take(slots).astype(np.int64) if self.peer_summaries else slots

    def read_slots(self) -> Integers:
        """All that it reads, and that are in the inventory."""
        slots = self.part.fleet_slots(self.of, self.observations.world.topology.live(self.of))
        return slots[self.own_slots(slots) >= 0]

    def owners(self, slots: Integers) -> Integers:
        """Returns the number of the group that owns each of these, all of which it must read."""
        world, own = self.observations.world, self.part.own_slots(self.of, slots)
        services = world.catalog.instances["service"].take(own) if self.of == "instance" else own
        return world.topology.deciders("service")[0].take(services)

    def begin_learning(self, own_slots: Integers) -> None:
        if len(own_slots):
            self.unlearnt = self._unlearnt()
            self.unlearnt[own_slots] = True

    def end_learning(self, slots: Integers) -> None:
        own, unlearnt = self.own_slots(slots), self._unlearnt()
        unlearnt[own[own >= 0]] = False
        self.unlearnt = unlearnt if unlearnt[self.own_slots(self.read_slots())].any() else None

    def are_unlearnt(self, slots: Integers) -> NDArray[np.bool_]:
        if self.unlearnt is None:
            return np.zeros(len(slots), np.bool_)
        own = self.own_slots(slots)
        found: NDArray[np.bool_] = (own >= 0) & self._unlearnt()[np.maximum(own, 0)]
        return found

    def are_unlearnt_by_own_slot(self, own_slots: Integers) -> NDArray[np.bool_]:
        return self._unlearnt()[own_slots]

    def _unlearnt(self) -> NDArray[np.bool_]:
        known = np.zeros(0, np.bool_) if self.unlearnt is None else self.unlearnt
        return lengthened(known, self.observations.world.catalog.subjects(self.of))

    # Questions

    def unheard(self, slots: Integers, within_s: float) -> Integers:
        """Those that other workers read, and of which none has spoken so lately."""
        if not (self.peer_summaries and len(slots)):
            return slots[:0]
        if not len(slots := self.reader().unheard(slots.tobytes(), self.observations.time - within_s)):
            return slots
        return slots[self.graph.are_live(self.of, slots)]

    def reader(self) -> WitnessReader:
        """For the present moment."""
        observations, summaries, signal, peer_summaries = (
            self.observations,
            self.summaries,
            self.signal,
            self.peer_summaries,
        )
        guests, series = peer_summaries.guests if peer_summaries else None, observations.world.series[signal]
        if not ((old := self._reader) and old.is_of(observations.time, series, guests)):
            symptom = summaries.symptoms[signal]
            self._reader = old = WitnessReader(
                summaries.rows[summaries.spans[signal]],
                summaries.may_be_rising[summaries.spans[signal]],
                series,
                observations.world.present,
                observations.tables.by_condition[symptom.condition],
                (peer_summaries.places, peer_summaries.guests, self.bulletins.trouble)
                if peer_summaries
                else None,
                ratios(min(round(summaries.noise(signal), 2), 0.45)),
                observations.time,
                symptom.floor,
            )
        return old

    def _own_trouble(self) -> Integers:
        found = self.reader().in_trouble()
        if not self.peer_summaries:
            return found
        slots = self.part.fleet_slots(self.of, found >> 1)
        troubled: Integers = (slots << 1 | found & 1)[self.peer_summaries.places[slots] >= 0]
        return troubled

    def own_service(self, service: int) -> int:
        """`BLANK` unless it reads that service."""
        return BLANK if (own := self.part.own_slot("service", service)) in self._unseen else own

    def have_deploys(self, services: Integers) -> NDArray[np.bool_]:
        """Whether its own fold has a history of each."""
        world, own = self.observations.world, self.part.own_slots("service", services)
        if not (world.deploy_signal and (own != BLANK).any()):
            return np.zeros(len(own), np.bool_)
        series = world.series[world.deploy_signal][own].tolist()
        found = np.fromiter(
            map(self.observations.histories.by_series.__contains__, series), np.bool_, len(own)
        )
        return found & (own >= 0)

    def _latest_notice(self, own_service: int) -> DeployNotice | None:
        world = self.observations.world
        if world.deploy_signal:
            history = self.observations.histories.by_series.peek(
                world.series[world.deploy_signal].item(own_service)
            )
            for deploy in changes(history)[-1:] if history else ():
                return deploy
        return None

    def latest_deploy(self, own_service: int) -> tuple[float, float]:
        """When it began, and when it last made progress."""
        deploy = self._latest_notice(own_service)
        return (deploy.ts, deploy.progress) if deploy else (-math.inf, -math.inf)

    def deploy_age_s(self, own_service: int) -> float:
        """Since its latest deploy last made progress, less the time for which that was excused."""
        if (deploy := self._latest_notice(own_service)) is None:
            return math.inf
        age_s = self.observations.time - max(deploy.ts, deploy.progress)
        excuse = self.excuses.get(self.observations.world.catalog.services[own_service])
        if excuse is None or excuse.deploy < deploy.position:
            return age_s
        return 0.0 if excuse.stands else age_s - excuse.paused_s

    def arrived_at(self, own_service: int, slots: list[int]) -> float:
        """When its latest deploy reached the first of these series. A notice may come well before that, so it
        counts only where the inventory names no later time."""
        observations, world, topology = (
            self.observations,
            self.observations.world,
            self.observations.world.topology,
        )
        series = observations.histories.series_of(world.catalog.services[own_service]) or 0
        if not (deploys := changes(observations.histories.by_series.get(series, ()))):
            return -math.inf
        deploy, ledger = deploys[-1], observations.histories.ledgers.get(series, VersionLedger())
        if self.of == "instance":
            own = self.part.own_slots("instance", np.array(slots, np.int64)).tolist()
        else:
            own = topology.instances_of("service", own_service).tolist()
        arrivals = []
        for slot, number in zip(own, observations.fleet_instances(own), strict=True):
            came = ledger.joined.get(number, ledger.passed.get(number, -math.inf))
            listed = topology.instance_version(slot)
            runs_it = bounded(listed) == deploy.version if listed else came > deploy.ts
            if runs_it:
                arrivals.append(came)
        named = max((one.time for one in ledger.shown if one.version == deploy.version), default=-math.inf)
        return max(deploy.ts, min(arrivals, default=named))

    # For other workers

    def redeployed(self, own_services: Iterable[int]) -> None:
        """Their deploys may have changed."""
        if self._deployed_at is not None:
            self._redeployed.update(own_services)

    def edition(self) -> dict[Topic, bytes]:
        """Returns the marks of its own services, as they stand now."""
        world, sets = self.observations.world, {TROUBLE: marks.set_of(self._own_trouble())}
        services, actions = world.targets["service"], world.policy.actions.values()
        excused = [services[name] for name in self.excuses if name in services]
        for within_s in filter(None, {action.reverts_deploy_within_s for action in actions}):
            are_deployed = self._deploy_times() >= self.observations.time - within_s
            for service in excused:
                are_deployed[service] = are_deployed[service] or self.deploy_age_s(service) <= within_s
            slots = self.part.fleet_slots("service", np.flatnonzero(are_deployed))
            sets[within_s] = marks.set_of(slots[slots != BLANK])
        return sets

    def _deploy_times(self) -> Floats:
        world = self.observations.world
        if (times := self._deployed_at) is None:
            times, self._redeployed = (
                np.zeros(0),
                set(map(world.subject_of, self.observations.histories.by_series)),
            )
        if len(times) < world.catalog.subjects("service"):
            times = np.append(times, np.full(world.catalog.subjects("service") - len(times), -math.inf))
        for service in self._redeployed:
            times[service] = max(self.latest_deploy(service))
        self._deployed_at, self._redeployed = times, set()
        return times
