"""What a fleet's catalog keeps once its instances have been replaced."""

import tracemalloc

import pytest

from galewatch.policy.inventory import Instance, Patch
from galewatch.policy.world import World
from tests.policy.test_instances import HOSTS, bare_world, listing


def loaded_bytes(world):
    packed = world.pack()
    tracemalloc.start()
    try:
        world = World.unpack(packed)
        return tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()


def services(numbers, turn):
    return [listing(f"s{n}", *(Instance(f"s{n}-{turn}-{host}", host) for host in HOSTS)) for n in numbers]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 546: spare slots and retired names")
def test_546_a_world_is_within_a_tenth_of_its_first_size_after_every_instance_is_replaced():
    world = bare_world()
    world.apply(Patch(services=services(range(2000), 0)))
    first = loaded_bytes(world)
    for start in range(0, 2000, 20):
        world.apply(Patch(services=services(range(start, start + 20), 1)), start)
    assert loaded_bytes(world) / first <= 1.1
