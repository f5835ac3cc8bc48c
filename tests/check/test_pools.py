"""Doctored records for budgets and brakes that are counted by label, and for a zone's two seats."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Culprit, Host
from galewatch_lab.check.policy import REFERENCE, Brake, Budget, ByLabel
from tests.check.scene import INVENTORY, MACHINES, Scene

ONE_A_POOL = Budget("drain_host", ByLabel("pool"), 0, at_least=1)


def in_pool(host, pool):
    return Host(host, f"rack of {host}", labels={"pool": pool})


def scene_with(**rules):
    """The hosts h10 to h14 are in the pool a, and h15 to h19 in the pool b. They run nothing."""
    scene = Scene(policy=replace(REFERENCE, rules=rules))
    hosts = [in_pool(f"h{number}", "a" if number < 15 else "b") for number in range(10, 20)]
    scene.run = replace(scene.run, inventory=replace(INVENTORY, hosts=INVENTORY.hosts[:10] + hosts))
    return scene


def drain(scene, host):
    scene.fail(host)
    return scene.act("drain_host", host)


def undrain(scene, host):
    scene.hardware(host, 0, 0, 0)
    scene.act("undrain_host", host)


@pytest.mark.parametrize(("second", "broken"), [("h15", set()), ("h11", {"COMPATIBLE"})])
def test_each_pool_has_its_own_budget(second, broken):
    scene = scene_with(budget=ONE_A_POOL)
    drain(scene, "h10")
    drain(scene, second)
    assert scene.judge().broken.keys() == broken


@pytest.mark.parametrize("second", ["h11", "h15"])
def test_a_drained_host_that_moves_counts_in_both_pools(second):
    scene = scene_with(budget=ONE_A_POOL)
    drain(scene, "h10")
    scene.patch(hosts=[in_pool("h10", "b")])
    drain(scene, second)
    assert scene.judge().broken.keys() == {"COMPATIBLE"}


def test_a_place_that_was_left_behind_does_not_come_back_with_the_next_drain():
    scene = scene_with(budget=ONE_A_POOL)
    drain(scene, "h10")
    scene.patch(hosts=[in_pool("h10", "b")])
    undrain(scene, "h10")
    drain(scene, "h10")
    scene.fail("h11")
    scene.wait(20)
    assert "NEED_MET" in scene.judge().broken


@pytest.mark.parametrize(("target", "broken"), [("h15", set()), ("h10", {"COMPATIBLE"})])
def test_a_brake_binds_only_in_the_pool_that_is_unwell(target, broken):
    scene = scene_with(brake=Brake(("drain_host",), "host_faulty", 0.6, per=ByLabel("pool")))
    for number in range(10, 20):
        scene.hardware(f"h{number}", 0, 0, 0)
    scene.wait(70)
    scene.fail("h10", "h11", "h12")
    scene.tick()
    drain(scene, target)
    assert scene.judge().broken.keys() == broken


def test_a_brake_binds_in_a_pool_where_it_selects_nobody():
    scene = scene_with(brake=Brake(("drain_host",), "host_faulty", 0, ('pool="a"',), per=ByLabel("pool")))
    drain(scene, "h15")
    assert scene.judge().broken.keys() == {"COMPATIBLE"}


def failing_deploy():
    scene = Scene()
    scene.errors("h0", "h1", "h2", value=0)
    scene.wait(1)
    scene.deploy("v2")
    scene.errors("h0", "h1", "h2")
    return scene


def vote(scene, machine, act=True, **fields):
    return scene.vote(machine, "rollback_deploy", "web", act, **fields)


def roll_back(scene, supporters):
    scene.act("rollback_deploy", "web", {"from": "v2", "to": "v1"}, supporters=supporters)
    return scene.judge().broken.keys()


@pytest.mark.parametrize(("seconds", "broken"), [(["g2"], set()), (["g2", "g3"], {"SUPPORTED"})])
def test_a_zone_has_one_seat_for_second_groups(seconds, broken):
    scene = failing_deploy()
    votes = [vote(scene, "n1"), *(vote(scene, "n2", second=group) for group in seconds)]
    assert roll_back(scene, votes) == broken


@pytest.mark.parametrize(("seat", "broken"), [({}, set()), ({"second": "g2"}, {"MAJORITY"})])
def test_a_second_group_cannot_outvote_a_cause(seat, broken):
    scene = failing_deploy()
    vote(scene, "n1", False, cause={"kind": "host", "name": "h0"})
    assert roll_back(scene, [vote(scene, machine, **seat) for machine in MACHINES[1:4]]) == broken


@pytest.mark.parametrize("was_dismissed", [False, True])
def test_a_second_group_speaks_against_a_cause_only_after_a_dismissal(was_dismissed):
    scene = failing_deploy()
    if was_dismissed:
        noes = [vote(scene, machine, False) for machine in MACHINES[:4]]
        scene.decide("rollback_deploy", "web", outcome="no_action", supporters=noes)
    for machine in MACHINES[:4]:
        vote(scene, machine, False, cause={"kind": "host", "name": "h0"})
    for machine in MACHINES:
        vote(scene, machine, second="g2")
    scene.decide("rollback_deploy", "web", outcome="no_action", rule="cause", cause=Culprit("host", "h0"))
    assert ("CAUSE_SUPPORTED" in scene.judge().broken) == was_dismissed
