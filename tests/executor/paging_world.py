"""Several executors' paging beside one gate, in virtual time. It plays the log and the receivers."""

import asyncio
import contextvars
import json
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from galewatch.actuators import credentials, lookups
from galewatch.actuators.base import Outcome
from galewatch.actuators.http import Caller, HttpResponse, NoAnswer
from galewatch.actuators.receivers import alertmanager, sender
from galewatch.cluster.config import Machine
from galewatch.errors import Unavailable
from galewatch.executor import channel, paging, unresolved
from galewatch.gate import records
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.gateway.backend import settings
from tests.executor.receiver import page_key
from tests.gate.test_receivers import rig_with
from tests.known_bugs.staging import run_in_virtual_time

GENERATION = 7
_CALLER = contextvars.ContextVar("caller")


class Executor:
    def __init__(self, world, zone):
        self._world, self.name = world, f"n{zone + 1}"
        (data := world.folder / self.name).mkdir()
        self._local_machine = SimpleNamespace(
            machine=Machine(self.name, "localhost", 1, zone, True),
            folder=world.folder,
            data=data,
            cluster=SimpleNamespace(
                id="c", name="", alertname="per_page", machines=[], generation=GENERATION
            ),
        )
        self._settings = SimpleNamespace(pager="", receivers={}, console="https://console")
        self.is_cut_off, self.holds_groups, self.troubles, self._task = False, True, [], None

    def move_to(self, host):
        self._local_machine.machine = replace(self._local_machine.machine, host=host)

    def restart(self):
        self.kill()
        self._task = asyncio.create_task(self._run())

    def kill(self):
        if self._task and not self._task.cancel() and not self._task.cancelled():
            self._task.result()

    async def _run(self):
        _CALLER.set(self)
        self.paging = pages = paging.Paging(self._local_machine, self, self, self._settings)
        async with asyncio.TaskGroup() as tasks:
            for job in (
                pages.follow_gate(lambda _: self._world.turns.index(self)),
                pages.follow_machine(lambda: asyncio.sleep(0, self.troubles)),
                pages.keep_sending(tasks),
                pages.keep_saving(),
                pages.keep_resolving(),
                pages.watch_peers(),
            ):
                tasks.create_task(job)
            while True:
                if not self.is_cut_off:
                    self._settings.receivers = dict(self._world.logged)
                    self._settings.pager = self._settings.receivers.pop("pager", "")
                    pages.paged_index = self._world.rig.gate.clock.index
                await asyncio.sleep(1.3)

    def _rig(self):
        if self.is_cut_off:
            raise Unavailable("it is cut off")
        return self._world.rig

    async def barrier(self):
        return self._rig().gate.clock

    async def append(self, record):
        self._rig().record(record)

    async def ask(self, _, wanted):
        gate = self._rig().gate
        roster = SimpleNamespace(placements={}, workers={}, groups_on=lambda _: ["g"] * self.holds_groups)
        roster.machines = self._world.enlisted
        view = SimpleNamespace(memory=gate.memory, clock=gate.clock, live={}, groups=["g"], roster=roster)
        return await asyncio.sleep(0.05, Dispatcher(view).pages(wanted))


class World:
    def __init__(self, folder):
        self.folder, self.rig, self.logged, self._edits = folder, rig_with(protected=True), {}, 0
        self.executors = [Executor(self, zone) for zone in range(3)]
        self.turns, self.enlisted = list(self.executors), list(self.executors)
        self.open = set()
        """(host, routing key, dedup key) for an incident, and (host, labels as JSON) for an alert."""
        self.touched = set()
        """All that any message has named, in the same form."""
        self.opened = []
        """The triggers that opened an incident. PagerDuty notifies nobody of any other."""
        self.arrived, self.dead_hosts = [], set()
        self.fate = lambda executor, body: {}
        """Gives any of `status`, `retry_after_s`, `delay_s` (on the way there) and `is_lost` (the answer)."""

    def set_receiver(self, name, host, **fields):
        self.set(f"receiver.{name}", json.dumps({"url": f"http://{host}.invalid/api/v2/alerts"} | fields))

    def set(self, name, text):
        self._edits += 1
        self.logged.pop(name, None)
        if text:
            self.logged[name], secret = settings.check(name, text, None, str(self._edits))
            if secret:
                credentials.keep(self.folder, secret)
        assert not self.rig.record(records.Setting(name, self.logged.get(name))).error

    def begin_drill(self, recovery):
        """From here on, the gate and the executors play a drill of the cluster that they were."""
        self.rig.record(recovery)
        self.logged = {name: text for name, text in self.logged.items() if self._is_set(name)}
        self.touched.clear()
        for executor in self.executors:
            executor.kill()
            (self.folder / executor.name / "troubles").unlink(missing_ok=True)
            executor.restart()

    def _is_set(self, name):
        return self.rig.gate.memory.controls.setting(name) is not None

    async def call(self, _, url, body, **__):
        if url.host in self.dead_hosts:
            raise NoAnswer(Outcome.UNSENT, "cannot connect")
        fate = self.fate(_CALLER.get(), body)
        status, delay_s = fate.get("status", 200), fate.get("delay_s", 0)
        if status == 200:
            asyncio.get_running_loop().call_later(delay_s, self._arrive, url.host.partition(".")[0], body)
        await asyncio.sleep(min(delay_s, 13) + 0.01)
        if delay_s > 13 or fate.get("is_lost"):
            raise NoAnswer(Outcome.LOST, "no answer")
        return HttpResponse(status, b"", fate.get("retry_after_s", 0), url)

    def _arrive(self, host, body):
        self.arrived.append(body)
        if isinstance(body, list):
            for alert in body:
                fires = datetime.fromisoformat(alert["endsAt"]) > datetime.now(UTC)
                self._note((host, json.dumps(alert["labels"], sort_keys=True)), fires)
        elif "dedup_key" in body:
            incident, opens = (
                (host, body["routing_key"], body["dedup_key"]),
                body["event_action"] == "trigger",
            )
            self.opened += [body] * (opens and incident not in self.open)
            self._note(incident, opens)

    @property
    def incidents(self):
        """(host, routing key, page's key) for each incident that is open."""
        return sorted((*name[:2], page_key(name[2])) for name in self.open if len(name) == 3)

    def _note(self, name, is_open):
        self.touched.add(name)
        (self.open.add if is_open else self.open.discard)(name)

    async def wait(self, seconds):
        for _ in range(seconds):
            await asyncio.sleep(1)
            self.rig.wait(1)

    def run(self, story):
        async def beside_the_executors():
            for executor in self.executors:
                executor.restart()
            await story
            for executor in self.executors:
                executor.kill()

        run_in_virtual_time(beside_the_executors())


@pytest.fixture
def world(tmp_path, monkeypatch):
    async def to_thread(call, *arguments):
        await asyncio.sleep(0.01)
        return call(*arguments)

    clock = SimpleNamespace(monotonic=lambda: asyncio.get_running_loop().time())
    clock.time, world = clock.monotonic, World(tmp_path)
    for module in alertmanager, channel, paging, sender, unresolved:
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(paging, "Fanout", lambda *_: SimpleNamespace(ask=lambda *_: asyncio.sleep(0, {})))
    monkeypatch.setattr(asyncio, "to_thread", to_thread)
    monkeypatch.setattr(unresolved.os, "fsync", lambda _: None)  # No disk loses power here.
    monkeypatch.setattr(Caller, "call", world.call)
    monkeypatch.setattr(lookups, "addresses_of", lambda _: asyncio.sleep(0, []))
    return world
