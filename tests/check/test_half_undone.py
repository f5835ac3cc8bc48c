"""A drain whose undrain failed half-way may be repeated, by the agent only if it was the agent's."""

import pytest

from tests.check.scene import Scene


@pytest.mark.parametrize("first_is_a_persons", [False, True])
@pytest.mark.parametrize("second_is_a_persons", [False, True])
def test_the_agent_does_not_take_over_a_persons_drain(first_is_a_persons, second_is_a_persons):
    scene = Scene()
    scene.fail("h19")
    scene.act("drain_host", "h19", operator=first_is_a_persons)
    scene.wait(31)
    scene.hardware("h19", 0, 0, 0)
    scene.act("undrain_host", "h19", state="failed", operator=True)
    scene.wait(31)
    scene.fail("h19")
    scene.act("drain_host", "h19", operator=second_is_a_persons)
    found = {"already in force" in one.evidence for one in scene.judge().violations}
    assert found == ({True} if first_is_a_persons and not second_is_a_persons else set())
