"""Retired slots: finding them by name, and what they were called once they are freed."""

import random

import numpy as np

from galewatch.policy.inventory import Host, Instance, Patch, Removed, Service, Tenant
from galewatch.policy.retired import NONE, RetiredQueue
from galewatch.policy.slots import Numbering
from galewatch.policy.world import World
from tests.policy.test_topology import POLICY


def test_the_queue_keeps_its_order_and_finds_all_that_share_a_hash():
    rng, queue, model = random.Random(0), RetiredQueue(np.arange(0), np.arange(0)), {}
    for number in range(3000):
        hashed, places = rng.randrange(-20, 20) << rng.choice([0, 40]), [NONE]
        while (place := queue.find(hashed, places[-1])) != NONE:
            places.append(place)
        assert [queue.numbers[place] for place in places[:0:-1]] == [n for n in model if model[n] == hashed]
        if len(places) > 1 and rng.random() < 0.45:
            del model[queue.numbers[place := rng.choice(places[1:])]]
            queue.remove(place)
        else:
            model[number] = hashed
            if queue.append(number, hashed):
                queue = RetiredQueue(*queue.kept())
    assert queue.kept()[0].tolist() == list(model)
    assert len(queue.numbers) < 4 * len(model)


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
