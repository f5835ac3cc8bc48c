"""The checker catches a gate that gets a retry, or an order for an incident, wrong."""

import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Hold, Host, Incident, IncidentScope, SetMode
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Budget, Kind, Premise
from galewatch_lab.check.record import ActionRead, IncidentRead
from tests.check.rehearsed import rehearse
from tests.check.scene import Scene

FAULTY = [Premise("host_faulty", "firing")]
LADDER = replace(
    REFERENCE,
    actions={
        "restart": Kind("host", FAULTY, settles_s=0, stays_in_service=True),
        "reboot": Kind("host", FAULTY, settles_s=0, stays_in_service=True, after="restart"),
    },
    rules={},
)
RACK = [f"h{number}" for number in range(5)]


def fails(scene, kind):
    scene.fail("h7")
    scene.act(kind, "h7", state="failed")
    scene.change(ActionRead, view=replace(scene.last(ActionRead).view, outcome="did_not_help"))
    scene.fail("h7")


@pytest.mark.parametrize(
    ("retry", "allowed"),
    [(None, "reboot"), ("timely", "restart"), ("before it failed", "reboot"), ("out of scope", "reboot")],
)
@pytest.mark.parametrize("kind", ["restart", "reboot"])
def test_a_retry_admits_its_step_in_place_of_the_next(retry, allowed, kind):
    fails(scene := Scene(policy=LADDER), "restart")
    if retry:
        prefix = 1 if retry == "before it failed" else scene.head
        scope = [["team=pay"]] if retry == "out of scope" else None
        scene.append("retry", kind="restart", target="h7", prefix=prefix, scope=scope)
    scene.act(kind, "h7")
    assert ("IN_TURN" in scene.judge().broken) == (kind != allowed)


@pytest.mark.parametrize("then", ["restart", "reboot"])
def test_a_retry_is_for_the_last_step_and_for_once(then):
    fails(scene := Scene(policy=LADDER), "restart")
    if then == "reboot":
        fails(scene, "reboot")
    scene.append("retry", kind="restart", target="h7", prefix=scene.head)
    if then == "restart":
        fails(scene, "restart")
    scene.act("restart", "h7")
    assert "IN_TURN" in scene.judge().broken


@pytest.mark.parametrize(("state", "is_retried"), [("failed", False), ("failed", True), ("done", True)])
def test_only_a_drain_that_was_left_half_done_is_retried(state, is_retried):
    scene = Scene()
    scene.fail("h7")
    scene.act("drain_host", "h7", state=state)
    scene.wait(31)
    scene.fail("h7")
    if is_retried:
        scene.append("retry", kind="drain_host", target="h7", prefix=scene.head)
    scene.act("drain_host", "h7")
    assert ("ADMISSIBLE" not in scene.judge().broken) == (is_retried and state == "failed")


def test_a_retried_step_is_required():
    fails(scene := Scene(policy=LADDER), "restart")
    fails(scene, "reboot")
    scene.append("retry", kind="reboot", target="h7", prefix=scene.head)
    scene.wait(20)
    assert "NEED_MET" in scene.judge().broken


def read(scene, members, state="open"):
    scene.tick()
    view = Incident(1, state, IncidentScope("r0"), scene.head, members)
    scene.seen.append(IncidentRead("n1", scene.time, scene.time, 200, view))


def an_incident(mode="live"):
    """Five hosts of r0 fail, and a sixth, h5, is well."""
    scene = Scene(policy=replace(REFERENCE, rules={"all": Budget("drain_host", "fleet", 1)}))
    scene.patch(hosts=[Host("h5", "r0")])
    scene.order(SetMode("drain_host", mode))
    scene.fail(*RACK)
    read(scene, RACK)
    return scene


@pytest.mark.parametrize(("host", "is_held"), [("h0", True), ("h5", True), ("h7", False)])
def test_a_hold_covers_later_members_and_outlasts_the_close(host, is_held):
    scene = an_incident()
    scene.order(Hold("host", "", True, incident=1))
    read(scene, RACK)
    scene.fail("h5", "h7")
    read(scene, [*RACK, "h5"])
    read(scene, [*RACK, "h5"], "closed")
    scene.act("drain_host", host)
    assert scene.judge().broken.keys() == ({"HELD"} if is_held else set())


@pytest.mark.parametrize(
    ("host", "at_most", "is_covered"),
    [("h1", 1, True), ("h0", 1, False), ("h0", None, True), ("h7", None, False), ("h2", None, False)],
)
def test_an_approval_covers_the_oldest_actions_of_members_that_waited_at_its_prefix(
    host, at_most, is_covered
):
    scene = an_incident("approve")
    scene.fail("h7")
    drains = {each: scene.decide("drain_host", each) for each in ("h7", "h1", "h0")}
    order = {"incident": 1, "verb": "approve", "kind": "drain_host", "at_most": at_most, "key": "k"}
    prefix, drains["h2"] = scene.head, scene.decide("drain_host", "h2")
    scene.append("incident_order", prefix=prefix, **order)
    scene.append("incident_order", prefix=scene.head, **order)
    scene.finish(drains[host])
    assert ("APPROVED" not in scene.judge().broken) == is_covered


@pytest.mark.parametrize(("failing", "joining"), [("h5", "h5"), ("h5", None), ("h7", "h7"), ("h7", "h5")])
def test_the_members_are_the_failing_hosts_of_the_rack(failing, joining):
    scene = an_incident()
    scene.fail(failing)
    read(scene, RACK + [joining] * bool(joining))
    assert ("MEMBERS" not in scene.judge().broken) == (failing == joining == "h5")


def test_an_order_is_not_judged_if_a_member_joined_at_an_unknown_round():
    scene = an_incident()
    scene.order(Hold("host", "", True, incident=1))
    scene.fail("h5")
    read(scene, [*RACK, "h5"])
    with pytest.raises(InvalidInput, match="round in which each of its members joined"):
        scene.judge()


@pytest.mark.parametrize(("seed", "option"), [(1, "ladders"), (5, "teams")])
def test_the_gate_and_the_checker_agree(seed, option):
    verdict = judge(rehearse(seed, 120, retries=True, incidents=True, **{option: True}).record())
    assert verdict.violations == []
    assert verdict.judged["MEMBERS"]
