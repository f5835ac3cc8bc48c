"""A machine's trouble pages, across a restart of its executor."""

import asyncio
import builtins
import errno
import itertools
import json
import os
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from galewatch.actuators import credentials
from galewatch.actuators.receivers import setting
from galewatch.cluster.config import Machine
from galewatch.executor import channel, deliveries, paging, traces, troubles
from galewatch.trouble import Trouble
from tests.executor.receiver import running_receiver


@pytest.fixture(autouse=True)
def hurried(monkeypatch):
    async def ask(*_):
        return {}

    monkeypatch.setattr(paging, "Fanout", lambda *_: SimpleNamespace(ask=ask))
    monkeypatch.setattr(paging, "LOOK_EVERY_S", 0.01)
    monkeypatch.setattr(paging, "RESEND_RESOLVES_EVERY_S", 0.4)
    monkeypatch.setattr(troubles, "GRACE_S", 0)
    monkeypatch.setattr(troubles, "LINGER_S", 0.1)


def settings_of(pager, **receivers):
    named = {f"receiver.{name}": one for name, one in receivers.items()}
    return SimpleNamespace(pager=pager, receivers=named, console="https://console")


def run_executor(folder, pager, present, until, settings=None):
    async def gather():
        return present

    async def scenario():
        machine = Machine("n1", "localhost", 1, 0, True)
        local_machine = SimpleNamespace(
            machine=machine,
            folder=folder,
            data=folder,
            cluster=SimpleNamespace(id="c", name="", alertname="", generation=0, machines=[]),
        )
        pages = paging.Paging(
            local_machine, None, None, settings or settings_of(f"{pager.url}/api/v2/alerts")
        )
        async with asyncio.timeout(30), asyncio.TaskGroup() as tasks:
            jobs = (
                pages.follow_machine(gather),
                pages.keep_sending(tasks),
                pages.keep_saving(),
                pages.keep_resolving(),
            )
            running = list(map(tasks.create_task, jobs))
            while not until():
                await asyncio.sleep(0.01)
            for task in running:
                task.cancel()
        for sender in pages.senders():
            await sender.close()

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


DOWN = [Trouble("actuator", "It is down.")]


def is_resolved(pager):
    return pager.taken and datetime.fromisoformat(pager.taken[-1][0]["endsAt"]) < datetime.now(UTC)


def test_a_page_is_resolved_though_its_executor_died_the_moment_it_was_sent(tmp_path, monkeypatch):
    monkeypatch.setattr(paging, "SAVE_PATIENCE_S", 30)
    present, looks = [], itertools.count()

    def is_sent():
        present[:] = DOWN * (next(looks) > 2)  # The trouble begins between two savings.
        return pager.taken

    with running_receiver() as pager:
        run_executor(tmp_path, pager, present, is_sent)
        run_executor(tmp_path, pager, [], lambda: is_resolved(pager))


def test_a_page_is_resolved_though_its_disk_was_full(tmp_path, monkeypatch):
    def only_in_place(opener):
        def guarded(path, *more, **options):
            if str(path).startswith(str(tmp_path)) and not os.path.exists(path):
                raise OSError(errno.ENOSPC, "No space left on device")
            return opener(path, *more, **options)

        return guarded

    with running_receiver() as pager:
        run_executor(tmp_path, pager, [], (tmp_path / "troubles").exists)
        size = (tmp_path / "troubles").stat().st_size
        with monkeypatch.context() as full:
            full.setattr(os, "open", only_in_place(os.open))
            full.setattr(builtins, "open", only_in_place(open))
            run_executor(tmp_path, pager, DOWN, lambda: pager.taken)
        assert (tmp_path / "troubles").stat().st_size == size
        run_executor(tmp_path, pager, [], lambda: is_resolved(pager))


def test_a_page_is_kept_until_every_peer_has_its_resolve(tmp_path):
    with running_receiver() as first, running_receiver() as second:
        both = settings_of(f"{first.url}/api/v2/alerts {second.url}/api/v2/alerts")
        run_executor(tmp_path, first, DOWN, lambda: first.taken and second.taken, both)
        refused = []
        second.answer = lambda body: (refused.append(body) or 503, {})
        run_executor(tmp_path, first, [], lambda: is_resolved(first) and len(refused) > 2, both)
        second.answer = lambda _: (200, {})
        run_executor(tmp_path, first, [], lambda: is_resolved(second), both)


def test_a_trouble_that_stands_is_sent_to_a_pager_that_is_set_later(tmp_path, caplog):
    settings = settings_of("")

    def is_sent():
        if "page: " in caplog.text:
            settings.pager = pager.url
        return pager.taken

    with running_receiver() as pager:
        run_executor(tmp_path, pager, [Trouble("actuator", "It is down.")], is_sent, settings)
    assert "It is down." in pager.taken[0]["summary"]


def test_a_trouble_goes_to_the_receivers_that_match_it_and_is_resolved_after_a_restart(tmp_path):
    def logged(**fields):
        text, taken = setting.check(json.dumps(fields), "file")
        if taken:
            credentials.keep(tmp_path, taken)
        return text

    with running_receiver() as duty, running_receiver() as others:
        settings = settings_of(
            "",
            duty=logged(type="pagerduty", url=duty.url, routing_key="k", where=["page=trouble"]),
            team=logged(type="webhook", url=others.url, where=["team=db"]),
            chat=logged(type="slack", url=others.url, gets="notices"),
        )
        run_executor(tmp_path, None, DOWN, lambda: duty.taken, settings)
        run_executor(tmp_path, None, [], lambda: len(duty.taken) > 1, settings)
    (key,) = {event["dedup_key"] for event in duty.taken}
    assert key.startswith("trouble actuator n1 (c/0/")
    assert [event["event_action"] for event in duty.taken] == ["trigger", "resolve"]
    assert others.taken == []


@pytest.mark.parametrize("old_key_works", [True, False])
def test_a_trouble_is_also_resolved_under_the_routing_key_that_it_was_first_sent_with(
    tmp_path, monkeypatch, old_key_works
):
    monkeypatch.setattr(traces, "RETRY_MAX_S", 0)
    monkeypatch.setattr(deliveries, "REQUEUE_EVERY_S", 0)
    settings, present, seen = settings_of(""), list(DOWN), []
    wanted = ["trigger old", "trigger new", "resolve new"]
    wanted += ["resolve old"] * (1 if old_key_works else channel.FORMER_TRIES)

    def answer(body):
        seen.append(f"{body['event_action']} {body['routing_key']}")
        return (400 if seen[-1] == "resolve old" and not old_key_works else 202), {}

    def is_over():
        settings.receivers = {"receiver.duty": logged["new" if seen else "old"]}
        if "trigger new" in seen:
            present.clear()
        return len(seen) >= len(wanted) and "actuator" not in (tmp_path / "troubles").read_text()

    with running_receiver() as duty:
        duty.answer, logged = answer, {}
        for key in "old", "new":
            given = {"type": "pagerduty", "url": duty.url, "routing_key": key}
            logged[key], taken = setting.check(json.dumps(given), key)
            credentials.keep(tmp_path, taken)
        run_executor(tmp_path, None, present, is_over, settings)
    assert seen[:2] + sorted(seen[2:]) == wanted
