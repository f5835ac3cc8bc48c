"""The map of instances, against a dictionary."""

import random

import numpy as np
import pytest

from galewatch.native.map import HAS_ONLY_HOSTS
from galewatch.policy.catalog import Naming
from galewatch.policy.inventory import Host, Instance, Inventory, Patch, Service, Tenant, Update
from galewatch.policy.slots import Numbering
from galewatch.policy.world import World
from tests.policy.test_topology import POLICY


def world_of(hosts, *services):
    return World.of(
        POLICY, Inventory([Host(f"h{n}", "r") for n in range(hosts)], [Tenant("t")], list(services))
    )


def listing(name, pods):
    return Service(name, "g", "t", version="v", instances=tuple(pods))


@pytest.mark.parametrize("seed", range(4))
def test_every_name_is_found_until_its_slot_is_freed_however_the_tables_grow(seed):
    rng, world = random.Random(seed), world_of(3, listing("a", []), listing("b", []))
    instances, catalog = world.topology.slots.instances, world.catalog
    for _ in range(60):
        ids = rng.sample(range(3000), rng.choice([2, 40, 1500]))
        world.apply(
            Patch(
                services=[listing(rng.choice("ab"), (Instance(f"p{n}", f"h{rng.randrange(3)}") for n in ids))]
            )
        )
        retired = world.topology.slots.all_retired_instances().tolist()
        freed = {
            slot: (catalog.instance_services[slot], catalog.instance_hosts[slot], catalog.instance_ids[slot])
            for slot in rng.sample(retired, len(retired) // 3)
        }
        world.apply(Patch(), numbering=Numbering({"instance": list(freed)}))
        named = np.flatnonzero(catalog.is_named("instance")).tolist()
        names = [
            (catalog.instance_services[n], catalog.instance_hosts[n], catalog.instance_ids[n]) for n in named
        ]
        assert [instances.find(*name) for name in names] == named
        assert not any(instances.find(*name) is not None for name in freed.values())
        assert instances.blank_count == catalog.subjects("instance") - len(named)
        for service in 0, 1:
            wanted = [
                slot for slot in retired if slot not in freed and catalog.instance_services[slot] == service
            ]
            assert instances.retired_of(service) == wanted


def test_an_update_finds_the_live_pod_among_retired_namesakes():
    world = world_of(9, listing("a", [Instance("pod", "h0")]))
    for host in range(1, 9):
        touched = world.apply(Patch(updates=[Update("a", (Instance("pod", f"h{host}"),))]))
        assert (touched.left["instance"], touched.joined["instance"]) == ([host - 1], [host])


def test_instances_get_the_slots_that_another_release_chose():
    world = world_of(3, listing("a", []), Service("b", "g", "t", (), "v"))
    names = {7: (0, 1, "pod"), 3: (1, 2, ""), 5: (1, 0, "")}
    chosen = Numbering(
        added={"instance": 9}, named=tuple(Naming("instance", *pair) for pair in names.items())
    )
    services = [listing("a", [Instance("pod", "h1", ready=False)]), Service("b", "g", "t", ("h2", "h0"), "v")]
    assert world.apply(Patch(services=services), numbering=chosen).numbering == chosen
    assert world.topology.inventory().services == services
    assert world.apply(Patch(updates=[Update("a", (Instance("next", "h0"),))])).joined["instance"] == [0]


def test_a_wrong_request_changes_nothing():
    world = world_of(2, Service("a", "g", "t", ("h0",), "v"))
    instances, before = world.topology.slots.instances, world.pack()
    with pytest.raises(IndexError, match="no slot is blank"):
        instances.place([0, HAS_ONLY_HOSTS, 1, 0, 1])
    with pytest.raises(IndexError, match="no service"):
        instances.place([1, HAS_ONLY_HOSTS, 0, 0])
    for slot in 0, 1, -1:
        with pytest.raises(KeyError, match="not retired"):
            instances.release(np.array([slot]))
    assert world.pack() == before
