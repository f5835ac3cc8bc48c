"""What receivers are left with after a refusal, an edit, a drill or an outage."""

import asyncio
import json
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest
from yarl import URL

from galewatch.actuators import credentials
from galewatch.actuators.http import Answer, Caller
from galewatch.actuators.receivers import alertmanager, sender
from galewatch.actuators.receivers.messages import Page
from galewatch.executor import channel, paging
from galewatch.gate import records, work
from galewatch.gateway.backend import settings
from galewatch.node.supervisor import Supervisor
from tests.executor.test_paging import settings_of
from tests.executor.test_settings import site_in
from tests.gate.test_receivers import KEY, rig_with, take
from tests.known_bugs.staging import given, run_in_virtual_time, with_control
from tests.known_bugs.test_disagreements import bug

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


@with_control("retry_after_s", 0, 30, "2091: a message is not looked at again after its pause")
def test_2091_an_old_resolve_does_not_close_a_standing_pages_incident(scene, retry_after_s):
    async def story():
        scene.set_receiver(type="pagerduty", routing_key="made-up")
        scene.rig.fail("h0")
        number = scene.rig.pages[KEY].number
        await scene.wait(5)
        scene.status, scene.retry_after_s = 429, retry_after_s
        scene.rig.heal("h0")
        await scene.wait(10)
        take(scene.rig, "r", resolves=[number])  # Another machine delivers the resolve, and the next page.
        await scene.wait(5)
        scene.status = 200
        scene.rig.fail("h0")
        take(scene.rig, "r", [scene.rig.pages[KEY].number])
        await scene.wait(60)

    scene.run(story())
    given(KEY in scene.rig.pages and scene.taken)
    assert scene.taken[-1]["event_action"] == "trigger"


@with_control("where", "team=db", "team=web", "858: an edited receiver forgets the resolves that it owes")
def test_858_an_alertmanager_gets_its_resolve_after_its_where_is_edited(scene, where):
    async def story():
        scene.set_receiver(type="alertmanager")
        scene.rig.fail("h0")
        await scene.wait(5)
        scene.set_receiver(type="alertmanager", where=[where])
        await scene.wait(5)
        scene.rig.heal("h0")
        await scene.wait(75)

    scene.run(story())
    assert datetime.fromisoformat(scene.taken[-1][0]["endsAt"]) < datetime.now(UTC)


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


@with_control("halt", b"", b"stop", "2096: a halt ends the executor, which also sends the pages")
def test_2096_a_machine_still_pages_while_its_local_stop_is_not_logged(tmp_path, halt):
    async def status():
        supervisor = Supervisor(site_in(tmp_path))
        supervisor._switch._hold(halt)
        return await supervisor._status(None)

    assert asyncio.run(status()).pages


@with_control("name", "receiver.r", "pager", "2095: only a named receiver's failure is a trouble")
def test_2095_a_receiver_that_takes_nothing_is_a_trouble(scene, name):
    async def story():
        scene.set_pager() if name == "pager" else scene.set_receiver(type="webhook")
        scene.rig.fail("h0")
        await scene.wait(110)
        troubles.extend(scene.paging.troubles)

    scene.status, troubles = 500, []
    scene.run(story())
    assert troubles


@bug("2095: each send to an Alertmanager makes a lookup of its own")
def test_2095_a_name_that_is_slow_to_look_up_takes_one_of_the_shared_threads(scene, monkeypatch):
    async def look_up(*_, **__):
        began.append(asyncio.get_running_loop().time())
        return await asyncio.sleep(30, [])

    async def page_twice():
        receiver = alertmanager.Alertmanager(lambda: [URL(ADDRESS)])
        await asyncio.gather(*(receiver.page(Page(key, "", 0)) for key in "ab"))

    began = []
    monkeypatch.setattr(asyncio.BaseEventLoop, "getaddrinfo", look_up)
    run_in_virtual_time(page_twice())
    assert sum(time < 30 for time in began) <= 1
