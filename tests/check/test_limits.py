"""The checker catches a gate that is too lax or too strict with a cap, a budget or a brake."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Host, Instance, Inventory, Service
from galewatch_lab.check.caps import with_caps
from galewatch_lab.check.policy import REFERENCE, Brake, Budget, Keep, Kind, Param, Premise
from galewatch_lab.check.record import OperatorRequest
from tests.check.scene import INVENTORY, Scene

FAULTY = [Premise("host_faulty", "firing")]


def under(kinds, **rules):
    return Scene(policy=replace(REFERENCE, actions=kinds, rules=rules))


def is_allowed(scene, kind, target, **params):
    """Checks too that the action is required exactly if it is allowed."""
    scene.wait(20)
    is_required = "NEED_MET" in scene.judge().broken
    scene.act(kind, target, params)
    assert ("COMPATIBLE" not in scene.judge().broken) == is_required
    return is_required


def test_caps_go_by_what_a_kind_does():
    renamed = {
        f"my_{name}": replace(kind, undoes=kind.undoes and f"my_{kind.undoes}")
        for name, kind in REFERENCE.actions.items()
    }
    more = {"reboot": Kind("host", FAULTY), "tune": Kind("host", FAULTY, stays_in_service=True)}
    more["restart"] = Kind("instance", [Premise("service_errors", "firing")])
    caps = with_caps(replace(REFERENCE, actions=renamed | more, rules={})).rules
    assert {name: rule.action for name, rule in caps.items()} == {
        "host_budget": "my_drain_host",
        "rollback_budget": "my_rollback_deploy",
        "throttle_budget": "my_throttle_tenant",
        "host_budget_reboot": "reboot",
        "disruption_budget": "restart",
    }
    assert with_caps(REFERENCE) == REFERENCE


@pytest.mark.parametrize(("rack_share", "shares"), [(0.1, [0.15]), (0.5, [0.5]), (1, [])])
def test_a_racks_budget_widens_the_cap_and_does_not_replace_it(rack_share, shares):
    policy = replace(
        REFERENCE,
        actions={"reboot": Kind("host", FAULTY)},
        rules={"few": Budget("reboot", "rack", rack_share)},
    )
    assert [rule.share for rule in with_caps(policy).rules.values() if rule.per == "fleet"] == shares


def test_kinds_that_keep_names_share_one_cap():
    kinds = {name: Kind("host", FAULTY) for name in ("reboot", "reimage")}
    policy = replace(REFERENCE, actions=kinds, rules={name: Keep(name) for name in kinds})
    assert with_caps(policy).rules.keys() - kinds.keys() == {"host_budget"}


@pytest.mark.parametrize(
    ("out", "rules", "allowed"),
    [(4, {}, True), (5, {}, False), (5, {"all": Budget("reboot", "fleet", 1)}, True)],
)
def test_a_kind_that_takes_hosts_out_is_capped_unless_the_policy_lifts_that(out, rules, allowed):
    scene = under({"reboot": Kind("host", FAULTY)}, **rules)
    for host in INVENTORY.hosts[10 : 10 + out]:
        scene.fail(host.id)
        scene.act("reboot", host.id)
    scene.fail("h19")
    assert is_allowed(scene, "reboot", "h19") == allowed


@pytest.mark.parametrize("within_s", [None, 600])
@pytest.mark.parametrize(("places", "allowed"), [(1, False), (2, True)])
def test_a_budget_counts_each_of_a_targets_items(within_s, places, allowed):
    shift = Kind("host", FAULTY, params={"zone": Param(label="zone")}, stays_in_service=True)
    scene = under({"shift": shift}, few=Budget("shift", "fleet", 0, places, within_s))
    for zone in "ab":
        scene.send(*[{"signal": "hw_errors", "host": "h19", "value": 20, "labels": {"zone": zone}}] * 3)
        if zone == "a":
            scene.act("shift", "h19", {"zone": "a"})
    assert is_allowed(scene, "shift", "h19", zone="b") == allowed


@pytest.mark.parametrize(
    ("target", "rack_size", "allowed"), [("h19", 5, False), ("h10", 5, True), ("h19", 4, True)]
)
def test_a_racks_brake_blocks_only_that_rack_and_only_if_it_is_large_enough(target, rack_size, allowed):
    """Three hosts of the last rack have a bad sample."""
    scene = under(
        {"reboot": Kind("host", FAULTY)},
        storm=Brake(("reboot",), "host_faulty", 0.51, lifts_after_s=0, per="rack"),
    )
    if rack_size == 4:
        scene.patch(hosts=[Host("h15", "r0")])
    for host in INVENTORY.hosts:
        scene.hardware(host.id, 20 * (host.id in ("h17", "h18", "h19")))
    scene.wait(5)
    scene.fail(target)
    assert is_allowed(scene, "reboot", target) == allowed


@pytest.mark.parametrize("host", ["h0", "h1"])
def test_a_person_may_act_on_an_instance_only_where_it_runs(host):
    web = Service("web", "g1", "t", [], "v1").listing([Instance("pod", "h0")])
    scene = under({"restart": Kind("instance", [Premise("service_errors", "firing")])})
    scene.run = replace(scene.run, inventory=Inventory(INVENTORY.hosts, INVENTORY.tenants, [web]))
    scene.act("restart", "web", params := {"instance": "pod", "host": host}, operator=True)
    scene.change(OperatorRequest, params=params)
    assert ("ADMISSIBLE" in scene.judge().broken) == (host == "h1")
