"""The Kubernetes actuator is tested against a real API server, with kubectl playing the people."""

import pytest

from tests.actuators.kubernetes.scene import fences
from tests.kubernetes import control_plane


@pytest.fixture(scope="module")
def plane(tmp_path_factory):
    with control_plane(tmp_path_factory.mktemp("kubernetes")) as plane:
        plane.create_node("elsewhere")
        yield plane


@pytest.fixture
def name(plane):
    """The name of a node and a namespace that only this test uses."""
    name = f"test-{next(fences)}"
    plane.create_node(name)
    plane.kubectl("create", "namespace", name)
    return name
