"""0.8.0 answered 400 to an order that it set aside, and stored nothing by which to know a copy."""

from contextlib import nullcontext
from unittest import mock

from tests.gate.orders.test_orders_set_aside import ORDERS, set_aside
from tests.gate.rig import Rig
from tests.known_bugs.staging import given, with_control


@with_control("is_by_0_8_0", False, True, "2206: an order that 0.8.0 set aside has no receipt")
def test_2206_a_copy_of_an_order_that_was_set_aside_takes_no_effect(is_by_0_8_0):
    order = ORDERS["patch"](rig := Rig())
    with_no_receipt = mock.patch("galewatch.gate.dealer.dealer.verdict_on", return_value=None)
    with with_no_receipt if is_by_0_8_0 else nullcontext():
        set_aside(rig, order)
    given("new" not in rig.gate.world.targets["host"])
    rig.record(order)
    assert "new" not in rig.gate.world.targets["host"]
