"""The scratch gate on which a gateway tries a policy."""

import gc
import weakref

import msgspec

from galewatch.gate.records import Configure
from galewatch.gate.trial import try_out
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from tests.cluster import small_inventory


def test_a_trial_leaves_no_copy_of_the_fleet_behind():
    policy = parse_policy(default_policy_text())
    world = World.of(policy, msgspec.convert(small_inventory(), Inventory))
    topology = weakref.ref(world.topology)
    gc.disable()
    try:
        try_out(Configure(0, "c", policy), world)
        del world
        assert topology() is None
    finally:
        gc.enable()
