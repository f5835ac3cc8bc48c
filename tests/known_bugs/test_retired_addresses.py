"""What may still pass for the cluster at an address that it has left."""

import asyncio
import contextlib
from dataclasses import replace
from types import SimpleNamespace

import msgspec
from aiohttp import web

from galewatch.client.client import DRILL_HEADER
from galewatch.cluster import roster
from galewatch.cluster.config import Cluster
from galewatch.cluster.roster import RosterFile
from galewatch.gateway.http.drills import only_if_meant
from galewatch.gateway.http.http import BACKEND
from galewatch.node.role import look_for_successors
from tests.known_bugs.staging import with_control
from tests.system.test_peers import Scene


@with_control("reaches_a_worker", True, False, "5320: with no worker in reach, this looks like a first start")
def test_5320_a_replaced_member_with_an_empty_disk_knows_that_the_log_exists(reaches_a_worker, tmp_path):
    scene, tasks = Scene(tmp_path), []
    (n1 := replace(scene.local_machines["n1"], data=tmp_path / "n1")).data.mkdir()

    async def start():
        if reaches_a_worker:
            scene.answer(tasks, "n6", listed=RosterFile(9, [scene.machines["n6"].as_member()]))
            await asyncio.sleep(0.1)
        await look_for_successors(n1)

    asyncio.run(start())
    assert roster.successors(n1, roster.read(n1))


@with_control("is_drill", True, False, "5321: to a client, a plain copy is the cluster after a move")
def test_5321_a_copy_takes_no_order_that_was_meant_for_its_original(is_drill):
    cluster = Cluster(1, "c", [], "token", "secret", False)
    cluster = (
        msgspec.structs.replace(cluster, drill=True, generation=9, originals_signs=["sighting-0"])
        if is_drill
        else cluster
    )
    backend, taken = SimpleNamespace(local_machine=SimpleNamespace(cluster=cluster)), []

    async def stop(request):
        taken.append(request)

    request = SimpleNamespace(app={BACKEND: backend}, headers={DRILL_HEADER: "0"})
    with contextlib.suppress(web.HTTPMisdirectedRequest):
        asyncio.run(only_if_meant(request, stop))
    assert not taken
