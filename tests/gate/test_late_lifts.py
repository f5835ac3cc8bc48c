"""When a request with no prefix may have been meant for an earlier order than the one in force."""

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from tests.gate.rig import Rig

SWITCHES = {
    "stop": records.Stop,
    records.hold_name("host", "h5", None): lambda on, **signed: records.Hold("host", "h5", on, **signed),
    "mode drain_host": lambda on, **signed: records.SetMode(
        "drain_host", "shadow" if on else "live", **signed
    ),
}


@pytest.mark.parametrize("name", SWITCHES)
@pytest.mark.parametrize(
    ("reasons", "wait_s", "is_unclear"),
    [("a", 0, False), ("aa", 0, False), ("ab", 59, True), ("abb", 59, True), ("ab", 61, False)],
)
def test_only_a_different_order_soon_after_a_lift_needs_a_prefix(name, reasons, wait_s, is_unclear):
    rig, order = Rig(), SWITCHES[name]
    for number, reason in enumerate(reasons):
        if number:
            rig.record(order(False, author="ann"))
        rig.record(order(True, author="ann", reason=reason))
    rig.wait(wait_s)
    assert Gate(rig.gate.checkpoint()).memory.controls.needs_prefix(name, rig.time) == is_unclear


def test_a_bare_live_needs_a_prefix_after_a_shadow_that_was_set_for_another_reason():
    rig = Rig()
    rig.record(records.SetMode("drain_host", "approve", author="ann", reason="trial"))
    rig.wait(3600)
    rig.record(records.SetMode("drain_host", "shadow", author="bob", reason="harm"))
    assert rig.gate.memory.controls.needs_prefix("mode drain_host", rig.time)
