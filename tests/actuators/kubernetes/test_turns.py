"""Actions that hold a workload's last ready pods take turns: one evicts, and the others wait."""

import asyncio
import random
from dataclasses import replace

import pytest

from galewatch.actuators.kubernetes.api import ApiError
from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.scene import action
from tests.actuators.kubernetes.test_own_objects import delete


def two_pods(server):
    server.add_set("db", "a", "b")
    return delete(), action("drain_host", "b")


def three_pods(server):
    server.add_set("db", "a", "b", "c")
    return delete(), action("drain_host", "b"), action("drain_host", "c")


def a_pool(server):
    for node in "abc":
        server.add_set(f"disk-{node}", node)
        server.edit("statefulsets", f"disk-{node}")["metadata"]["labels"]["galewatch.io/pool"] = "disks"
    return [replace(delete(f"disk-{node}-0", node), target=f"shop/disk-{node}") for node in "abc"]


async def pods_left(scene, seed):
    """Two machines carry each action on, and any request may be slow."""

    async def carry(method, path, deliver):
        for _ in range(chance.choice([0, 1, 2, 40])):
            await asyncio.sleep(0)
        return deliver()

    async def run(attempt):
        await server.actuator.execute(attempt)
        await asyncio.gather(server.actuator.settle(attempt), server.actuator.settle(attempt))

    server, chance = FakeServer("a", "b", "c"), random.Random(seed)
    server.carry, attempts = carry, scene(server)
    await asyncio.gather(*map(run, attempts))
    await asyncio.gather(*map(server.actuator.settle, attempts))
    for attempt in attempts:
        await server.actuator.settle(attempt)
    return len(server.all("pods"))


@pytest.mark.parametrize("scene", [two_pods, three_pods, a_pool])
def test_2324_all_but_the_last_ready_pod_are_evicted(scene):
    for seed in range(100):
        assert asyncio.run(pods_left(scene, seed)) == 1, seed


def test_a_delete_pod_that_may_not_list_nodes_still_evicts():
    async def carry(method, path, deliver):
        if path == "api/v1/nodes":
            raise ApiError(403, b"")
        return deliver()

    server = FakeServer("a", "b")
    server.carry, (attempt, _) = carry, two_pods(server)
    server.ask("execute", attempt)
    server.ask("settle", attempt)
    assert server.evicted == ["db-0"]
