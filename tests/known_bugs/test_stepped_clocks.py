"""What a majority of wrong clocks still gets wrong."""

import pytest

from tests.gate.orders.test_holds import DRAIN, Held


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2035: a hold expires by log time alone")
def test_2035_clocks_that_step_forwards_shorten_no_hold():
    rig = Held()
    rig.wait(60)
    rig.hold(expires_s=90)
    rig.time += 100
    rig.wait(1)
    assert rig.request(DRAIN, "h5").rule == "hold"
