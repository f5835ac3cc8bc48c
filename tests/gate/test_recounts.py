"""When a worker falls silent or comes back, a shard counts only the polls that this could change."""

import random

import pytest

from galewatch.evidence.causes import Culprit
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.shard.polls import Poll
from galewatch.policy.world import Need
from tests.gate.deploys.test_causes import APPS, BACK, Shop
from tests.gate.rig import WORKERS


def fitful_votes(seed):
    """Workers vote at random, fall silent and join anew. A stop keeps the needs from being met."""
    rig, rng = Shop(), random.Random(seed)
    rig.record(records.Stop(stopped=True))
    hosts = [f"h{number}" for number in range(6)]
    needs = [Need("drain_host", host) for host in hosts] + [Need("rollback_deploy", app) for app in APPS]
    for app in APPS:
        rig.bad_deploy(app, "v2")
    for _ in range(60):
        rig.fail(rng.choice(hosts[:-1]))
        for worker in rng.sample(WORKERS, rng.randint(1, 4)):
            if rng.random() < 0.05:
                rig.record(records.Join(worker, "another"))
                rig.record(records.Join(worker, "s"))
            need, is_for = rng.choice(needs), rng.random() < 0.5
            params = BACK if need.target in APPS else None
            cause = Culprit("dependency", "db") if params and not is_for and rng.random() < 0.5 else None
            rig.report(worker, [rig.proposal(need, is_for, params, cause=cause)])
        rig.wait(rng.choice([0.3, 1.0]))
    return rig


def tallies(entries):
    gate = Gate()
    for entry in entries:
        gate.apply([entry])
        watches = gate.shard.watches.items()
        yield repr([(need, watch.told.tally, watch.poll) for need, watch in watches]), gate.digest


@pytest.mark.parametrize("seed", range(6))
def test_counting_every_poll_again_would_change_nothing(seed, monkeypatch):
    entries = fitful_votes(seed).entries
    sparing = list(tallies(entries))
    monkeypatch.setattr(Poll, "depends_on", lambda *_: True)
    assert sparing == list(tallies(entries))


def test_a_worker_that_falls_silent_costs_nothing_for_the_polls_that_others_have_settled(rig, monkeypatch):
    rig.record(records.Stop(stopped=True))
    rig.fail("h1", "h5")
    rig.vote("drain_host", "h1", "yy...")
    rig.vote("drain_host", "h5", "y...y")
    counted, count = [], Poll.count
    monkeypatch.setattr(Poll, "count", lambda poll, *rest: counted.append(poll) or count(poll, *rest))
    for _ in range(4):
        rig.vote("drain_host", "h1", "....")
        rig.wait(0.5)
    assert counted == [rig.gate.shard.poll(Need("drain_host", "h5"))]
    assert counted[0].mood == "waiting"
