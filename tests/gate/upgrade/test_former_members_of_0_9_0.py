"""Up to 0.9.0, a recovery did not record whether it was a drill or a take-over."""

import msgspec
import pytest

from galewatch.gate import records
from galewatch_compat import steps
from galewatch_compat.from_0_9.former_members import set_former_actuators_aside
from tests.executor.test_drills import OLD
from tests.gate.rig import ACTUATOR, Rig
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened


@pytest.mark.parametrize(
    ("theirs", "mode", "by_person", "is_stopped", "outcome"),
    [
        (ACTUATOR, "live", False, False, "stops them"),
        (ACTUATOR, "approve", True, False, "stops them"),
        (ACTUATOR, "live", False, True, "pages"),
        (ACTUATOR, "approve", False, False, "pages"),
        (ACTUATOR, "shadow", False, False, "pages"),
        ("http://another.test/fleet", "live", False, False, "nothing"),
    ],
)
def test_only_a_cluster_that_acts_on_their_fleet_goes_on_stopping_them(
    monkeypatch, theirs, mode, by_person, is_stopped, outcome
):
    def upgrade(state):
        state["memory"]["controls"] |= {
            "former_members": msgspec.to_builtins(OLD),
            "former_actuators": [theirs],
            "taken_over": [theirs] * by_person,
        }
        steps.drop_working_state(state)
        set_former_actuators_aside(state)

    monkeypatch.setattr(steps, "upgrade", upgrade)
    rig = Rig()
    if mode != "live":  # The first policy's kinds are live with no order.
        for kind in rig.gate.decider.summary.policy.actions:
            rig.record(records.SetMode(kind, mode))
    if is_stopped:
        rig.record(records.Stop(True))
    reopened(rig)
    rig.wait(2)
    assert rig.gate.memory.controls.former_members == tuple(OLD) * (outcome == "stops them")
    assert list(rig.pages) == ["former_members"] * (outcome == "pages")
