"""What it costs to ask whether a symptom has gone, and that no restart changes the answer."""

import pytest

from galewatch.evidence.deploys import census
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate.gate import Gate
from galewatch.gate.shard.shard import Shard
from galewatch.log.entries import Kind
from galewatch.policy.world import Need
from tests.cluster import small_inventory
from tests.gate.rig import Rig, policy_with

RESTART = Need("restart", "s0")


def service_on(hosts):
    inventory = small_inventory()
    inventory["services"][0]["hosts"] = [f"h{number}" for number in range(hosts)]
    declared = "restart: {target: service, when: [{condition: service_errors, is: firing}]}"
    return Rig(policy_with(actions=[declared]), inventory)


def scrape(rig, values):
    """By host and pod."""
    rig.wait(1)
    events = [
        Event(rig.time, "error_rate", "s0", host, value=v, instance=pod) for (host, pod), v in values.items()
    ]
    rig.append(Kind.EVENTS, pack_frame([rig.index().rows(events)]), len(events))


def test_new_pods_beside_a_failing_one_cost_no_census_each(monkeypatch):
    rig, taken, take = service_on(4), [], census.Census.__init__
    for _ in range(4):
        scrape(rig, {(f"h{pod % 4}", f"old-{pod}"): 0.5 * (pod == 0) for pod in range(200)})
    rig.wait(0)
    monkeypatch.setattr(census.Census, "__init__", lambda *given: taken.append(take(*given)))
    scrape(rig, {(f"h{pod % 4}", f"new-{pod}"): 0 for pod in range(200)})
    rig.wait(0)
    assert 0 < len(taken) < 10


def test_a_kept_census_equals_a_new_one_while_many_series_change_at_once(monkeypatch):
    rig, moved, compared = service_on(20), Shard.moved, []

    def checked(shard, series, position):
        (kept,) = shard.observations.censuses.of(RESTART)
        new = census.Census(RESTART, kept.premise, shard.observations)
        compared.append((kept.agreeing, kept.unknown) == (new.agreeing, new.unknown))
        moved(shard, series, position)

    rig.errors("s0", instances=20)
    rig.wait(0)
    monkeypatch.setattr(Shard, "moved", checked)
    rig.send("deploy", None, service="s0", text="v2")
    rig.errors("s0", instances=20)
    rig.wait(130)
    assert len(compared) >= 40 and all(compared)


@pytest.mark.parametrize("after", ["a restore", "a drop"])
def test_a_kept_census_still_follows_changes(after):
    rig = service_on(20)
    if after == "a restore":
        rig.gate = Gate(rig.gate.checkpoint())
    else:
        rig.gate.observations.drop(rig.gate.world.series["hw_errors"])
    assert rig.gate.observations.censuses.of(RESTART)[0].agreeing == 0
    rig.errors("s0", instances=20)
    assert rig.gate.observations.censuses.of(RESTART)[0].agreeing == 20
