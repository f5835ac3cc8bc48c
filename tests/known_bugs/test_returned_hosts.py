"""What a host's return to the inventory still gets wrong."""

import pytest

from tests.gate.orders.test_each_persons_word import Mounts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2240: the series that fired is forgotten")
def test_2240_a_veto_waits_for_the_series_that_fired_to_report_again():
    rig = Mounts()
    rig.veto("ada", "a")
    rig.leave_and_return()
    rig.fill(b=0)
    rig.wait(11)
    assert rig.standing() == {("ada", "a")}
