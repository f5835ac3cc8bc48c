"""A whole inventory is logged only on top of the patches that it has seen, and they cannot starve it."""

from galewatch.gate import records
from galewatch.log.entries import Appended
from galewatch.log.ledger.basis import Basis
from galewatch.log.raft.sequencer import PATCHES_WAIT_S
from tests.log.stage import Stage

PATCH, WHOLE = map(records.pack_record, (records.Change(b"x"), records.Configure(1, "c", patch=b"x")))


def answer(stage, payload, seen=None):
    request = stage.submit(payload, basis=seen and Basis(0, seen, seen))
    stage.until(lambda: request in stage.answers)
    return stage.answers[request]


def test_patches_wait_for_a_whole_inventory_that_one_overtook_until_it_comes_or_for_a_second():
    stage = Stage.running()
    older, newer = answer(stage, PATCH).index, answer(stage, PATCH).index
    assert answer(stage, WHOLE, older).outdated
    assert not answer(stage, PATCH).outdated
    assert isinstance(answer(stage, WHOLE, newer), Appended)
    assert isinstance(answer(stage, PATCH), Appended)

    assert answer(stage, WHOLE, newer).outdated
    stage.run(PATCHES_WAIT_S + 0.1)
    assert isinstance(answer(stage, PATCH), Appended)
