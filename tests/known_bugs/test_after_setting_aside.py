"""What is left of an entry once it has been set aside."""

import contextlib

import pytest

from galewatch.gate import records
from galewatch.gate.history.rows import History
from galewatch.gate.server.fold import Fold
from galewatch.log.entries import Kind
from galewatch.log.ledger.attestations import Attested, Failure
from tests.gate.rig import WORKERS, Rig
from tests.gate.test_facts_set_aside import burn_in, frame_of


class Death(BaseException):
    """The end of the process, which no handler in the gate can catch."""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2205: its facts are always folded again")
def test_2205_gates_pass_a_batch_whose_facts_end_their_processes(monkeypatch):
    def die(*_):
        raise Death

    attested = Attested()
    for _ in range(5):
        rig = Rig()
        entry = rig.entry(Kind.EVENTS, *frame_of(rig, burn_in(rig, 1)))
        monkeypatch.setattr(type(rig.gate.shards[0].seen._statements), "hear", die)
        fold = Fold("n1", attested, rig.gate, History(), 0, range(0))
        with contextlib.suppress(Death):
            fold.apply(*fold.cut([entry]))
            return
        for member in WORKERS[:2]:
            attested._on_failure(Failure(member, attested.epoch, entry.index, "its process died on it"))
    raise AssertionError(f"the gates still die on it, although they have set aside {attested.set_aside}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2206: that refusal leaves no receipt")
def test_2206_an_order_that_was_set_aside_stays_refused_under_its_key():
    rig, order = Rig(), records.SetMode("drain_host", "shadow", key="once")
    rig.take(rig.gate.set_aside(rig.entry(Kind.RECORD, records.pack_record(order))))
    assert rig.record(order).error
