"""What the actuators' checks of templates, and their pauses, still get wrong."""

import asyncio

import yaml
from aiohttp import test_utils, web

from galewatch.actuators.base import Outcome
from galewatch.executor.stranded import Stranded
from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.test_injected_sidecars import outcome_of_rollback
from tests.known_bugs.staging import given, with_control


@with_control("has_object", True, False, "5601: a class with no StorageClass passes for one that is gone")
def test_5601_a_class_of_volumes_that_were_made_by_hand_bars_no_rollback(has_object):
    server, claim = FakeServer(), {"storageClassName": "manual"}
    server.add("persistentvolumes", "disk", spec=claim, status={"phase": "Available"})
    if has_object:
        server.add("storageclasses", "manual")
    pod = {"volumes": [{"name": "scratch", "ephemeral": {"volumeClaimTemplate": {"spec": claim}}}]}
    assert outcome_of_rollback(server, pod, pod, {}) == Outcome.RUNNING


@with_control("looks", 1, 2, "5602: each look opens a new actuator, which knows of no pause")
def test_5602_the_look_for_stranded_pods_obeys_a_retry_after(tmp_path, looks):
    async def busy(request):
        paths.append(request.path)
        return web.Response(status=429, headers={"Retry-After": "60"})

    async def scenario():
        (app := web.Application()).router.add_route("*", "/{path:.*}", busy)
        async with test_utils.TestServer(app) as server:
            config = {
                "current-context": "a",
                "contexts": [{"name": "a", "context": {"cluster": "a", "user": "a"}}],
                "clusters": [{"name": "a", "cluster": {"server": str(server.make_url(""))}}],
                "users": [{"name": "a", "user": {"token": "t"}}],
            }
            (path := tmp_path / "kubeconfig").write_text(yaml.safe_dump(config))
            watcher = Stranded()
            for _ in range(looks):
                await watcher._look(path)

    paths = []
    asyncio.run(scenario())
    given(paths)
    assert len(paths) == 1
