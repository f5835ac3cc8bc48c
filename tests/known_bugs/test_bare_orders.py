import pytest

from galewatch.gate import records
from tests.gate.rig import Rig


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="138: a bare resume lifts the first stop")
def test_138_a_resume_that_may_be_older_than_the_stop_does_not_lift_it():
    rig = Rig()
    rig.record(records.Stop(True, author="ada"))
    rig.record(records.Stop(False, author="script", prefix=rig.head, saw="nothing"))
    assert rig.gate.memory.controls.stop
