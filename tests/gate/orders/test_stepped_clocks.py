"""A timed hold lasts its real time, however the members' wall clocks step forwards."""

from random import Random

import pytest

from galewatch.gate.gate import Gate
from tests.gate.orders.test_holds import DRAIN, Held


@pytest.mark.parametrize("seed", range(12))
def test_clocks_that_step_forwards_neither_shorten_nor_lengthen_a_hold(seed):
    rig, random = Held(), Random(seed)
    rig.wait(60)
    rig.time += random.choice([0, 500])
    rig.hold(expires_s=90)
    for _ in range(8):
        rig.time += random.choice([0, 3, 100, 86_400])
        rig.term += random.choice([0, 1])  # Bug 2035 was a step between two leaders.
        if random.random() < 0.5:
            rig.heal("h6")
        if random.random() < 0.3:
            rig.gate = Gate(rig.gate.checkpoint())
        rig.wait(10)
    assert rig.request(DRAIN, "h5").rule == "hold"
    rig.wait(11)
    assert rig.request(DRAIN, "h5").outcome == "act"
