"""A slow leader that still keeps the lead."""

import pytest

from galewatch.log.entries import Batch
from tests.log.test_overload import MBIT, with_links


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 417: a leader that commits 1 MiB/s is never sluggish"
)
def test_417_a_leader_whose_link_of_50_mbit_is_full_gives_way():
    stage = with_links(1000)
    narrow, in_flight = stage.leader, []
    stage.bytes_per_s[narrow] = 50 * MBIT
    for _ in range(400):
        in_flight = [request for request in in_flight if request not in stage.answers]
        if stage.leader and len(in_flight) < 20:
            in_flight.append(stage.submit(bytes(60_000), [Batch(1)]))
        stage.run(0.025)
    assert stage.leader != narrow
