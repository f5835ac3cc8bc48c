import pytest

from tests.simulation.aimed import (
    refusal_goes_unread,
    refused_caller_is_frozen,
    refused_caller_is_killed,
    simulate_aimed,
)


@pytest.mark.parametrize("seed", range(3))
def test_a_log_that_was_put_back_stops_although_nobody_reads_the_refusal(seed):
    assert simulate_aimed(refusal_goes_unread, seed).failure is None


@pytest.mark.parametrize("storm", [refused_caller_is_frozen, refused_caller_is_killed])
def test_a_log_that_was_put_back_stops_although_the_refused_executor_is_harmed(storm):
    assert simulate_aimed(storm, 0).failure is None
