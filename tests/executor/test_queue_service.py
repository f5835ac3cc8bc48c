"""Executors that share a queue whose keeper, or one of whom, restarts."""

import asyncio
import time
from types import SimpleNamespace

from galewatch.actuators.base import Outcome
from galewatch.errors import Unavailable
from galewatch.executor.actuator_queue import QueueRequest
from galewatch.executor.queue_service import ASK_EVERY_S, QueueService, keepers_of
from tests.executor.test_core import OLD, Scene
from tests.known_bugs.staging import run_in_virtual_time

KEEPER, STAND_IN, OTHER = keepers_of(OLD, ["n1", "n2", "n3"])


class Members:
    def __init__(self):
        self.handlers, self.asked = {}, []

    def start(self, name, core=None):
        core = core or Scene.executor(0)
        service, self.handlers[name] = QueueService(None, self, core, lambda: {OLD}, lambda: None), {}
        service.serve_on(
            SimpleNamespace(on=lambda method, its: self.handlers[name].update({method.name: its}))
        )
        return service

    def beside_gates(self, _):
        return [self._link(name) for name in (KEEPER, STAND_IN, OTHER)]

    def _link(self, name):
        async def call(method, request, _):
            if name not in self.handlers:
                raise Unavailable("it is down")
            self.asked += [name] if request else []
            return await self.handlers[name][method.name](request)

        return SimpleNamespace(machine=SimpleNamespace(name=name), call=call)


def test_5083_executors_return_to_a_keeper_as_soon_as_it_is_back():
    async def scenario():
        members, request = Members(), QueueRequest(OLD, OTHER, [], 5)
        members.start(STAND_IN)
        other = members.start(OTHER)
        seeking = asyncio.create_task(other.keep_seeking_keepers())
        await other._ask(request)
        await asyncio.sleep(1)
        members.start(KEEPER)
        await asyncio.sleep(2 * ASK_EVERY_S)
        await other._ask(request)
        seeking.cancel()
        return members.asked

    assert run_in_virtual_time(scenario()) == [STAND_IN, KEEPER]


def test_5205_an_executor_that_has_restarted_makes_no_call_within_a_retry_after():
    async def scenario():
        members = Members()
        await members.start(KEEPER)._ask(QueueRequest(OLD, KEEPER, [], None, 0, 45, 1))
        for executor in scene.executors.values():
            await members.start(OTHER, executor).learn_of_queues()

    scene = Scene()
    run_in_virtual_time(scenario())
    assert not scene.run(lambda *_: Outcome.DONE, seconds=1.9).calls("execute")


def test_5205_a_pause_outlasts_the_restart_of_its_keeper():
    async def scenario():
        members, other, restarted = Members(), Scene.executor(1), Scene.executor(0)
        other.limits.hear_of_queue(OLD, 45, time.monotonic())
        members.start(OTHER, other)
        await (keeper := members.start(KEEPER, restarted)).learn_of_queues()
        return await keeper._ask(restarted.limits.request(OLD, time.monotonic(), {OLD}))

    assert run_in_virtual_time(scenario()).pause_s > 30
