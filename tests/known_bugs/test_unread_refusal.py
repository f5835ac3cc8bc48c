import pytest

from tests.gate.actions.test_fences import claimed, rig, snapshot  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1113: only the caller hears of a low fence")
def test_1113_a_log_that_was_put_back_stops_although_its_caller_dies_before_the_refusal(rig):  # noqa: F811
    put_back = snapshot(rig)
    claimed(rig)
    put_back()
    act = claimed(rig)  # The target answers 409, and nobody reads that.
    rig.claim(act, "other", to_settle=True)
    rig.result(act, "failed")
    assert act.ends_generation is not None
