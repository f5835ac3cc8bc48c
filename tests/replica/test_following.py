"""Workers follow patches and policies in their feeds, and end up knowing what their gate does."""

import random

import msgspec
import numpy as np
import pytest

from galewatch.evidence.deploys.releases import changes
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import records
from galewatch.gate.dealer.opening import captured, compress, opening, read_opening
from galewatch.gate.view.feed import Feeds
from galewatch.policy import slots
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import Need
from galewatch.replica.reasoner import Conclusion, Seat
from galewatch.replica.server.shares import Dealer, Share
from galewatch.replica.voting.stances import Stances
from tests.cluster import small_inventory
from tests.gate.rig import Rig

DRAIN, THROTTLE = Need("drain_host", "h1"), Need("throttle_tenant", "t1")


class Followed(Rig):
    """A gate with feeds."""

    def __init__(self):
        self.feeds = None
        super().__init__(inventory=small_inventory(8))
        self.feeds = Feeds(self.gate.view)

    def take(self, output):
        super().take(output)
        if self.feeds is not None:
            self.feeds.publish(output)

    def worker(self, name="n1", remote=False, stances=None):
        feed, stances = self.feeds.open(name, "s", remote), stances or Stances(int(name[1]) - 1)
        stances.start_from(read_opening(compress(captured(opening(self.gate, feed)))))
        return feed, stances

    def retune(self, old, new):
        policy = parse_policy(default_policy_text().replace(old, new))
        assert not self.record(records.Configure(self.gate.world.version, "c", policy)).error


def over_the_wire(update):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(update), type=type(update))


def change(rig, draw, number):
    """Moves a service, replaces a host or a service, or edits a threshold."""
    topology, roll = rig.gate.world.topology, draw.random()
    hosts, service = sorted(topology.targets["host"]), topology[draw.choice(sorted(topology))]
    if roll < 0.5:
        rig.move(service.id, *draw.sample(hosts, 3))
    elif roll < 0.7:
        idle = [host for host in hosts if not len(topology.services_of("host", host))]
        rig.send("burn_in", 1, host=(new := f"new-{number}"))
        rig.patch(hosts=[{"id": new, "rack": "r0"}], remove={"hosts": idle[:1]})
    elif roll < 0.9:
        rig.send("deploy", None, service=(new := f"new-{number}"), text="early")
        added = msgspec.structs.replace(
            service, id=new, group=draw.choice([service.group, f"group-{number}"])
        )
        rig.patch(services=[added], remove={"services": [service.id]})
    else:
        rig.retune(b"above: 0.05", draw.choice([b"above: 0.1", b"above: 0.6"]))


def chatter(rig, draw, index):
    topology = rig.gate.world.topology
    service = topology[draw.choice(sorted(topology))]
    for host in service.hosts:
        rig.send("error_rate", *[draw.choice([0, 0.5])] * 3, service=service.id, host=host, index=index)
    rig.send("hw_errors", *[draw.choice([0, 50])] * 3, host=draw.choice(service.hosts), index=index)
    if draw.random() < 0.3:
        rig.send("deploy", None, service=service.id, text=f"v{rig.head}", index=index)


def known(seen, series):
    """What a fold has of some series, in a form that does not depend on the order of its tables."""
    saved = seen.save(series)
    return bytes(saved.records), [repr(sorted(part.items())) for part in (saved.facts, saved.notices)]


@pytest.mark.parametrize("seed", range(4))
def test_a_worker_with_some_groups_knows_which_series_it_reads_after_each_patch(seed):
    rig, draw = Followed(), random.Random(seed)
    feed, worker = rig.worker()
    worker.groups, kept = set(rig.gate.world.groups[:2]), 0
    for number in range(60):
        change(rig, draw, number)
        worker.absorb(msgspec.structs.replace(feed.take(), groups=None))
        world, surroundings = worker.beliefs.world, worker.beliefs.surroundings
        kept += surroundings._is_read is not None
        found = surroundings.reads(np.arange(world.catalog.size))
        assert np.array_equal(found, world.series_read_by(worker.groups))
    assert kept > 30


@pytest.mark.parametrize("seed", range(4))
def test_of_other_groups_services_a_worker_keeps_only_when_they_were_deployed(seed):
    rig, draw = Followed(), random.Random(seed)
    (feed, worker), others = rig.worker(), set(rig.gate.world.groups[:2])
    for number in range(61):
        own = [group for group in rig.gate.world.groups if group not in others]
        worker.absorb(msgspec.structs.replace(feed.take(), groups=own))
        if number < 60:
            change(rig, draw, number)
            chatter(rig, draw, rig.index())
    world, ours, gates = rig.gate.world, worker.beliefs.seen, rig.gate.seen
    for seen in ours, gates:
        seen.expire(rig.time, rig.head)
    its = world.series_read_by(own)
    assert known(ours, its) == known(gates, its)
    foreign = [name for name in world.topology if world.topology[name].group in others]

    def deploys(seen):
        return [(one.ts, one.progress) for name in foreign for one in changes(seen.notices(name))]

    def details(seen):
        ledgers = (seen.histories.ledgers.get(seen.histories.series_of(name)) for name in foreign)
        verdicts = [one for name in foreign for one in changes(seen.notices(name)) if one.before]
        return len(verdicts) + sum(len(ledger.departed) for ledger in ledgers if ledger)

    assert deploys(ours) == deploys(gates)
    assert details(ours) == 0 < details(gates)


