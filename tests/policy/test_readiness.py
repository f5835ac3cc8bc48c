"""What readiness, protection and leaving the inventory do to the gate's rules."""

import re

import msgspec
import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.policy.parse import default_policy_text
from tests.cluster import small_inventory
from tests.gate.actions.test_rules import hanging
from tests.gate.rig import Rig

V2_TO_V1 = {"from": "v2", "to": "v1"}


@pytest.fixture
def rig():
    return Rig()


def run_web(rig, *pods):
    """Each pod is its host, and whether it is ready."""
    instances = [{"id": f"p{n}", "host": host, "ready": ready} for n, (host, ready) in enumerate(pods)]
    web = {"id": "web", "group": "g0", "tenant": "t0", "version": "v1", "instances": instances}
    assert rig.patch(services=[web]).error is None


def set_host(rig, number, **fields):
    assert rig.patch(hosts=[{"id": f"h{number}", "rack": f"r{number // 10}", **fields}]).error is None


def drain(rig, host):
    rig.fail(host)
    return rig.vote("drain_host", host)[-1]


def test_the_last_ready_instance_is_kept_until_another_is_ready(rig):
    run_web(rig, ("h5", True), ("h5", True), ("h20", False))
    assert drain(rig, "h5") == "last_host"
    rig.patch(updates=[{"service": "web", "instances": [{"id": "p2", "host": "h20"}]}])
    assert rig.vote("drain_host", "h5", "..")[-1] == "act"


def test_a_host_with_no_ready_instance_costs_its_service_nothing(rig):
    run_web(rig, ("h5", False))
    assert drain(rig, "h5") == "act"


@pytest.mark.parametrize("restored", [False, True])
def test_an_instance_on_a_host_that_is_not_ready_does_not_serve(rig, restored):
    run_web(rig, ("h5", True), ("h20", True))
    set_host(rig, 20, ready=False)
    if restored:
        rig.gate = Gate(rig.gate.checkpoint())
    assert drain(rig, "h5") == "last_host"
    set_host(rig, 20, ready=True)
    assert rig.vote("drain_host", "h5", "..")[-1] == "act"


def test_two_instances_on_a_drained_host_are_missed_as_one_host(rig):
    run_web(rig, ("h5", True), ("h5", True), ("h20", True), ("h30", True))
    assert [drain(rig, host) for host in ("h5", "h20", "h30")] == ["act", "act", "last_host"]


def test_a_rollbacks_own_rollout_wakes_only_the_drains_whose_hosts_it_touches(rig, monkeypatch):
    run_web(rig, *((f"h{number}", True) for number in (5, 15, 25)))
    rig.bad_deploy("web", "v2")
    assert rig.vote("rollback_deploy", "web", params=V2_TO_V1) == ["act"]
    rig.claim(rig.last_act())
    assert [drain(rig, host) for host in ("h5", "h15")] == ["rollback_or_drain"] * 2
    slots, considered = rig.gate.decider.slots, set()
    consider = slots.consider
    monkeypatch.setattr(slots, "consider", lambda need: considered.add(need.target) or consider(need))
    rig.patch(updates=[{"service": "web", "remove": ["p0"]}])
    assert considered - {"web"} == {"h5"}
    assert rig.vote("drain_host", "h5", "..")[-1] == "act"


def test_hosts_that_are_not_ready_widen_no_budget():
    rig = Rig(inventory=small_inventory(10))
    new = [{"id": f"new{number}", "rack": "r0"} for number in range(30)]
    rig.patch(hosts=[host | {"ready": False} for host in new])
    assert [drain(rig, "h0"), drain(rig, "h4")] == ["act", "fleet_budget"]
    rig.patch(hosts=new[:4])
    assert rig.vote("drain_host", "h4", "..")[-1] == "act"
    rig.patch(hosts=[{"id": f"far{number}", "rack": "r9"} for number in range(10)])
    assert drain(rig, "h7") == "rack_budget"


def test_a_host_that_has_room_does_not_wait_behind_one_that_has_none():
    rig = Rig(inventory=small_inventory(7))
    assert drain(rig, "h0") == "act"
    rig.finish()
    set_host(rig, 5, ready=False)
    assert [drain(rig, "h3"), drain(rig, "h5")] == ["fleet_budget"] * 2
    rig.wait(31)
    rig.heal("h0")
    rig.do("undrain_host", "h0")
    assert rig.vote("drain_host", "h5", "..")[-1] == "act"


def test_a_host_that_was_taken_out_still_counts_when_it_is_not_ready():
    rig = Rig(inventory=small_inventory(20))
    assert drain(rig, "h0") == "act"
    rig.finish()
    set_host(rig, 0, ready=False)
    assert [drain(rig, host) for host in ("h4", "h10", "h14")] == ["act", "act", "fleet_budget"]


def test_drains_wait_for_a_source_that_has_gone_unread(rig):
    rig.record(records.Setting("inventory", "file:///fleet.json"))
    rig.record(records.Follow("n1", "session", "file:///fleet.json", None))
    rig.wait(59)
    assert drain(rig, "h0") == "act"
    rig.finish()
    rig.wait(2)
    assert drain(rig, "h20") == "inventory_source"
    rig.bad_deploy("s30", "v2")
    assert rig.vote("rollback_deploy", "s30", params=V2_TO_V1) == ["act"]
    rig.record(records.SourceRead("session"))
    assert rig.vote("drain_host", "h20", "..")[-1] == "act"


