import pytest

from tests.simulation.plant import KNOWN_TO_FAIL, SOURCE, first_failure


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1113: only the caller hears of a low fence")
def test_1113_a_log_that_was_put_back_stops_although_its_caller_dies_before_the_refusal():
    assert first_failure(SOURCE, *KNOWN_TO_FAIL, 1) is None
