"""The checker counts towards a timed hold only the time that the cluster saw pass."""

import pytest

from tests.check.scene import Scene
from tests.check.test_peoples_words import broken_by_a_drain, hold


@pytest.mark.parametrize(("term", "steady", "broken"), [(1, 0, {"HELD"}), (2, 0, {"HELD"}), (1, 100, set())])
def test_only_real_time_ends_a_hold(term, steady, broken):
    scene = Scene()
    scene.order(hold("ada", expires_s=90))
    scene.append("tick", term=1, steady=0)
    scene.time += 100
    scene.append("tick", term=term, steady=steady)
    assert broken_by_a_drain(scene) == broken
