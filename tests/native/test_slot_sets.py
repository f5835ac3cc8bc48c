"""`SlotSets` agrees with a dictionary, and keeps nothing of a set that has emptied."""

from random import Random

import pytest

from benchmarks.beliefs.census import census
from galewatch.native.slot_sets import SlotSets

SLOTS = 12


@pytest.mark.parametrize("seed", range(20))
def test_the_sets_agree_with_a_dictionary_while_names_come_and_go(seed):
    rng, sets, expected = Random(seed), SlotSets(), dict.fromkeys(range(SLOTS), "")
    sets.add_slots(SLOTS)
    names = [f"rack-{number}" for number in range(8)]
    for _ in range(300):
        slot, name = rng.randrange(SLOTS), rng.choice(["", *names])
        sets.put(slot, name)
        expected[slot] = name
        assert {slot: sets.set_of(slot) for slot in expected} == expected
        for name in names:
            members = [slot for slot in expected if expected[slot] == name]
            assert (sorted(sets.members_of(name)), sets.size_of(name)) == (members, len(members))


def test_sets_that_have_emptied_take_no_memory():
    sets, sizes = SlotSets(), []
    sets.add_slots(1)
    for number in range(1000, 2000):
        sets.put(0, f"rack-{number}")
        if number in (1100, 1900):
            sizes.append(census(sets).total())
    assert sizes[1] < sizes[0] + 100
