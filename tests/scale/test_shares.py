"""With several workers in a zone, each hears all of its own share, and nothing else."""

import numpy as np
import pytest

from galewatch.cluster.config import Machine
from galewatch.evidence.samples import Samples
from galewatch.gate import api, records
from galewatch.gate.errands import Errands
from galewatch.gate.feed import Feeds
from galewatch.policy.world import Need
from tests.gate.rig import Rig

PAIR = ["a", "b"]
HOSTS = [f"h{number}" for number in range(0, 40, 5)]


class Zone(Rig):
    """The last zone has two workers besides its log member."""

    def __init__(self):
        super().__init__()
        self.feeds, self.errands, apply = Feeds(self.gate), Errands(self.gate), self.gate.apply

        def published(entries):
            output = apply(entries)
            self.feeds.publish(output)
            self.errands.publish(output)
            return output

        self.gate.apply = published
        self.record(records.Enlist([Machine(name, "localhost", 1, 4, False) for name in PAIR]))
        self.join()
        self.wait(5)
        self.join()

    def join(self):
        for name in PAIR:
            self.record(records.Join(name, "s"))

    def groups(self, name):
        return self.gate.memory.roster.workers[name].groups

    def work(self, name, after=0, held=()):
        return self.errands.work(api.WorkWanted(name, after, list(held)))

    def drain_all(self):
        self.fail(*HOSTS)
        for host in HOSTS:
            self.vote("drain_host", host)
        return set(self.gate.actions.live)


@pytest.fixture
def zone():
    return Zone()


@pytest.mark.parametrize(("readers_to_a_pass", "packed_from"), [(1, 0), (32, 0), (32, 1000)])
def test_a_feed_holds_exactly_its_groups_events_and_questions(
    zone, readers_to_a_pass, packed_from, monkeypatch
):
    monkeypatch.setattr("galewatch.evidence.samples.PACKED_ROWS_MIN", packed_from)
    monkeypatch.setattr("galewatch.gate.feed.READERS_MAX", readers_to_a_pass)
    feeds, world, start = (
        {name: zone.feeds.open(name, "s", remote=name == "a") for name in PAIR},
        zone.gate.world,
        len(zone.entries),
    )
    for number in range(40):
        zone.send("latency_ms", 0.1 * number, 1e300, np.pi, service=f"s{number}", host=f"h{number}")
    zone.fail(*HOSTS)
    zone.wait(0.1)
    whole = Samples.read([entry for entry in zone.entries[start:] if entry.batches], world)
    for name, feed in feeds.items():
        update = feed.take()
        (share,) = map(Samples.unpack, update.samples)
        assert isinstance(update.samples[0], bytes) == feed.remote
        wanted = whole.select(world.series_read_by(zone.groups(name))[whole.series])
        assert 0 < len(wanted.series) < len(whole.series)
        for column in "positions", "series", "ts", "value":
            assert getattr(share, column).tolist() == getattr(wanted, column).tolist()
        needs = [Need("drain_host", host) for host in HOSTS]
        assert {q.need for q in update.questions} == {
            n for n in needs if set(world.deciders(n)) & set(zone.groups(name))
        }


def test_an_update_ends_where_it_was_cut(zone):
    feed = zone.feeds.open("a", "s")
    zone.fail(*HOSTS)
    complete, head = zone.feeds.cut(), zone.head
    zone.fail(*HOSTS)
    zone.feeds.deliver(complete())
    first, second = feed.collect(), feed.take()
    assert Samples.unpack(first.samples[0]).positions.max() <= first.position == head
    assert Samples.unpack(second.samples[0]).positions.min() > head


def test_a_feed_opened_between_rounds_gets_only_what_follows(zone):
    early = zone.feeds.open("a", "s")
    start = zone.head
    zone.fail(*HOSTS)
    middle, late = zone.head, zone.feeds.open("b", "s")
    opening = late.collect()
    zone.fail(*HOSTS)
    assert (opening.position, opening.samples) == (middle, [])
    whole = Samples.read(zone.entries, zone.gate.world)
    for feed, after in (early, start), (late, middle):
        wanted = zone.gate.world.series_read_by(feed.groups)[whole.series] & (whole.positions > after)
        got = [at for piece in feed.take().samples for at in Samples.unpack(piece).positions]
        assert got == whole.positions[wanted].tolist() != []


def test_a_worker_that_stops_collecting_loses_its_feed_and_no_other_does(zone, monkeypatch):
    monkeypatch.setattr("galewatch.gate.feed.QUEUED_EVENTS_MAX", 100)
    idle, busy = (zone.feeds.open(name, "s") for name in PAIR)
    for _ in range(40):
        zone.fail(*HOSTS)
        assert busy.take().position == zone.head
    assert idle.closed and zone.feeds.get("a") is None and not busy.closed


def test_an_action_is_offered_to_one_executor_in_each_zone(zone):
    before, actions = zone.gate.clock.index, zone.drain_all()
    for after in 0, before:
        a, b, member, alone = (
            {act.id for act in zone.work(name, after).acts} for name in [*PAIR, "n5", "n1"]
        )
        assert a and b and not a & b and not member
        assert a | b == alone == actions


def test_actions_follow_the_groups_and_stay_with_whoever_holds_them(zone):
    actions = zone.drain_all()
    before, held = zone.gate.clock.index, {act.id for act in zone.work("a").acts}
    zone.record(records.Enlist(without=["a"]))
    assert {act.id for act in zone.work("b", before).acts} == actions
    assert {act.id for act in zone.work("a", before, held).acts} == held
    assert not zone.work("a", before).acts
