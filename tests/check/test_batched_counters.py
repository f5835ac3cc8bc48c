"""The checker requires an action on a counter however it is batched, and forbids one on a crossing."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.policy import REFERENCE
from galewatch_lab.check.record import Telemetry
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


@pytest.mark.parametrize(("interval_s", "gap_s", "is_reset"), [(4, 1, False), (4, 4, True), (None, 1, True)])
def test_a_scraped_counter_that_falls_within_an_interval_has_not_been_reset(interval_s, gap_s, is_reset):
    """It stands still but for that fall. Taken for a reset, the fall makes its rate high for a minute."""
    counter = replace(REFERENCE.signals["hw_errors"], rate_s=60)
    signals = REFERENCE.signals | {"hw_errors": counter}
    scene = Scene(
        policy=replace(REFERENCE, signals=signals, scrape_interval_s=interval_s, unknown_after_s=20)
    )
    for value, wait_s in [(9000, 4)] * 20 + [(8999, gap_s)] + [(9000, 4)] * 7:
        scene.wait(wait_s)
        scene.send({"host": "h7", "signal": "hw_errors", "value": value, "labels": {"job": "node"}})
        scene.seen.append(Telemetry("remote_write", scene.head, 1))
    scene.act("drain_host", "h7")
    assert ("ADMISSIBLE" not in scene.judge().broken) == is_reset
