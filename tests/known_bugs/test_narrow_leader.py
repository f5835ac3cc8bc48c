"""A slow leader that still keeps the lead."""

import random

import pytest

from tests.log.test_overload import MBIT
from tests.log.test_slow_leaders import Senders, linked


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 417: time in which a leader is prompt counts three times"
)
def test_417_a_leader_whose_link_is_full_half_of_the_time_gives_way():
    rng, stage = random.Random(0), linked(10_000)
    narrow = stage.leader
    stage.bytes_per_s[narrow] = 6 * MBIT
    for _ in range(5):
        Senders(rng, 6, 1.5).run(stage, 2)
        Senders(rng, 6, 0.05).run(stage, 3)
    assert stage.leader != narrow
