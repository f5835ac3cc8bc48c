"""A series' 32-bit number is refused after a restore, although it has only seven bits to show that."""

import random
import struct

import pytest

from galewatch.errors import InvalidInput
from galewatch.gateway.columns import Columns, numbers_of
from galewatch.log.generation import FOREBEARS_KEPT, successor
from galewatch.log.ledger import Members
from tests.gate.rig import Rig


def test_a_number_passes_in_none_of_the_next_generations():
    index, rng, members, now, given = Rig().index(), random.Random(0), Members([]), 1_800_000_000, []
    for _ in range(300):
        given += numbers_of([("hw_errors", None, "h1", None)], index, 32, members.generation).tolist()
        now += rng.choice([0, 1, rng.randrange(10**6)])
        members = successor(members, (), now)
        for number in given[-FOREBEARS_KEPT:]:
            with pytest.raises(InvalidInput):
                Columns(struct.pack("<ddI", 1, 0, number), 32).rows(index, members.generation)
