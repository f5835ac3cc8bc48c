"""0.7.0 noted neither where a generation began nor when its log was away."""

import pytest

from galewatch.gate import records
from galewatch_compat import steps
from galewatch_compat.from_0_9.restraints import upgrade_restraints
from tests.gate.actions.test_fences import claimed, refuse
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened
from tests.gate.upgrade.test_restraints_of_0_9_0 import with_one_stop


@pytest.fixture
def upgrade(rig, monkeypatch):
    def from_0_7_0(state):
        state["memory"]["controls"].pop("generation_at", None)
        state["memory"]["totals"].pop("away_from", None)
        with_one_stop(state)
        steps.STEPS[4](state)
        upgrade_restraints(state)

    monkeypatch.setattr(steps, "upgrade", from_0_7_0)
    return lambda: reopened(rig)


@pytest.mark.parametrize("was_recovered", [False, True])
def test_a_refused_fence_shows_that_snapshots_from_before_it_were_put_back(rig, upgrade, was_recovered):
    if was_recovered:
        rig.record(records.NewGeneration(int(rig.time), "it was recovered"))
        rig.record(records.Stop(False))
    upgrade()
    refuse(rig, act := claimed(rig))
    assert act.ends_generation == rig.gate.memory.controls.generation


def test_an_old_position_does_not_lift_the_stop_of_a_recovery_from_before_it(rig, upgrade):
    rig.record(records.NewGeneration(7, "it was recovered"))
    upgrade()
    rig.wait(1)
    prefix = rig.head
    rig.wait(0)
    rig.wait(3)
    refused = rig.record(records.Stop(False, prefix=prefix, saw="prefix"))
    assert refused.error == "stale"
    assert rig.record(records.Stop(False, prefix=refused.prefix, saw="prefix")).error is None
