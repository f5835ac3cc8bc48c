"""Two scrapers with no replica label, and a counter with no start time."""

import pytest

from tests.known_bugs.test_what_fixes_left import still_open
from tests.runbooks.gateway import Gateway
from tests.runbooks.test_counter_resets import POLICY, send


@still_open("bug 2261: a crossing by half of the total or more looks exactly like a reset")
def test_2261_a_counters_first_burst_counts_once_though_its_samples_cross():
    gateway = Gateway(POLICY)
    for gap_s, value in [*[(0.5, 0), (14.5, 0)] * 5, (15, 100), (0.5, 0), (14.5, 100)]:
        send(gateway, "start_timestamp", gateway.time + gap_s, value)
    assert gateway.value() == pytest.approx(100 / 60, rel=0.25)
