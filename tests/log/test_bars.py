"""A bar settles for good whether a numbered batch is stored, and leaves its number free."""

import random

import pytest

from galewatch.log.entries import BatchRefused, BatchStored, FrameBatch
from galewatch.log.ledger import ledger
from tests.log.stage import Stage


def test_a_barred_batch_stays_out_across_snapshots_and_failover():
    stage = Stage.running()
    assert stage.write(b"", [ledger.bar("p", 1, 7)]).verdicts[0].count == 0
    for _ in range(120):
        stage.write()
    leader = stage.leader
    stage.lose_power(*stage.names)
    stage.start(*(name for name in stage.names if name != leader))
    late, other = stage.write(b"rows", [FrameBatch(10, "p", 1, 7), FrameBatch(10, "p", 1, 8)]).verdicts
    assert (late.code, other.count) == ("stale", 10)
    assert stage.write(b"", [ledger.bar("p", 1, 8)]).verdicts == [other]


@pytest.mark.parametrize("seed", range(10))
def test_every_copy_and_every_bar_of_a_batch_get_one_answer(seed):
    rng, history, position, stored, barred = random.Random(seed), None, 1, {}, set()
    for _ in range(2000):
        seq, digest = max(1, len(stored) + rng.choice([1, 1, 1, 0, -63, 2])), rng.randrange(8)
        batch = FrameBatch(rng.choice([0, 0, 5]), "p", seq, digest)
        verdict = ledger.judge(history, batch)
        if seq in stored:
            first, its = stored[seq]
            assert verdict == BatchStored(first, 5) if its == digest else verdict.code == "conflict"
        elif seq > len(stored) + 1 or (seq, digest) in barred:
            assert isinstance(verdict, BatchRefused)
        else:
            assert verdict is None
            history = ledger.extend(history, batch, position)
            if batch.count:
                stored[seq], position = (position, digest), position + 5
            else:
                barred.add((seq, digest))
    assert list(ledger.batches_in(history)) == [(seq, *its) for seq, its in stored.items()][-64:]
