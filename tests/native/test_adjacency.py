"""An adjacency against plain sets, through many packings."""

import random

import numpy as np

from galewatch.native.adjacency import Adjacency


def test_items_stay_right_and_an_array_that_was_returned_never_changes():
    rng, model, returned = random.Random(0), [set(range(key, 300, 3)) for key in range(3)], []
    table = Adjacency(np.arange(300), np.arange(300) % 3, 3)
    for turn in range(2000):
        if turn % 200 == 0:
            model.append(set())
            table.lengthen(len(model))
        key, items = rng.randrange(len(model)), rng.sample(range(300), 3)
        table.toggle([(key, item) for item in items])
        model[key] ^= set(items)
        key = rng.randrange(len(model))
        returned.append((table.of(key), sorted(model[key])))
    assert all(array.tolist() == items for array, items in returned)
