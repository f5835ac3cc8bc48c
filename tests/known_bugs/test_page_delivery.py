"""What receivers are left with after a refusal, an edit, a drill or an outage."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from galewatch.actuators import credentials
from galewatch.actuators.http import Answer, Caller
from galewatch.actuators.receivers import sender
from galewatch.executor import channel, paging
from galewatch.gate import records, work
from galewatch.gateway.backend import settings
from tests.executor.test_paging import settings_of
from tests.executor.test_settings import site_in
from tests.gate.test_receivers import rig_with
from tests.known_bugs.staging import run_in_virtual_time, with_control

ADDRESS = "http://receiver.invalid/"


class Scene:
    """An executor's paging beside a gate. It plays the log, and a receiver that no socket leads to."""

    def __init__(self, folder):
        self.rig, self._site, self._settings = rig_with(protected=True), site_in(folder), settings_of("")
        self.paging = paging.Paging(self._site, self, self, self._settings)
        self.taken, self.status, self.retry_after_s = [], 200, 0

    def set_receiver(self, **fields):
        logged = self._set("receiver.r", json.dumps({"url": ADDRESS} | fields))
        self._settings.receivers["receiver.r"] = logged

    def set_pager(self):
        self._settings.pager = self._set("pager", ADDRESS)

    def _set(self, name, text):
        logged, secret = settings.check(name, text, None, "1")
        if secret:
            credentials.keep(self._site.folder, secret)
        self.rig.record(records.Setting(name, logged))
        return logged

    async def barrier(self):
        return self.rig.gate.clock

    async def append(self, record):
        self.rig.record(record)

    async def ask(self, _, wanted):
        return work.Pages(wanted.index, list(self.rig.gate.memory.pages.listed.values()), [])

    async def call(self, _, url, body, **__):
        self.taken += [body] * (self.status == 200)
        return Answer(self.status, b"", self.retry_after_s, url)

    async def wait(self, seconds):
        self.paging.paged_index = self.rig.gate.clock.index
        await asyncio.sleep(seconds)
        self.rig.wait(seconds)

    def run(self, story):
        async def beside_the_executor():
            async with asyncio.TaskGroup() as tasks:
                jobs = self.paging.follow_gate(lambda _: 0), self.paging.keep_sending(tasks)
                running = list(map(tasks.create_task, jobs))
                await story
                for task in running:
                    task.cancel()

        run_in_virtual_time(beside_the_executor())


@pytest.fixture
def scene(tmp_path, monkeypatch):
    clock, scene = SimpleNamespace(monotonic=lambda: asyncio.get_running_loop().time()), Scene(tmp_path)
    for module in channel, paging, sender:
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(Caller, "call", scene.call)
    monkeypatch.setattr(asyncio.BaseEventLoop, "getaddrinfo", lambda *_, **__: asyncio.sleep(0, []))
    return scene


@with_control("is_copy", False, True, "2096: a generation that nobody has resumed delivers resolves")
def test_2096_a_stopped_drill_leaves_the_originals_incident_open(scene, is_copy):
    async def story():
        scene.set_receiver(type="pagerduty", routing_key="made-up", where=["page=approve"])
        scene.rig.record(records.SetMode("drain_host", "approve", 600))
        scene.rig.fail("h5")
        scene.rig.vote("drain_host", "h5")
        await scene.wait(5)
        if is_copy:
            scene.rig.record(records.NewGeneration(int(scene.rig.time), "it was recovered from a backup"))
        await scene.wait(30)

    scene.run(story())
    assert scene.taken[-1]["event_action"] == "trigger"
