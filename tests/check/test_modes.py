"""Modes by selector, and ladders with a step in shadow. Each wrong record is next to a right one."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Approve, Host, SetMode
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Kind, Premise
from tests.check.rehearsed import rehearse
from tests.check.scene import Scene

R0 = ("rack=r0",)
STATES = pytest.mark.parametrize("state", ["done", "shadow"])


def mode(mode, select=None, kind="drain_host"):
    return SetMode(kind, mode, select=select)


def assert_only_wrong_states_are_found(scene, state, right):
    assert set(scene.judge().broken) - {"STATE_IS_TRUE"} == (set() if state == right else {"SHADOW"})


@STATES
@pytest.mark.parametrize(
    ("orders", "right"),
    [
        ([mode("shadow"), mode("live", R0)], "done"),
        ([mode("shadow"), mode("live", ("rack=r1",))], "shadow"),
        ([mode("live", R0), mode("shadow")], "shadow"),
        ([mode("live", R0), mode("shadow", ("id=h0",))], "shadow"),
        ([mode("live", R0), mode("shadow", ("id=h0",)), mode("live", R0)], "done"),
    ],
)
def test_the_newest_order_that_covers_a_target_holds(orders, right, state):
    scene = Scene()
    for order in orders:
        scene.order(order)
    scene.fail("h0")
    scene.act("drain_host", "h0", state=state)
    assert_only_wrong_states_are_found(scene, state, right)


@STATES
def test_a_target_has_the_mode_of_its_present_labels(state):
    scene = Scene()
    scene.order(mode("shadow", R0))
    scene.patch(hosts=[Host("h7", "r0")])
    scene.fail("h7")
    scene.act("drain_host", "h7", state=state)
    assert_only_wrong_states_are_found(scene, state, "shadow")


@pytest.mark.parametrize(("undos_own", "needs_approval"), [(None, True), ("live", False)])
def test_an_undo_takes_its_actions_mode_unless_it_has_its_own(undos_own, needs_approval):
    scene = Scene()
    if undos_own:
        scene.order(mode(undos_own, kind="undrain_host"))
    scene.order(mode("approve", R0))
    scene.fail("h0")
    drain = scene.decide("drain_host", "h0")
    scene.order(Approve(drain.action.id, True))
    scene.finish(drain)
    scene.wait(29)
    scene.hardware("h0", 0, 0, 0)
    scene.wait(2)
    scene.act("undrain_host", "h0")
    assert set(scene.judge().broken) == ({"APPROVED"} if needs_approval else set())


@STATES
@pytest.mark.parametrize(("by_operator", "right"), [(False, "shadow"), (True, "done")])
def test_a_step_after_a_shadow_is_a_shadow_unless_a_person_takes_it(by_operator, right, state):
    when = [Premise("host_faulty", "firing")]
    actions = {"reset": Kind("host", when, settles_s=5), "reboot": Kind("host", when, after="reset")}
    scene = Scene(policy=replace(REFERENCE, actions=actions, rules={}))
    scene.order(mode("shadow", R0, "reset"))
    scene.fail("h0")
    scene.act("reset", "h0", state="shadow")
    scene.wait(6)
    scene.fail("h0")
    scene.act("reboot", "h0", state=state, operator=by_operator)
    assert ("SHADOW" in scene.judge().broken) == (state != right)


def test_the_real_gate_follows_modes_by_selector():
    verdict = judge(rehearse(0, 150, modes=True, ladders=True).record())
    assert verdict.violations == []
    assert verdict.action_states["shadow"] and verdict.action_states["done"]
