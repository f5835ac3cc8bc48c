"""What the Kubernetes actuator is known to get wrong."""

import pytest

from tests.actuators.kubernetes.scene import action, drained, execute
from tests.kubernetes import control_plane


@pytest.fixture
def plane(tmp_path):
    with control_plane(tmp_path, with_controllers=False) as plane:
        plane.create_node("node-1")
        drained(plane, "node-1")
        yield plane


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 234: kubectl sends nothing for a node that is cordoned already, so the undrain lifts it",
)
def test_234_a_cordon_that_a_person_adds_to_a_drained_node_stays(plane):
    plane.kubectl("cordon", "node-1")
    execute(plane, action("undrain_host", "node-1"))
    assert plane.is_cordoned("node-1"), "the undrain lifted the person's cordon"
