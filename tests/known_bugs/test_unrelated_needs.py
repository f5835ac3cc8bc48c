"""An open bug of the gate under a bad deploy of every service."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate.decider.slots import Slots
from galewatch.log.entries import Kind
from tests.cluster import small_inventory
from tests.gate.rig import Rig


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 190: the first 1,500 failing deploys are judged before any other need",
)
def test_190_an_unrelated_need_does_not_wait_for_a_bad_deploy_of_the_whole_fleet(monkeypatch):
    """It counts the needs that are judged first. With 40,000 services the gate falls far behind."""
    judged, consider = [], Slots.consider
    monkeypatch.setattr(Slots, "consider", lambda slots, need: judged.append(consider(slots, need)))

    def judged_before_a_throttle(services):
        rig = Rig(inventory=(inventory := small_inventory(services)))
        instances = [(one["id"], host) for one in inventory["services"] for host in one["hosts"]]

        def send(events):
            rig.append(Kind.EVENTS, pack_frame([rig.index().rows(events)]), len(events))

        for value in 0, 0, 0, None, 0.5, 0.5, 0.5:
            rig.wait(1)
            if value is None:
                send([Event(rig.time, "deploy", one["id"], text="v2") for one in inventory["services"]])
            else:
                send([Event(rig.time, "error_rate", *instance, value=value) for instance in instances])
        judged.clear()
        rig.send("quota_used", 2, 2, 2, tenant="t0")
        if rig.vote("throttle_tenant", "t0") != ["act"]:
            pytest.fail("the throttle was not decided at all")
        return len(judged)

    assert judged_before_a_throttle(1000) < 2 * judged_before_a_throttle(100)
