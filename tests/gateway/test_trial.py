"""The scratch gate on which a gateway tries a policy."""

import gc
import weakref

import msgspec

from galewatch.gate import trial
from galewatch.gate.gate import Gate
from galewatch.gate.records import Configure, pack_patch
from galewatch.gate.trial import try_out
from galewatch.policy.inventory import Instance, Inventory, Patch, Removed, Service, Update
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


def test_a_large_fleet_is_tried_in_part_but_with_all_that_a_patch_names(monkeypatch):
    monkeypatch.setattr(trial, "SERVICES_TRIED_MAX", 5)
    monkeypatch.setattr(trial, "Gate", lambda world: tried.append(set(world.topology)) or Gate(world=world))
    world = World.of(parse_policy(default_policy_text()), msgspec.convert(small_inventory(), Inventory))
    world.apply(Patch(services=[Service("s30", "g0", "t0", version="v1", instances=())]))
    world.version, tried = 3, []
    patch = Patch(updates=[Update("s30", (Instance("pod", "h1"),))], remove=Removed(services=["s20"]))
    try_out(Configure(0, "c", patch=pack_patch(patch)), world)
    assert tried == [{"s0", "s1", "s2", "s3", "s4", "s20", "s30"}]
