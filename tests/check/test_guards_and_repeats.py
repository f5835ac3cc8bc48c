"""The checker catches a gate that takes a guard for a recovery, or repeats an action past a timed budget."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.policy import REFERENCE, Budget, Threshold
from tests.check.scene import Scene, edited


def drained_twice(policy, values_between):
    scene = Scene(policy=policy)
    scene.fail("h19")
    scene.act("drain_host", "h19")
    scene.wait(31)
    scene.act("undrain_host", "h19", operator=True)
    scene.hardware("h19", *values_between)
    scene.wait(31)
    scene.fail("h19")
    scene.act("drain_host", "h19")
    return scene.judge().broken


@pytest.mark.parametrize(("value", "is_wrong"), [(2000, True), (0, False)])
def test_a_guard_ends_no_veto(value, is_wrong):
    (fault,) = REFERENCE.actions["drain_host"].when
    policy = edited("actions", "drain_host", when=[fault, replace(fault, condition="absurd", state="clear")])
    absurd = replace(
        policy.conditions[fault.condition], fires=Threshold(above=1000), clears=Threshold(below=1000)
    )
    policy = replace(policy, conditions=policy.conditions | {"absurd": absurd})
    assert ("ADMISSIBLE" in drained_twice(policy, [value] * 3)) == is_wrong


@pytest.mark.parametrize("places", [1, 2])
def test_a_repeat_takes_another_place(places):
    few = Budget("drain_host", "fleet", 0, at_least=places, within_s=3600)
    policy = replace(REFERENCE, rules=REFERENCE.rules | {"few": few})
    assert ("COMPATIBLE" in drained_twice(policy, [0] * 3)) == (places == 1)
