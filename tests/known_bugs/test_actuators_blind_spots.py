"""What the actuators' checks of templates, and their pauses, still get wrong."""

import asyncio
import itertools

import yaml
from aiohttp import test_utils, web

from galewatch.actuators.base import Outcome
from galewatch.executor.actuator_queue import ActuatorQueue, QueuedCall, QueueRequest
from galewatch.executor.stranded import Stranded
from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.test_injected_sidecars import outcome_of_rollback
from tests.executor.test_core import OLD, Scene
from tests.executor.test_queue_service import KEEPER, OTHER, Members
from tests.known_bugs.staging import given, run_in_virtual_time, with_control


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


@with_control("wait_s", 1, 30, "5603: a minute after each Retry-After, the queue runs into the limit again")
def test_5603_an_actuator_with_a_steady_limit_is_seldom_left_idle(wait_s):
    queue, numbers, taken, idle_s, refused = ActuatorQueue(0, None), itertools.count(), [], 0, ()
    for now in (tick / 10 for tick in range(6000)):
        calls = [QueuedCall(False, number, str(number), "n1") for number in itertools.islice(numbers, 8)]
        grants, refused = queue.ask(QueueRequest(OLD, "n1", calls, None, *refused), now), ()
        taken = [at for at in taken if at > now - 1] + [now] * len(grants.calls)
        if grants.calls and len(taken) > 10:
            refused, idle_s = (grants.epoch, wait_s, 1), idle_s + wait_s * (now > 120)
    assert idle_s <= 60


@with_control("is_of_another_release", False, True, "5604: executors of two releases do not speak")
def test_5604_a_retry_after_outlasts_an_upgrade(is_of_another_release):
    async def scenario():
        members = Members()
        await members.start(KEEPER)._ask(QueueRequest(OLD, KEEPER, [], None, 0, 45, 1))
        if is_of_another_release:  # It refuses the connection.
            del members.handlers[KEEPER]
        for executor in scene.executors.values():
            await members.start(OTHER, executor).learn_of_queues()

    scene = Scene()
    run_in_virtual_time(scenario())
    assert not scene.run(lambda *_: Outcome.DONE, seconds=1.9).calls("execute")
