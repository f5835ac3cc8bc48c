"""`same_params` on a kind that has no parameters."""

import pytest

from tests.gate.rig import Rig, policy_with


@pytest.mark.parametrize(("named", "outcome"), [(", actions: [drain_host]", "once"), ("", "act")])
def test_it_binds_the_kind_if_the_rule_names_it(named, outcome):
    rig = Rig(policy_with(rules=[f"once: {{type: rate, times: 1, per_s: 3600, same_params: true{named}}}"]))
    for change, kind in (rig.fail, "drain_host"), (rig.heal, "undrain_host"):
        change("h5")
        rig.do(kind, "h5")
        rig.wait(31)
    rig.fail("h5")
    assert rig.vote("drain_host", "h5")[-1] == outcome
