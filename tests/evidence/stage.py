"""A fold with nothing around it. Events reach it as they do in a cluster: indexed, framed and read back."""

import msgspec
import numpy as np

from galewatch.evidence.deploys.releases import current_release
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations, Observed
from galewatch.evidence.retraction import Retraction
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.policy.inventory import Patch, parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World

START = 1_800_000_000.0


ONE_EXPORTER_A_HOST = "format: 1", "format: 1\nfollow_exporters: always"


def fleet(hosts=4, version="v1", services=("cart",), on=None):
    names = [f"h{number}" for number in range(hosts)]
    listed = [
        {"id": one, "group": "g", "tenant": "t", "hosts": on or names[:3], "version": version}
        for one in services
    ]
    inventory = {
        "hosts": [{"id": h, "rack": "r"} for h in names],
        "tenants": [{"id": "t"}],
        "services": listed,
    }
    return parse_inventory(msgspec.json.encode(inventory))


def edited(*replacements, scrape_s=1):
    """The default policy. It declares an interval, since most scenes scrape every second."""
    text = default_policy_text().decode()
    for old, new in replacements:
        assert old in text
        text = text.replace(old, new)
    if scrape_s and "\nscrape_interval_s:" not in text:
        text += f"\nscrape_interval_s: {scrape_s}\n"
    return parse_policy(text.encode())


class Notes:
    def __init__(self):
        self.moves = []

    def moved(self, series, position):
        self.moves.append((series, position))


class Stage:
    def __init__(self, policy=None, inventory=None):
        policy, inventory = policy or edited(), inventory or fleet()
        self.time, self.head, self.notes, self.entries = START, 0, Notes(), []
        self.observations = Observations(World.of(policy, inventory), self.notes)
        self._read_catalog()

    @property
    def world(self):
        return self.observations.world

    def append(self, events, variants=()):
        """Returns the position of the first."""
        first, payload = self.head + 1, pack_frame([self._index.rows(events, None, variants)])
        count, self.head = len(events), self.head + len(events)
        entry = Entry(
            first, 1, first, count, self.time, self.time, Kind.EVENTS, [FrameBatch(count)], [], payload
        )
        self.entries.append(entry)
        self.observations.fold(Samples.read([entry]))
        return first

    def send(self, signal, *values, gap_s=1.0, ago_s=0.0, variant=0, text=None, **subject):
        """Each value after a pause. Returns their positions."""
        positions = []
        for value in values:
            self.time += gap_s
            event = Event(self.time - ago_s, signal, value=value, text=text, **subject)
            positions.append(self.append([event], [variant] if variant else ()))
        return positions

    def hardware(self, *values, host="h0", **how):
        return self.send("hw_errors", *values, host=host, **how)

    def errors(self, *values, hosts=("h0", "h1"), gap_s=1.0, **how):
        for value in values:
            self.time += gap_s
            for host in hosts:
                self.send("error_rate", value, service="cart", host=host, gap_s=0, **how)

    def deploy(self, version, service="cart", **how):
        return self.send("deploy", None, service=service, text=version, **how)[0]

    def series(self, signal="hw_errors", host="h0", service="cart"):
        return self.world.series_named(signal, service, host, "t")

    def reading(self, host="h0", condition="host_faulty"):
        signal = self.world.policy.conditions[condition].signal
        return self.observations.reading(self.series(signal, host), condition, self.time)

    def state(self, host="h0", condition="host_faulty"):
        return self.reading(host, condition).state

    def rows(self, condition="host_faulty"):
        """How many its table has in use."""
        table = self.observations.tables.by_condition[condition]
        return table.count_rows(np.arange(len(table.first)))

    def expire(self, after_s=0.0):
        self.time += after_s
        self.head += 1
        self.observations.expire(self.time, self.head)

    def release(self, *rollbacks, service="cart"):
        self.observations.expire(self.time, self.head)  # As a step does, at which versions are judged.
        return current_release(self.observations.notices(service), rollbacks, 900)

    def edit(self, policy=None, inventory=None, lagging=False):
        """A gateway that is `lagging` goes on with the catalog from before."""
        self.head += 1
        if policy:
            self.world.free_dropped_signals(policy, self.time)
            self.observations.follow_policy(self.world.with_policy(policy), self.head)
        if inventory:
            touched = self.world.apply(Patch.between(self.world.topology.inventory(), inventory), self.time)
            self.observations.follow(touched, self.head, self.time)
        if not lagging:
            self._read_catalog()

    def _read_catalog(self):
        self._index = SeriesIndex(World.unpack(self.world.pack()).catalog, self.world.policy.signals)

    def retract(self, series, first, last):
        last_time = max((entry.time for entry in self.entries if entry.first <= last), default=START)
        self.head += 1
        self.observations.retract(Retraction(series, first, last, last_time), self.head)

    def saved(self):
        return msgspec.msgpack.encode(self.observations.save())

    def restart(self):
        saved, self.observations = self.saved(), Observations(World.unpack(self.world.pack()), self.notes)
        self.observations.restore(msgspec.msgpack.decode(saved, type=Observed))
