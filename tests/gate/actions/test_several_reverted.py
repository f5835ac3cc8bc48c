"""Someone undoes two actions on one target. Each is watched until its own symptom has gone."""

import msgspec
import pytest

from galewatch.gate import records
from galewatch.gate.decider.target_state import TargetState, Undone
from galewatch.gate.gate import Gate
from galewatch_compat.steps import STEPS
from tests.gate.actions.test_several_drains import drain, ecc, two_drains


def reopened(second_is_a_persons=False):
    drain(rig := two_drains())
    ecc(rig, 9, 9, 9)
    if second_is_a_persons:
        rig.request("drain_ecc", "h5")
        rig.finish()
    else:
        rig.do("drain_ecc", "h5")
    for act in list(rig.acts.values()):
        rig.record(records.Reverted(act.id, act.kind, "h5", "someone reopened the node"))
    return rig


def test_each_pages_while_its_own_symptom_lasts():
    rig = reopened()
    rig.gate = Gate(rig.gate.checkpoint())
    rig.wait(61)
    assert sorted(rig.pages) == ["reverted drain_ecc h5", "reverted drain_host h5"]
    ecc(rig, 0, 0, 0)
    rig.wait(1)
    assert list(rig.pages) == ["reverted drain_host h5"]
    rig.heal("h5")
    rig.wait(1)
    assert not rig.pages


def test_the_end_of_a_persons_action_hides_none_of_the_agents():
    rig = reopened(second_is_a_persons=True)
    rig.wait(61)
    assert list(rig.pages) == ["reverted drain_host h5"]


@pytest.mark.parametrize("undone", [(), (Undone("drain_host", 1.0, "someone reopened the node"),)])
def test_the_one_that_0_8_0_remembered_is_kept(undone):
    target = {"undone": msgspec.to_builtins(undone[0])} if undone else {}
    STEPS[5]({"memory": {"controls": {}, "clock": {"time": 2.0}}, "arbiter": {"targets": {"h5": target}}})
    assert msgspec.convert(target, TargetState).undone == undone
