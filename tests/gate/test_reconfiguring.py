"""What the gate keeps when the inventory changes."""

import gc
import weakref

from galewatch.policy.world import RECALLED_PER_GROUP, Need
from tests.cluster import small_inventory


def test_a_replaced_world_is_freed_without_the_cycle_collector(rig):
    rig.fail("h5")
    old = weakref.ref(rig.gate.world)
    gc.disable()
    try:
        rig.configure(inventory=small_inventory())
        assert old() is None
    finally:
        gc.enable()


def test_looking_up_every_need_keeps_only_a_storms_worth(rig):
    world = rig.gate.world
    needs = [
        need for of, names in world.targets.items() for name in names for need in world.needs_on(of, name)
    ]
    first = [world.brief(need) for need in needs]
    assert len(world._briefs) <= RECALLED_PER_GROUP * len(world.groups) < len(needs)
    assert [world.brief(need) for need in needs] == first
    assert world.brief(Need("drain_host", "nobody")) is None
