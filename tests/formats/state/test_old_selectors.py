"""0.8.0 wrote some selectors otherwise. Their holds can still be released."""

import msgspec
import pytest

from galewatch.gate import records
from galewatch.gate.state.controls import Controls
from galewatch.matchers import Matchers, canonical
from galewatch_compat.from_0_8.holds import separate_holds
from tests.gate.rig import Rig

pytestmark = pytest.mark.parametrize(
    ("typed", "stored"),
    [('tags="a,b=c"', "tags=a,b=c"), ("role='db'", "role='db'"), ("role=a,b", "role=a,b")],
)


def release(typed, **more):
    return records.Hold("host", "", False, select=canonical(Matchers([typed])), author="ann", **more)


def test_one_in_a_seal(typed, stored):
    hold, name = (
        records.Hold("host", "", True, select=(stored,), author="ann"),
        repr((None, "host", (stored,))),
    )
    old = {"holds": {name: msgspec.to_builtins(hold)}, "set_at": {name: 7}}
    separate_holds({"memory": {"controls": old, "clock": {"time": 0.0}}, "arbiter": {"targets": {}}})
    controls = msgspec.convert(old, Controls)
    assert controls.prefix_of(hold.name) == 7
    controls.release(release(typed), 9)
    assert (controls.holds, controls.set_at) == ({}, {})


def test_one_in_the_log(typed, stored):
    rig = Rig()
    rig.record(records.Hold("host", "", True, select=(stored,), author="ann"))
    assert rig.record(release(typed, prefix=rig.head)).error is None
    assert rig.gate.memory.controls.holds == {}
