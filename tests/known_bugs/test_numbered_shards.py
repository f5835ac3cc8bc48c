"""Shards that replicate nothing can have the very manifests of daemons that stand in for one another."""

from tests.discovery.test_pools import NAMED, NUMBERED, are_a_pool, claiming
from tests.known_bugs.staging import with_control


@with_control("names", NAMED, NUMBERED, "2323: numbered copies under one budget are a pool")
def test_2323_shards_with_their_own_data_are_no_pool(names):
    assert not are_a_pool(names, lambda number, _: claiming(names[number]))
