"""Alertmanager's stock route makes one incident of all the alerts that share a name."""

import json

from galewatch.gate import records
from tests.executor import paging_world
from tests.executor.test_what_receivers_have import stay_faulty
from tests.known_bugs.staging import given, with_control

world = paging_world.world


@with_control("choice", "per_page", None, "538: a cluster from 0.9.0 keeps the name that its routes match")
def test_538_two_pages_have_two_names(world, choice):
    async def story():
        for executor in world.executors:
            executor._local_machine.cluster.alertname = choice
            executor.restart()
        world.set_receiver("peer", "peer", type="alertmanager")
        await stay_faulty(world, ["h0"], 5)
        world.rig.record(records.SetMode("drain_host", "approve"))
        world.rig.fail("h15")
        world.rig.vote("drain_host", "h15")
        await stay_faulty(world, ["h0"], 10)

    world.run(story())
    given(len(world.open) == 2)
    assert len({json.loads(labels)["alertname"] for _, labels in world.open}) == 2
