"""What the gate keeps when the inventory changes."""

import gc
import weakref

from galewatch.evidence.frames.frame import Frame
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need


def test_a_replaced_world_is_freed_without_the_cycle_collector(rig):
    rig.fail("h5")
    old = weakref.ref(rig.gate.world)
    gc.disable()
    try:
        rig.configure(default_policy_text())
        assert old() is None
    finally:
        gc.enable()


def test_an_event_that_names_too_much_counts_after_its_signal_changes_subject(rig):
    rig.configure(default_policy_text().replace(b"hw_errors: {of: host}", b"hw_errors: {of: instance}"))
    rig.configure(default_policy_text())
    rig.send("hw_errors", 50, 50, 50, service="s5", host="h5")
    rig.send("hw_errors", 50, 50, 50, host="h15", tenant="t3")
    assert rig.vote("drain_host", "h5") == rig.vote("drain_host", "h15") == ["act"]
    (event,) = Frame(rig.entries[-10]).events(rig.gate.world.catalog, 0, 1)
    assert (event.service, event.host) == ("s5", "h5")


def test_a_need_that_waits_for_a_rule_survives_its_name_going_to_another(rig):
    for tenant in "t0", "t1", "t2":
        rig.send("quota_used", 2, 2, 2, tenant=tenant)
        rig.vote("throttle_tenant", tenant)
    text = (
        default_policy_text()
        .replace(b"throttle_budget", b"other")
        .replace(b"rack_budget", b"throttle_budget")
    )
    assert rig.configure(text).error is None
    assert rig.gate.decider.cases[Need("throttle_tenant", "t2")].state.rule == "other"