def test_a_protected_target_gets_a_page_and_only_a_persons_action(rig):
    set_host(rig, 5, protected=True)
    rig.patch(tenants=[{"id": "t0", "protected": True}])
    rig.patch(services=[small_inventory()["services"][30] | {"protected": True}])
    rig.send("quota_used", 2, 2, 2, tenant="t0")
    rig.bad_deploy("s30", "v2")
    assert drain(rig, "h5") == "protected"
    assert rig.vote("throttle_tenant", "t0") == ["protected"]
    assert rig.vote("rollback_deploy", "s30", params=V2_TO_V1) == ["protected"]
    assert set(rig.pages) == {
        f"protected {kind}" for kind in ("drain_host", "throttle_tenant", "rollback_deploy")
    }
    assert rig.request("drain_host", "h5").outcome == "act"
    rig.patch(tenants=[{"id": "t0"}])
    assert rig.vote("throttle_tenant", "t0")[-1] == "act"
    assert "protected throttle_tenant" not in rig.pages


def test_protection_cancels_an_action_that_has_not_started(rig):
    assert drain(rig, "h5") == "act"
    set_host(rig, 5, protected=True)
    assert rig.last_act().state == "cancelled"


@pytest.mark.parametrize("state", ["pending", "claimed", "done", "undone"])
def test_a_host_that_left_under_a_drain_pages_when_it_returns(rig, state):
    spare = {"id": "spare", "rack": "r0"}
    rig.patch(hosts=[spare])
    assert drain(rig, "spare") == "act"
    act = rig.last_act()
    if state == "claimed":
        rig.claim(act)
    elif state != "pending":
        rig.finish()
    if state == "undone":
        rig.wait(31)
        rig.heal("spare")
        rig.do("undrain_host", "spare")
    rig.patch(remove={"hosts": ["spare"]})
    rig.wait(86_400)
    assert "returned drain_host" not in rig.pages
    rig.patch(hosts=[spare])
    assert ("returned drain_host" in rig.pages) == (state in ("claimed", "done"))
    if state == "done":
        rig.wait(86_400)
        assert rig.pages["returned drain_host"].details == {"action": act.id, "target": "spare"}
        assert not rig.gate.decider.targets["host:spare"].in_force
        rig.record(records.Resolve(act.id, "done", author="ann"))
        assert "returned drain_host" not in rig.pages


@pytest.mark.parametrize(("stays_in_service", "outcome"), [("true", "act"), ("false", "one")])
def test_only_a_host_that_was_taken_out_keeps_its_budget_when_it_leaves(stays_in_service, outcome):
    when = "when: [{condition: is_hung, is: firing}]"
    action = f"mend: {{target: host, stays_in_service: {stays_in_service}, {when}}}"
    rig = hanging("one: {type: budget, action: mend, per: fleet, share: 0, at_least: 1}", actions=[action])
    rig.patch(hosts=[{"id": "spare", "rack": "r0"}])
    for host in "spare", "h20":
        rig.send("hung", 1, 1, 1, host=host)
    rig.do("mend", "spare")
    rig.patch(remove={"hosts": ["spare"]})
    assert rig.vote("mend", "h20")[-1] == outcome


def test_a_gate_that_is_restored_just_after_a_window_has_ended_wakes_who_waited(rig):
    def fail_again(service):
        rig.errors(service)
        return rig.vote("rollback_deploy", service, params=V2_TO_V1)[-1]

    for service in "s0", "s4", "s8", "s12":
        rig.bad_deploy(service, "v2")
        rig.do("rollback_deploy", service, params=V2_TO_V1)
        rig.errors(service, 0)
    rig.wait(895)
    rig.bad_deploy("s30", "v2")
    assert fail_again("s30") == "rollback_budget"
    rig.time, rig.steady = rig.time + 10, rig.steady + 10
    rig.send("latency_ms", 50, service="s39", host="h39")  # Events move the clock, and are no step.
    restored = Gate(rig.gate.checkpoint())
    rig.wait(0.1)
    restored.apply(rig.entries[-1:])
    assert restored.checkpoint() == rig.gate.checkpoint()
    assert rig.vote("rollback_deploy", "s30", "..")[-1] == "act"


@pytest.mark.parametrize(
    ("declared", "last"),
    [
        (b"", "throttle_budget"),
        (b"  all: {type: budget, action: throttle_tenant, per: fleet, share: 1}\n", "act"),
    ],
)
def test_a_policy_that_declares_no_cap_gets_the_defaults(declared, last):
    rig = Rig(re.sub(rb"  (rollback|throttle)_budget:.*\n", b"", default_policy_text()) + declared)
    for tenant in "t0", "t1", "t2":
        rig.send("quota_used", 2, 2, 2, tenant=tenant)
    assert [rig.vote("throttle_tenant", f"t{n}")[-1] for n in range(3)] == ["act", "act", last]
    cap, declared = rig.gate.world.rules["rollback_budget"], Rig().gate.world.policy.rules["rollback_budget"]
    assert msgspec.structs.asdict(cap) == msgspec.structs.asdict(declared) | {"per": "site"}
