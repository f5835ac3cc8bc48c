"""Fences that make a target refuse an action, although the log has lost nothing."""

from galewatch.gate import records
from tests.cluster import small_inventory
from tests.gate.rig import Rig
from tests.known_bugs.staging import given, with_control


def claimed(rig, kind, target):
    given(rig.request(kind, target).outcome == "act")
    rig.claim(act := rig.last_act())
    return act


@with_control("tenant", "other", "h5", "2016: namesakes share a fence, but are claimed together")
def test_2016_calls_that_are_under_way_together_may_arrive_in_either_order(tenant):
    inventory = small_inventory()
    inventory["tenants"].append({"id": tenant})
    rig, highest = Rig(inventory=inventory), {}
    acts = claimed(rig, "drain_host", "h5"), claimed(rig, "throttle_tenant", tenant)
    for act in reversed(acts):
        if act.state == "claimed":  # A webhook and the runner compare fences by the target's name.
            assert act.fence >= highest.setdefault(act.target, act.fence)


@with_control("first_result", "void", "unsent", "2016: a voided attempt's rank is given back")
def test_2016_the_fence_after_an_aborted_claim_is_higher(first_result):
    """Another executor voids the attempt, and so leaves its fence at the target."""
    rig = Rig()
    marked = (act := claimed(rig, "drain_host", "h5")).fence
    rig.record(records.Hold("host", "h5", True))
    rig.result(act, first_result)
    given(act.state == "cancelled")
    rig.record(records.Hold("host", "h5", False))
    rig.wait(60)
    assert claimed(rig, "drain_host", "h5").fence > marked
