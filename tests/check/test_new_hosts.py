"""Hosts that join after a deploy excuse a missing rollback only where they leave its errors in doubt."""

import pytest

from galewatch_lab.check.api import Service
from tests.check.scene import Scene

OLD = ["h0", "h1", "h2", "h3", "h4"]


def runs_on(scene, hosts, version="v1"):
    scene.patch(services=[Service("web", "g1", "t", hosts, version)])


def on_v2(new, shown):
    scene = Scene()
    runs_on(scene, OLD)
    scene.errors(*OLD, value=0)
    scene.tick(1)
    scene.deploy("v2")
    runs_on(scene, OLD + new, shown)
    scene.tick(1)
    return scene


def required(scene):
    scene.wait(30)
    return [need.params for need in scene.judge().required if need.kind == "rollback_deploy"]


ROLLOUTS = pytest.mark.parametrize(
    ("new", "shown", "is_rollout"),
    [([], "v2", False), (["h5"], "v1", True), (["h5"], "v2", True), (["h5", "h6"], "v1", True)],
)


@ROLLOUTS
@pytest.mark.parametrize("do_new_fail", [False, True])
def test_errors_call_for_a_rollback_unless_they_spare_a_rollouts_hosts(new, shown, is_rollout, do_new_fail):
    scene = on_v2(new, shown)
    if new:
        scene.errors(*new, value=0.1 * do_new_fail)
    scene.errors(*OLD)
    assert required(scene) == [[{"from": "v2", "to": "v1"}]] * (do_new_fail or not is_rollout)


@ROLLOUTS
@pytest.mark.parametrize("do_new_report", [False, True])
def test_a_version_is_good_unless_a_rollouts_hosts_never_reported(new, shown, is_rollout, do_new_report):
    scene = on_v2(new, shown)
    scene.wait(150)
    scene.errors(*OLD, *new * do_new_report, value=0)
    scene.deploy("v3")
    scene.tick(1)
    scene.errors(*OLD, *new)
    assert required(scene) == [[{"from": "v3", "to": "v2"}]] * (do_new_report or not is_rollout)


@pytest.mark.parametrize("joins_first", [False, True])
def test_a_silent_new_host_forbids_a_rollback_only_if_it_was_there_when_the_errors_began(joins_first):
    scene = on_v2(["h5"] * joins_first, "v1")
    scene.errors(*OLD)
    runs_on(scene, [*OLD, "h5"])
    scene.act("rollback_deploy", "web", {"from": "v2", "to": "v1"})
    assert ("ADMISSIBLE" in scene.judge().broken) == joins_first


@pytest.mark.parametrize(
    ("hosts", "shown", "is_move"),
    [([*OLD[1:], "h5"], "v1", True), ([*OLD[1:], "h5"], "v2", False), ([*OLD, "h5"], "v1", False)],
)
@pytest.mark.parametrize("acts", [False, True])
def test_the_move_of_a_well_instance_during_the_errors_leaves_the_rollback_alone(hosts, shown, is_move, acts):
    scene = on_v2([], "v1")
    scene.errors("h0", value=0)
    scene.errors(*OLD[1:])
    runs_on(scene, hosts, shown)
    scene.errors("h5", value=0)
    if acts:
        scene.act("rollback_deploy", "web", {"from": "v2", "to": "v1"})
        assert ("ADMISSIBLE" in scene.judge().broken) != is_move
    else:
        assert required(scene) == [[{"from": "v2", "to": "v1"}]] * is_move
