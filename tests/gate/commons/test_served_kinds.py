"""A policy and an actuator that do not go together are refused in either order, whatever gateways saw."""

import pytest

from galewatch.gate import records
from tests.gate.rig import Rig, policy_with

REBOOTS = policy_with(actions=["reboot: {target: host, when: [{condition: host_faulty, is: firing}]}"])
KUBERNETES = "kubernetes:///config"
SETTINGS = [("actuator", KUBERNETES), ("site.east", f'{{"actuator": "{KUBERNETES}"}}')]


@pytest.mark.parametrize(("name", "value"), SETTINGS)
@pytest.mark.parametrize("policy_is_first", [False, True])
def test_the_second_of_two_racing_orders_is_refused(name, value, policy_is_first):
    rig = Rig()
    orders = [lambda: rig.record(records.Setting(name, value)), lambda: rig.configure(REBOOTS)]
    first, second = (give() for give in orders[:: -1 if policy_is_first else 1])
    assert (first.error, second.error) == (None, "invalid")
    assert "cannot do the policy's reboot" in second.message
    assert ("reboot" in rig.gate.world.policy.actions) == policy_is_first
