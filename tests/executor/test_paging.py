"""A machine's trouble pages, across a restart of its executor."""

import asyncio
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from galewatch.cluster.config import Machine
from galewatch.executor import paging, troubles
from galewatch.trouble import Trouble
from tests.executor.receiver import running_receiver


@pytest.fixture(autouse=True)
def hurried(monkeypatch):
    async def ask(*_):
        return {}

    monkeypatch.setattr(paging, "Fanout", lambda *_: SimpleNamespace(ask=ask))
    monkeypatch.setattr(paging, "LOOK_EVERY_S", 0.01)
    monkeypatch.setattr(troubles, "GRACE_S", 0)
    monkeypatch.setattr(troubles, "LINGER_S", 0.1)


def run_executor(folder, pager, present, until, settings=None):
    async def gather():
        return present

    async def scenario():
        machine = Machine("n1", "localhost", 1, 0, True)
        site = SimpleNamespace(
            machine=machine, folder=folder, data=folder, cluster=SimpleNamespace(machines=[])
        )
        pages = paging.Paging(
            site, None, None, settings or SimpleNamespace(pager=f"{pager.url}/api/v2/alerts")
        )
        async with asyncio.timeout(30), asyncio.TaskGroup() as tasks:
            jobs = pages.follow_machine(gather), pages.keep_sending(tasks), pages.keep_saving()
            running = list(map(tasks.create_task, jobs))
            while not until():
                await asyncio.sleep(0.01)
            for task in running:
                task.cancel()
        await pages._pager.close()

    asyncio.run(scenario())


def test_a_trouble_that_went_during_a_restart_is_resolved(tmp_path):
    def is_saved():
        return (tmp_path / "troubles").exists() and "actuator" in (tmp_path / "troubles").read_text()

    with running_receiver() as pager:
        run_executor(
            tmp_path, pager, [Trouble("actuator", "It is down.")], lambda: pager.taken and is_saved()
        )
        run_executor(tmp_path, pager, [], lambda: not is_saved())
    sent = [
        (one["labels"]["key"], datetime.fromisoformat(one["endsAt"]) < datetime.now(UTC))
        for (one,) in pager.taken
    ]
    assert sent == [("trouble actuator n1", False), ("trouble actuator n1", True)]


def test_a_trouble_that_stands_is_sent_to_a_pager_that_is_set_later(tmp_path, caplog):
    settings = SimpleNamespace(pager="")

    def is_sent():
        if "page: " in caplog.text:
            settings.pager = pager.url
        return pager.taken

    with running_receiver() as pager:
        run_executor(tmp_path, pager, [Trouble("actuator", "It is down.")], is_sent, settings)
    assert "It is down." in pager.taken[0]["summary"]
