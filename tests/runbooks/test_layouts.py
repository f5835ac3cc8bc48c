"""Meters, overrides, silences and brakes come to the same in any layout of shards."""

import random

import pytest

from galewatch.gate.gate import Gate
from galewatch.log.ledger.rounds import ends_round
from galewatch_lab.simulation.restores import DressedLife
from tests.gate.layouts.test_layouts import sections_of


@pytest.mark.parametrize("seed", range(12))
def test_a_random_policy_gives_the_same_marks_and_seals_in_shards(seed):
    life = DressedLife(rng := random.Random(seed))
    life.live()
    ends = [done for done, entry in enumerate(life.entries, 1) if ends_round(entry)]
    whole, sliced, start = Gate(life.founded), Gate(life.founded, shards=3), 0
    for stop in sorted(rng.sample(ends, 20)):
        for gate in whole, sliced:
            gate.apply(life.entries[start:stop])
        assert (sliced.digest, sections_of(sliced)) == (whole.digest, sections_of(whole))
        sliced, start = Gate(sliced.checkpoint(), shards=rng.choice([2, 5])), stop
