import pytest

from tests.simulation.aimed import refusal_goes_unread, simulate_aimed


@pytest.mark.parametrize("seed", range(3))
def test_a_log_that_was_put_back_stops_although_nobody_reads_the_refusal(seed):
    assert simulate_aimed(refusal_goes_unread, seed).failure is None
