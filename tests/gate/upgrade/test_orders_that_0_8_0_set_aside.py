"""0.8.0 answered 400 to an order that it set aside, and stored nothing by which to know a copy."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.errors import Expired
from galewatch.gate import checkpoint
from galewatch.gate.gate import Gate
from galewatch.log.ledger.attestations import Attested
from galewatch_compat.from_0_8.receipts import leave_receipts
from tests.gate.orders.test_orders_set_aside import ORDERS, set_aside


def set_aside_by_0_8_0(rig, order):
    with mock.patch("galewatch.gate.dealer.dealer.verdict_on", return_value=None):
        set_aside(rig, order)
    return rig.entries[-1]


def upgrade(rig, entry, has_expired=False):
    async def entries(index, *_):
        if has_expired:
            raise Expired("those entries were deleted")
        return [entry] * (index == entry.index)

    saved = checkpoint.decode(rig.gate.checkpoint())
    attested = Attested(confirmed=saved.memory.clock.index, set_aside=[entry.index])
    asyncio.run(leave_receipts(SimpleNamespace(entries=entries), attested, saved.memory))
    rig.gate = Gate(checkpoint.encode(saved))


@pytest.mark.parametrize("name", ORDERS)
def test_a_copy_takes_no_effect_after_the_upgrade(rig, name):
    upgrade(rig, set_aside_by_0_8_0(rig, order := ORDERS[name](rig)))
    assert "set aside" in rig.record(order).message
    assert "new" not in rig.gate.world.targets["host"]
    assert not (rig.decisions or rig.gate.memory.controls.holds)


@pytest.mark.parametrize("name", ["hold", "patch", "numbered patch"])
def test_a_copy_that_has_taken_effect_since_keeps_its_answer(rig, name):
    entry = set_aside_by_0_8_0(rig, order := ORDERS[name](rig))
    accepted = rig.record(order)
    upgrade(rig, entry)
    assert accepted.error is None and rig.record(order) == accepted


def test_an_entry_that_has_expired_does_not_bar_the_upgrade(rig):
    upgrade(rig, set_aside_by_0_8_0(rig, order := ORDERS["hold"](rig)), has_expired=True)
    assert rig.record(order).error is None
