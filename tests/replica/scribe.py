"""A log in memory, written an event at a time, and replicas that read it."""

from importlib.resources import files

import msgspec

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations, Observed
from galewatch.evidence.retraction import Retraction
from galewatch.gate.records import Retract, pack_record
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.policy.inventory import Patch, parse_inventory
from galewatch.policy.parse import parse_policy
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import Need, World
from galewatch.replica.beliefs.beliefs import Beliefs
from galewatch.replica.repair.deltas import Delta, Excerpt
from galewatch.replica.repair.divergence import Fingerprints, settle
from tests.cluster import small_inventory
from tests.evidence.stage import Notes


class Replica:
    """Beliefs that start from the gate's fold of the log so far."""

    def __init__(self, log, zone):
        self.beliefs, self.position = Beliefs(Slice.whole(World.unpack(log.world.pack())), zone), log.head
        self.beliefs.observations.restore(
            msgspec.msgpack.decode(msgspec.msgpack.encode(log.observations.save()), type=Observed)
        )
        self.beliefs.start_afresh(None)
        self._fingerprints = Fingerprints(self.beliefs)

    def view(self):
        return self._fingerprints.view(self.position)

    def compare(self, view):
        return self._fingerprints.compare(view, self.position)


class Scribe:
    def __init__(self, hosts=40):
        policy = parse_policy(files("galewatch.policy").joinpath("default.yaml").read_bytes())
        inventory = parse_inventory(msgspec.json.encode(small_inventory(hosts)))
        self.world = World.of(policy, inventory)
        self._index = SeriesIndex(self.world.catalog, policy.signals)
        self.entries, self.retractions, self.time = [], [], 1e9
        self.observations = Observations(self.world, Notes())
        """What a gate would make of the log."""

    @property
    def head(self):
        return len(self.entries)

    def _append(self, kind, payload):
        at, batches = self.head + 1, [FrameBatch(1)] if kind is Kind.EVENTS else []
        self.time += 0.01
        self.entries.append(Entry(at, 1, at, 1, self.time, self.time, kind, batches, [], payload))
        return at

    def series(self, signal, service=None, host=None, tenant=None):
        return self.world.series_named(signal, service, host, tenant)

    def say(self, signal, *values, text=None, **subject):
        """One event for each value. Returns their positions."""
        positions = []
        for value in values or [None]:
            rows = self._index.rows([Event(self.time, signal, value=value, text=text, **subject)])
            positions.append(self._append(Kind.EVENTS, pack_frame([rows])))
            self.observations.fold(Samples.read(self.entries[-1:]))
        return positions

    def retract(self, signal, first, last, **subject):
        self.retractions.append(
            Retraction([self.series(signal, **subject)], first, last, self.entries[last - 1].time)
        )
        at = self._append(Kind.RECORD, pack_record(Retract(signal, subject, self.retractions[-1])))
        self.observations.retract(self.retractions[-1], at)
        return at

    def edit(self, policy=None, inventory=None):
        at = self._append(Kind.TICK, b"")
        if policy:
            self.world = self.world.with_policy(parse_policy(policy))
            self.observations.follow_policy(self.world, at)
        if inventory:
            self.observations.follow(
                self.world.apply(Patch.between(self.world.topology.inventory(), inventory)), at, self.time
            )
        self._index = SeriesIndex(self.world.catalog, self.world.policy.signals)

    def replica(self, zone=0):
        return Replica(self, zone)

    def amnesiac(self, zone=1):
        memory = self.replica(zone)
        memory.beliefs.observations.facts.clear()
        memory.beliefs.observations.histories.by_series.clear()
        memory.beliefs.observations.histories.ledgers.clear()
        return memory

    def excerpt(self, replica, *deltas):
        excerpt = Excerpt(replica.beliefs.world, self.head, self.retractions)
        for position in excerpt.lacks({position for delta in deltas for position in delta.cited}):
            excerpt.add(self.entries[position - 1], [position])
        return excerpt

    def round(self, memory, peer):
        comparison = peer.compare(memory.view())
        ours = [Delta.of(memory.beliefs, delta.series) for delta in comparison.deltas]
        return settle(
            memory.beliefs, [comparison], self.excerpt(memory, *comparison.deltas, *ours), memory.position
        )

    def failing_deploy(self, service="s0", hosts=("h0", "h1")):
        """Errors on these instances, then a deploy. Returns the positions of each one's errors."""
        errors = [self.say("error_rate", 0.5, 0.5, 0.5, service=service, host=host) for host in hosts]
        self.say("deploy", text="v2", service=service)
        return errors


def held(memory, about, kind="drain_host", target="h0"):
    """The values of a replica's beliefs of one sort about a need."""
    return [belief.value for belief in memory.beliefs.about(Need(kind, target)) if belief.about == about]


def distance(memory, peer):
    return peer.compare(memory.view()).distance
