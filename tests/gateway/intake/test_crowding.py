"""Producers whose bodies crawl in together are each sent on to another machine, and only seldom."""

import pytest

from galewatch.errors import Unavailable
from galewatch.gateway.intake.crowding import Crowding


def refusals(arrival_s, seconds=100):
    """Each sends a batch a second, and comes back here whatever it is told."""
    crowding, found = Crowding(), []
    for second in range(seconds):
        for producer, its_s in arrival_s.items():
            try:
                crowding.admit(producer, second)
                crowding.arrived(producer, second, second + its_s(second))
            except Unavailable:
                found.append((producer, second))
    return found


def slow(second):
    return 0.6


def test_slow_producers_are_refused_soon_and_then_once_a_minute():
    found = refusals({"a": slow, "b": slow, "quick": lambda _: 0.01, None: slow})
    assert found == [("a", 3), ("b", 3), ("a", 63), ("b", 63)]


@pytest.mark.parametrize(
    "arrival_s",
    [
        {"a": slow, "b": lambda _: 0.01, None: slow},
        dict.fromkeys("ab", lambda second: 0.6 * (second % 3 > 0)),
    ],
    ids=["one sender's own link", "now and then"],
)
def test_what_does_not_point_to_this_machine_refuses_nobody(arrival_s):
    assert not refusals(arrival_s)
