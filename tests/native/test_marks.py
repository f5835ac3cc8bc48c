"""The changes between two sets of marks lead from the one to the other, and the counts follow."""

import random

import numpy as np
import pytest

from galewatch.native import marks


@pytest.mark.parametrize("seed", range(10))
def test_merging_the_changes_gives_the_new_set_and_counts_the_marks_within_range(seed):
    rng, counts, old, held = random.Random(seed), np.ones(30, np.uint8), set(), b""
    for _ in range(100):
        new = set(rng.sample(range(40), rng.choice([0, 1, 5, 20, 40])))
        changes = marks.changes_between(held, packed := marks.set_of(np.array(list(new), np.int64)))
        assert len(changes) == 4 * len(old ^ new)
        old, held = new, marks.merged(held, changes, counts)
        assert held == packed
        assert counts.tolist() == [1 + (mark in new) for mark in range(30)]
