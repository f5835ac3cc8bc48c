"""What a majority of wrong clocks still gets wrong."""

import pytest

from tests.gate.orders.test_holds import DRAIN, Held


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2035: an outage leaves the same log")
def test_2035_clocks_that_step_between_two_leaders_shorten_no_hold():
    rig = Held()
    rig.hold(expires_s=90)
    rig.time, rig.term = rig.time + 100, rig.term + 1
    rig.wait(1)
    assert rig.request(DRAIN, "h5").rule == "hold"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2035: a step leaves the same log")
def test_2035_a_suspension_of_all_machines_prolongs_no_hold():
    rig = Held()
    rig.hold(expires_s=90)
    rig.time += 100
    rig.wait(1)
    assert rig.request(DRAIN, "h5").outcome == "act"
