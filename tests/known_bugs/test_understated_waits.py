"""The checker's time to decision leaves out part of what a user waits."""

import pytest

from galewatch_lab.check.record import Batch
from tests.check.scene import Scene
from tests.known_bugs.staging import given, with_control


@with_control("pause_s", 10, 40, "3206: a need is dated from the sample that ends its wait")
def test_3206_the_time_to_decision_includes_a_senders_backlog(pause_s):
    """A sender has a bad sample due every 3 s. After a pause it sends one a second, and so catches up."""
    scene = Scene()
    due = [scene.time + 3 * number for number in range(pause_s // 2)]
    scene.wait(pause_s)
    for time in due:
        scene.hardware("h7", 20, age=scene.time - time)
        scene.change(Batch, scheduled=time)
        scene.tick(0.99)
    decision = scene.act("drain_host", "h7")
    verdict = scene.judge()
    given(not verdict.violations and len(verdict.needs) == 1)
    assert verdict.needs[0].time_to_decision == pytest.approx(decision.time - due[2], abs=0.1)
