"""The checker requires an action on a counter, however its samples are batched."""

import pytest
from msgspec.structs import replace

from galewatch.lab.check.policy import REFERENCE
from tests.check.scene import Scene


@pytest.mark.parametrize("ages", [[4, 3, 2, 1, 0], [4, 3.9, 0.2, 0.1, 0]])
def test_a_counter_that_comes_in_batches_needs_its_action(ages):
    """It rises at twice its threshold for two minutes, and nothing is decided."""
    counter = replace(REFERENCE.signals["hw_errors"], rate_s=10)
    scene = Scene(policy=replace(REFERENCE, signals=REFERENCE.signals | {"hw_errors": counter}))
    start = scene.time
    for _ in range(24):
        scene.wait(5)
        dates = [scene.time - age for age in ages]
        scene.send(
            *({"ts": ts, "host": "h7", "signal": "hw_errors", "value": 20 * (ts - start)} for ts in dates)
        )
    assert "NEED_MET" in scene.judge().broken
