"""What is left of an entry once it has been set aside."""

import pytest

from galewatch.gate import records
from galewatch.log.entries import Kind
from tests.gate.rig import Rig


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2206: that refusal leaves no receipt")
def test_2206_an_order_that_was_set_aside_stays_refused_under_its_key():
    rig, order = Rig(), records.SetMode("drain_host", "shadow", key="once")
    rig.take(rig.gate.set_aside(rig.entry(Kind.RECORD, records.pack_record(order))))
    assert rig.record(order).error
