"""Retired slots: finding them by name, and what they were called once they are freed."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from galewatch.errors import InvalidInput
from galewatch.native import texts
from galewatch.policy import slots
from galewatch.policy.catalog import SUBJECTS, Catalog, encode_stored
from galewatch.policy.inventory import Host, Instance, Patch, Removed, Service, Tenant
from galewatch.policy.patching.mover import Mover
from galewatch.policy.slots import Numbering
from galewatch.policy.world import World
from galewatch_lab.simulation.random_patches import RandomPatches
from tests.policy.test_topology import POLICY, founded


def test_a_freed_instance_keeps_its_names_after_its_service_s_and_host_s_slots_are_reused():
    def fleet(name):
        service = Service(name, "g", "t", version="v", instances=(Instance(f"{name}-pod", f"{name}-host"),))
        return Patch([Host(f"{name}-host", "r")], [Tenant("t")], [service])

    world = World.empty().with_policy(POLICY)
    world.apply(fleet("old"))
    version = world.catalog.version
    world.apply(Patch(remove=Removed(hosts=["old-host"], services=["old"])))
    world.apply(Patch(), numbering=Numbering({"instance": [0]}))
    world.apply(fleet("new"), numbering=Numbering({"host": [0], "service": [0]}))
    assert world.catalog.subject_names("instance", 0) == ("new", "new-host", None, "new-pod")
    assert world.topology.former.of("instance", 0, version) == ("old", "old-host", None, "old-pod")


def test_a_closed_catalog_reads_the_same_as_this_release_and_as_earlier_ones_wrote_it():
    catalog = founded().catalog
    narrow = {f"instance_{of}s": column.astype("<i4").data for of, column in catalog.instances.items()}
    earlier = msgspec.json.encode(msgspec.structs.asdict(catalog) | narrow, enc_hook=list)
    assert Catalog.of_closed(catalog.as_closed()) == Catalog.of_closed(earlier) == catalog


@pytest.mark.parametrize("seed", range(4))
def test_a_world_that_is_packed_later_is_as_it_was_at_first(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 6))
    patches, world, promised = RandomPatches(seed), World.empty().with_policy(POLICY), []
    for patch in patches.first(), *(patches.next() for _ in range(200)):
        with contextlib.suppress(InvalidInput):
            world.apply(patch)
        promised.append((world.pack_later(), encode_stored(world.topology.store())))
    for pack, stored in promised:
        assert encode_stored(World.unpack(pack()).topology.store()) == stored


@pytest.mark.parametrize("seed", range(4))
def test_a_world_that_another_thread_packs_while_patches_go_on_is_as_it_was(seed, monkeypatch):
    """There is room for all, so that no epoch makes the writer copy the columns itself."""
    monkeypatch.setattr(texts, "ROOM_STEP", 16)
    patches, world, promised = RandomPatches(seed), World.empty().with_policy(POLICY), []
    world.topology.is_brief = True
    world.apply(patches.first())
    world.grow(dict.fromkeys(SUBJECTS, 2000))
    mover = Mover(world.topology)
    with ThreadPoolExecutor(1) as thread:
        for number in range(300):
            if number % 10 == 0:
                pack, stored = world.pack_later(), encode_stored(world.topology.store())
            if number % 10 == 7:
                promised.append((thread.submit(pack), stored))
            patch = patches.mostly_moves(world.topology)
            with contextlib.suppress(InvalidInput):
                mover.move(msgspec.msgpack.encode(patch), 0) or world.apply(patch)
    for packed, stored in promised:
        assert encode_stored(World.unpack(packed.result()).topology.store()) == stored
    world.apply(Patch())
    assert not world.topology.undo_logs["instance"].native.is_on
