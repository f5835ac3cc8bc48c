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
