"""The checker catches a gate that lets a scoped order reach too far, or not far enough."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import ActionState, Approve, Hold, Host, Service, SetMode, Stop
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Kind, Premise
from galewatch_lab.check.record import OrderSent
from tests.check.rehearsed import rehearse
from tests.check.scene import Scene

PAY, ADS = (("team=pay",),), (("team=ads",),)
RACK = Hold("host", "", True, select=("rack=r3",), author="ada", scope=PAY)


def owned_by(team, scene=None):
    scene = scene or Scene()
    scene.patch(hosts=[Host("h19", "r3", labels={"team": team})])
    return scene


def refused(scene, order):
    scene.order(order)
    scene.change(OrderSent, status=403)


def broken_by_a_drain(scene):
    scene.wait(31)
    scene.fail("h19")
    scene.act("drain_host", "h19")
    return set(scene.judge().broken)


@pytest.mark.parametrize(
    ("team", "status", "is_wrong"),
    [("pay", 200, False), ("pay", 403, True), ("ads", 200, True), ("ads", 403, False)],
)
def test_a_hold_by_name_is_answered_by_the_labels_at_its_position(team, status, is_wrong):
    scene = owned_by(team)
    scene.order(Hold("host", "h19", True, author="ada", scope=PAY))
    scene.change(OrderSent, status=status)
    owned_by("ads" if team == "pay" else "pay", scene)
    assert ("IN_SCOPE" in scene.judge().broken) == is_wrong


@pytest.mark.parametrize(("first", "then"), [("pay", "ads"), ("ads", "pay")])
def test_a_hold_by_selector_covers_what_is_in_its_scope_at_each_moment(first, then):
    scene = owned_by(first)
    scene.order(RACK)
    assert broken_by_a_drain(owned_by(then, scene)) == ({"HELD"} if then == "pay" else set())


def test_a_hold_by_selector_may_not_keep_the_agent_off_another_teams_host():
    scene = owned_by("ads")
    scene.order(RACK)
    scene.fail("h19")
    scene.wait(20)
    assert "NEED_MET" in scene.judge().broken


@pytest.mark.parametrize(
    ("author", "scope", "is_lifted"), [("ada", PAY + ADS, True), ("ada", ADS, False), ("bob", PAY, False)]
)
def test_a_scoped_release_lifts_only_its_authors_hold_within_its_scope(author, scope, is_lifted):
    scene = owned_by("pay")
    scene.order(RACK)
    (Scene.order if is_lifted else refused)(scene, replace(RACK, held=False, author=author, scope=scope))
    assert broken_by_a_drain(scene) == (set() if is_lifted else {"HELD"})


@pytest.mark.parametrize("stopper", ["ada", "bob", "agent"])
def test_a_scoped_resume_lifts_only_its_authors_stop(stopper):
    scene = Scene()
    scene.order(Stop(True, author=stopper))
    refused(scene, Stop(False, author="ada", scope=PAY))
    assert broken_by_a_drain(scene) == (set() if stopper == "ada" else {"HELD"})


@pytest.mark.parametrize("team", ["pay", "ads"])
def test_a_scoped_hold_on_a_host_covers_every_teams_instances(team):
    restart = Kind("instance", [Premise("service_errors", "firing")])
    scene = owned_by("pay", Scene(policy=replace(REFERENCE, actions={"restart": restart}, rules={})))
    scene.order(Hold("host", "h19", True, author="ada", scope=PAY))
    scene.patch(services=[Service("web", "g1", "t", ["h19"], "v1", labels={"team": team})])
    scene.errors("h19")
    scene.act("restart", "web", {"host": "h19", "instance": ""})
    assert "HELD" in scene.judge().broken


def test_a_scoped_token_changes_no_mode():
    scene = owned_by("pay")
    scene.order(SetMode("drain_host", "shadow"))
    refused(scene, SetMode("drain_host", "live", author="ada", scope=PAY))
    assert "SHADOW" in broken_by_a_drain(scene)


@pytest.mark.parametrize("team", ["pay", "ads"])
def test_an_approval_counts_only_within_its_scope(team):
    scene = owned_by(team)
    scene.order(SetMode("drain_host", "approve"))
    scene.fail("h19")
    drain = scene.decide("drain_host", "h19")
    scene.order(Approve(drain.action.id, True, author="ada", scope=PAY))
    scene.finish(drain)
    assert ({"APPROVED", "IN_SCOPE"} <= scene.judge().broken.keys()) == (team == "ads")


@pytest.mark.parametrize("canceller", ["ada", "bob"])
def test_a_scoped_release_leaves_a_colleagues_veto(canceller):
    scene = owned_by("pay")
    scene.fail("h19")
    drain = scene.decide("drain_host", "h19")
    scene.order(Approve(drain.action.id, False, author=canceller))
    scene.read_action(ActionState(drain.action.id, "cancelled", 1, scene.time, scene.head))
    scene.order(Hold("host", "h19", False, "drain_host", author="ada", scope=PAY))
    assert ("ADMISSIBLE" in broken_by_a_drain(scene)) == (canceller == "bob")


@pytest.mark.parametrize("team", ["pay", "ads"])
def test_a_persons_action_is_decided_only_within_their_scope(team):
    scene = owned_by(team)
    scene.append("request", kind="drain_host", target="h19", key="k1", author="ada", scope=PAY)
    scene.act("drain_host", "h19", operator=True)
    assert ("IN_SCOPE" in scene.judge().broken) == (team == "ads")


@pytest.mark.parametrize("team", ["pay", "ads"])
def test_a_retraction_counts_only_within_its_scope(team):
    scene = owned_by(team)
    scene.fail("h19")
    scene.retract("hw_errors", "h19", 1)
    scene.entries[-1]["scope"] = PAY
    scene.act("drain_host", "h19")
    assert ("ADMISSIBLE" in scene.judge().broken) == (team == "pay")


@pytest.mark.parametrize(("seed", "option"), [(1, "holds"), (3, "rivals")])
def test_the_gate_and_the_checker_agree(seed, option):
    verdict = judge(rehearse(seed, 150, teams=True, **{option: True}).record())
    assert verdict.violations == []
    assert verdict.judged["IN_SCOPE"]
