"""The checker counts an outage towards a timed hold, and not a step of the clocks."""

import pytest

from tests.check.scene import Scene
from tests.check.test_peoples_words import broken_by_a_drain, hold


@pytest.mark.parametrize(("term", "steady", "broken"), [(1, 0, {"HELD"}), (2, 0, set()), (1, 100, set())])
def test_only_real_time_ends_a_hold(term, steady, broken):
    scene = Scene()
    scene.order(hold("ada", expires_s=90))
    scene.append("tick", term=1, steady=0)
    scene.time += 100
    scene.append("tick", term=term, steady=steady)
    assert broken_by_a_drain(scene) == broken
