"""A series' 32-bit number is refused after a restore, although it has only seven bits to show that."""

import contextlib
import copy
import itertools
import random
import struct

import pytest

from galewatch.errors import InvalidInput
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gateway.intake.columns import Columns, numbers_of
from galewatch.log.ledger.generation import FOREBEARS_KEPT, successor, tag
from galewatch.log.ledger.ledger import Members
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


@pytest.mark.parametrize("seed", range(8))
def test_a_number_never_means_another_series_among_restores_that_share_a_tag(seed):
    rng, first, meanings = random.Random(seed), Rig(), {}
    alike = (second for second in itertools.count(1_800_000_000) if tag(second) == 1)
    backups, hosts, restores = [], ["h1"], []

    def restored(rig):
        twin = copy.copy(rig)
        twin.gate, twin.entries = Gate(rig.gate.checkpoint()), rig.entries.copy()
        return twin

    def grow(rig):
        hosts.append(f"new{len(hosts)}")
        rig.patch(hosts=[{"id": hosts[-1], "rack": "r0"}])

    for _ in range(3):
        grow(first)
        backups.append(restored(first))
    for generation in itertools.islice(alike, 6):
        rig = restored(rng.choice(backups))
        rig.record(records.NewGeneration(generation, "it was recovered"))
        grow(rig)
        backups.append(rig)
        restores.append((rig.index(), generation, rig.gate.memory.controls.inherited_series))
    for (index, generation, inherited), host in itertools.product(restores, hosts):
        key = "hw_errors", None, host, None
        (wide,) = numbers_of([key], index, 64, generation, (), inherited).tolist()
        meanings[wide & (2**32 - 1)] = None  # As 0.6.0 would have given it.
    for index, generation, inherited in restores:
        assert numbers_of([("hw_errors", None, "h1", None)], index, 32, generation, (), inherited).all()
        for number in meanings:
            with contextlib.suppress(InvalidInput):
                rows = Columns(struct.pack("<ddI", 1, 0, number), 32).rows(index, generation, inherited)
                (key,) = index.catalog.keys_of(rows.series)
                assert meanings[number] in (None, key)
                meanings[number] = key
    assert {"h1", "new1"} <= {key[2] for key in meanings.values() if key}


def test_a_series_that_is_new_since_a_restore_needs_64_bits():
    rig, generation, key = Rig(), 1_800_000_000, ("hw_errors", None, "new", None)
    rig.record(records.NewGeneration(generation, "it was recovered"))
    rig.patch(hosts=[{"id": "new", "rack": "r0"}])
    index, inherited = rig.index(), rig.gate.memory.controls.inherited_series
    with pytest.raises(InvalidInput, match="needs 64 bits"):
        numbers_of([key], index, 32, generation, (), inherited)
    (number,) = numbers_of([key], index, 64, generation, (), inherited).tolist()
    rows = Columns(struct.pack("<ddQ", 1, 0, number), 64).rows(index, generation, inherited)
    assert index.catalog.keys_of(rows.series) == [key]
