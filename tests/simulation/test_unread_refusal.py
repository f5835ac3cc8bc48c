from tests.simulation.plant import SOURCE, first_failure


def test_a_log_that_was_put_back_stops_although_nobody_reads_the_refusal():
    assert first_failure(SOURCE, "refusal_goes_unread", 0, 1) is None
