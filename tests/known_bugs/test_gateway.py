"""Bugs of a request's way in that are still open."""

import struct

import pytest

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.evidence.frame import pack_frame
from galewatch.gateway.columns import Columns, numbers_of
from galewatch.log.entries import Batch, Kind, Stored
from galewatch.log.generation import successor
from galewatch.log.ledger import Members
from tests.gate.rig import Rig
from tests.log.stage import Stage


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 227: a forgotten producer starts again at 1"
)
def test_227_a_forgotten_producers_first_batch_is_not_stored_twice():
    stage = Stage.running(1, producers_max=2)
    first, *_, repeat = (stage.write(b"rows", [Batch(10, name, 1)]).verdicts[0] for name in "pqrp")
    assert repeat == first or not isinstance(repeat, Stored)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 227: a 32-bit number has 7 bits of generation"
)
def test_227_a_number_from_one_restore_passes_in_no_other_of_the_same_backup():
    index, backup, passed = Rig().index(), Members([]), []
    first = successor(backup, (), 1_800_000_000).generation
    (number,) = numbers_of([("hw_errors", None, "h1", None)], index, 32, first).tolist()
    for later in range(first + 1, first + 1000):
        try:
            Columns(struct.pack("<ddI", 1, 0, number), 32).rows(
                index, successor(backup, (), later).generation
            )
        except InvalidInput:
            continue
        passed.append(later)
    assert passed == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 227: nothing folds a frame that is set aside"
)
def test_227_an_acknowledged_fact_counts_though_its_frame_was_set_aside():
    rig = Rig()
    rig.fail("h5")
    frame = pack_frame([rig.index().rows([Event(rig.time, "burn_in", host="h5", value=1)])])
    rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, frame)))
    twin = Rig()
    twin.fail("h5")
    twin.append(Kind.EVENTS, frame)
    assert rig.gate.seen.facts == twin.gate.seen.facts
