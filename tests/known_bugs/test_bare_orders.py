import pytest

from galewatch.gate import records
from tests.gate.rig import Rig


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="138: a bare release lifts its sender's hold")
def test_138_a_release_that_may_be_older_than_the_same_tokens_first_hold_does_not_lift_it():
    rig = Rig()
    rig.record(records.Hold("host", "h5", True, author="ada"))
    rig.record(records.Hold("host", "h5", False, author="ada", prefix=rig.head, saw="nothing"))
    assert rig.gate.memory.controls.holds
