"""A gate's feeds, and its executors' shares of the actions, with several workers in a zone."""

import pytest

from galewatch.cluster.config import Machine
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import records, work
from galewatch.gate.api import WorkerSeat
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.gate.view.feed import Feeds
from galewatch.policy.world import Need
from tests.gate.rig import Rig

PAIR = ["a", "b"]
HOSTS = [f"h{number}" for number in range(0, 40, 5)]


class Zone(Rig):
    """The last zone has two workers besides its log member."""

    def __init__(self):
        super().__init__()
        self.feeds, self.child_requests, apply = (
            Feeds(self.gate.view),
            Dispatcher(self.gate.view),
            self.gate.apply,
        )

        def published(entries):
            output = apply(entries)
            self.feeds.publish(output)
            self.child_requests.publish(output)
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
        return self.child_requests.work(work.WorkWanted(name, after, list(held)))

    def drain_all(self):
        self.fail(*HOSTS)
        for host in HOSTS:
            self.vote("drain_host", host)
        return set(self.live)


@pytest.fixture
def zone():
    return Zone()


def positions(update):
    return [at for piece in update.samples for at in Samples.unpack(piece).positions]


def test_a_remote_feed_holds_every_question_and_each_change_of_seats_and_no_events(zone):
    feed = zone.feeds.open("n1", "s", remote=True, reader="feeder")
    assert feed.take().seats["a"] == WorkerSeat("s", list(zone.groups("a")))
    zone.fail(*HOSTS)
    zone.wait(0.1)
    update = feed.take()
    assert {question.need for question in update.questions} >= {Need("drain_host", host) for host in HOSTS}
    assert (update.position, update.samples) == (zone.head, [])
    zone.record(records.Join("a", "next"))
    assert feed.take().seats == {"a": WorkerSeat("next", list(zone.groups("a")))}
    zone.record(records.Enlist(without=["a"]))
    seats = feed.take().seats
    assert (seats["a"], seats["b"]) == (WorkerSeat(None, []), WorkerSeat(None, list(zone.groups("b"))))


def test_an_update_ends_where_it_was_taken(zone):
    feed = zone.feeds.open("n1", "s")
    zone.fail(*HOSTS)
    first, head = feed.take(), zone.head
    zone.fail(*HOSTS)
    second = feed.take()
    assert max(positions(first)) == first.position == head
    assert min(positions(second)) == head + 1


def test_a_feed_opened_between_rounds_gets_only_what_follows(zone):
    early, start = zone.feeds.open("n1", "s"), zone.head
    zone.fail(*HOSTS)
    middle, late = zone.head, zone.feeds.open("n2", "s")
    opening = late.take()
    zone.fail(*HOSTS)
    assert (opening.position, opening.samples) == (middle, [])
    for feed, after in (early, start), (late, middle):
        assert positions(feed.take()) == list(range(after + 1, zone.head + 1))


def test_a_worker_that_stops_collecting_loses_its_feed_and_no_other_does(zone, monkeypatch):
    monkeypatch.setattr("galewatch.gate.view.feed.QUEUED_EVENTS_MAX", 100)
    idle, busy = (zone.feeds.open(name, "s") for name in ("n1", "n2"))
    for _ in range(40):
        zone.fail(*HOSTS)
        assert busy.take().position == zone.head
    assert idle.closed and zone.feeds.get("n1") is None and not busy.closed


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
