"""What the fixes of scales, recoveries and rates broke or left."""

from galewatch.actuators.base import Outcome
from galewatch.executor.former_members import _rivals_in
from galewatch.gate import api, records
from tests.actuators.kubernetes.test_own_objects import replicas
from tests.actuators.kubernetes.test_undoing_scales import Scaled
from tests.executor.test_former_members import OLD
from tests.gate.rig import Rig
from tests.known_bugs.staging import given, with_control
from tests.runbooks.site import Site
from tests.runbooks.test_rollbacks import POLICY, rollbacks

OPPOSITE = with_control("by", -1, 2, "2390: steps are taken to lie in one direction")


def after_two_undos(by, order):
    server = Scaled()
    for step in [server.up("shed", -2), server.up("other", by)][::order]:
        given(server.undo(step) is Outcome.DONE)
    return replicas(server)


@OPPOSITE
def test_2390_two_scales_are_undone_the_earlier_first(by):
    assert after_two_undos(by, 1) == 4


@OPPOSITE
def test_2390_two_scales_are_undone_the_later_first(by):
    assert after_two_undos(by, -1) == 4


@with_control("mode", "shadow", "approve", "2392: a kind that only could be approved makes it a rival")
def test_2392_a_drill_that_has_called_no_actuator_leaves_its_original_alone(mode):
    (rig := Rig()).record(records.NewGeneration(7, "it was recovered", former_members=list(OLD)))
    for kind in (policy := rig.gate.arbiter.outline.policy).actions:
        rig.record(records.SetMode(kind, mode))
    rig.record(records.Stop(False))
    assert not _rivals_in(api.Settings(0, rig.gate.memory.controls, [], 0, policy, ""))


@with_control("earlier_errors", 0, 1000, "2393: a rate that fired before the deploy waits a whole window")
def test_2393_a_hotfix_whose_own_errors_pass_the_threshold_is_rolled_back(earlier_errors):
    story = [("v1", 0, 100), ("v2", 0, 910), ("v2", earlier_errors, 20), ("v3", 1000, 30)]
    assert rollbacks(Site(POLICY % ("rate_s: 60", "")), story, is_counter=True) == [("v3", "v2")]