@pytest.mark.parametrize("seed", range(4))
def test_local_and_remote_workers_know_what_the_gate_does(seed, monkeypatch):
    """Gateways lag, and so does the feeder's world. Tables are small, so that they grow and reuse slots."""
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 12))
    rig, draw = Followed(), random.Random(seed)
    others = rig.gate.world.groups[:2]
    (local_feed, local), (remote_feed, remote) = rig.worker(), rig.worker("n2", remote=True)
    share, dealt_to, index = Share("s", others, 0), len(rig.entries), rig.index()
    dealer = Dealer(remote.beliefs.world, [share])

    def follow(world, touched):
        nonlocal dealer
        dealer = dealer if touched and dealer.follow(touched) else Dealer(world, [share])

    remote.on_edit = follow
    for number in range(60):
        change(rig, draw, number)
        index = rig.index() if draw.random() < 0.5 else index
        chatter(rig, draw, index)
        if draw.random() < 0.5 or number == 59:
            local.absorb(over_the_wire(local_feed.take()))
            pieces, dealt_to = dealer.deal(rig.entries[dealt_to:]).values(), len(rig.entries)
            runs = [Samples.unpack(piece) for piece in pieces]
            remote.absorb(over_the_wire(remote_feed.take()), runs)
    world = rig.gate.world
    assert world.catalog.epoch_start and len(world.groups) > 4
    assert (
        local.groups == set(world.groups)
        and local.beliefs.world.topology.inventory() == world.topology.inventory()
    )
    for seen in rig.gate.seen, local.beliefs.seen, remote.beliefs.seen:
        seen.expire(rig.time, rig.head)  # Versions are judged at steps, and each takes its own.
    assert known(local.beliefs.seen, None) == known(rig.gate.seen, None)
    its = world.series_read_by([group for group in world.groups if group not in others])
    assert known(remote.beliefs.seen, its) == known(rig.gate.seen, its)
    assert known(remote.beliefs.seen, ~its) != known(rig.gate.seen, ~its)


@pytest.fixture
def voted():
    """A worker that has concluded on a drain and a throttle, and has reported so."""
    rig = Followed()
    rig.fail("h1")
    rig.send("quota_used", 2, 2, 2, tenant="t1")
    workers = [rig.worker(name) for name in ("n1", "n2", "n3", "n4", "n5")]
    rig.wait(5)
    feed, stances = workers[0]
    stances.absorb(feed.take())
    calls, stances.calls = stances.calls, {}
    assert {Seat(DRAIN), Seat(THROTTLE)} <= calls.keys()
    for question in calls.values():
        stances.conclude(question, Conclusion(True, {}, "", []))
    stances.report("n1", "s", 1)
    return rig, feed, stances


def withdrawn_and_asked(stances):
    return {one.need for one in stances.report("n1", "s", 2).withdrawals}, {
        seat.need for seat in stances.calls
    }


def test_a_patch_disturbs_no_stance_on_a_target_that_stays(voted):
    rig, feed, stances = voted
    rig.move("s1", "h4", "h5", "h6")
    stances.absorb(feed.take())
    assert withdrawn_and_asked(stances) == (set(), set())


def test_a_stance_goes_with_its_target(voted):
    rig, feed, stances = voted
    for service in [one for one in rig.gate.world.topology.values() if "h1" in one.hosts]:
        rig.move(service.id, "h5")
    assert not rig.patch(remove={"hosts": ["h1"]}).error
    rig.patch(hosts=[{"id": "h1", "rack": "r0"}])
    stances.absorb(feed.take())
    assert withdrawn_and_asked(stances) == ({DRAIN}, set())


@pytest.mark.parametrize("in_session", [True, False])
def test_a_policy_disturbs_only_the_kinds_that_it_changes(voted, in_session):
    rig, feed, stances = voted
    rig.retune(b"above: 10", b"above: 20")
    if in_session:
        stances.absorb(feed.take())
    else:
        rig.worker(stances=stances)
    assert withdrawn_and_asked(stances) == ({DRAIN}, {DRAIN})


def test_a_kind_that_is_dropped_leaves_no_stance(voted):
    rig, feed, stances = voted
    rig.retune(b"throttle_tenant", b"slow_tenant")
    stances.absorb(feed.take())
    assert withdrawn_and_asked(stances)[0] == {THROTTLE}
