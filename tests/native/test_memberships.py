"""The linked lists of each owner's items say the same as a scan of the owners."""

import random

import numpy as np
import pytest

from galewatch.native.memberships import Memberships


@pytest.mark.parametrize("seed", range(10))
def test_each_owner_has_the_items_that_were_last_given_to_it(seed):
    rng, owner_count = random.Random(seed), 5
    owners = [rng.randrange(-1, owner_count) for _ in range(rng.randrange(1, 30))]
    table = Memberships(np.array(owners, np.int32), owner_count)
    for _ in range(200):
        if rng.random() < 0.05:
            owners, owner_count = owners + [-1] * rng.randrange(4), owner_count + rng.randrange(2)
            table.fit(len(owners), owner_count)
        items = rng.sample(range(len(owners)), rng.randrange(min(len(owners), 6) + 1))
        former, new = [owners[item] for item in items], [rng.randrange(-1, owner_count) for _ in items]
        assert table.move(np.array(items, np.int64), np.array(new, np.int64)) == former + new
        for item, owner in zip(items, new, strict=True):
            owners[item] = owner
        assert table.owners.tolist() == owners
        for owner in range(owner_count):
            assert table.of(owner) == [item for item in range(len(owners)) if owners[item] == owner]
        assert table.of(-1) == []


@pytest.mark.parametrize(("item", "owner"), [(-1, 0), (2, 0), (1, 2), (1, -2)])
def test_a_move_beyond_the_table_changes_nothing(item, owner):
    table = Memberships(np.array([0, 1], np.int32), 2)
    with pytest.raises(IndexError):
        table.move(np.array([0, item]), np.array([1, owner]))
    assert (table.of(0), table.of(1)) == ([0], [1])


def test_a_first_owner_beyond_the_table_is_refused():
    with pytest.raises(IndexError):
        Memberships(np.array([0, 2], np.int32), 2)
