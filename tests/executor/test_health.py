"""A process that hangs is a trouble of its machine."""

import asyncio
import dataclasses
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.executor import health
from tests.executor.test_settings import local_machine_in


def answering(**fields):
    async def answer(*_):
        return SimpleNamespace(troubles=[], unpaged=[], **fields)

    members = mock.AsyncMock(return_value=[])
    return SimpleNamespace(status=answer, ask=answer, call=answer, members=members, is_silent=False)


@pytest.mark.parametrize(
    ("discovers", "leader", "keys"),
    [(True, "n1", ["discovery_silent"]), (False, "n1", []), (True, None, ["no_quorum"])],
)
def test_a_silent_discovery_is_named_unless_something_else_explains_it(
    tmp_path, monkeypatch, discovers, leader, keys
):
    async def silence(*_):
        raise Unavailable("no answer")

    async def scenario():
        watch = health.MachineHealth(local_machine_in(tmp_path), answering(leader=leader), answering())
        watch._supervisor = watch._replicas = answering()
        watch._discovery = SimpleNamespace(call=silence)
        return await watch.troubles(discovers)

    monkeypatch.setattr(health, "OUTAGE_S", 0)
    assert [trouble.key for trouble in asyncio.run(scenario())] == keys


@pytest.mark.parametrize("hung", ["worker", "supervisor"])
def test_a_first_worker_or_a_supervisor_that_does_not_answer_is_named(tmp_path, monkeypatch, hung):
    async def scenario():
        watch = health.MachineHealth(local_machine_in(tmp_path), answering(leader="n1"), answering())
        silent = SimpleNamespace(call=mock.AsyncMock(side_effect=Unavailable("no answer")))
        links = {"worker": answering(), "supervisor": answering(), hung: silent}
        watch._replicas, watch._supervisor._link = links.values()
        return await watch.troubles(discovers=False)

    monkeypatch.setattr(health, "OUTAGE_S", 0)
    assert [trouble.key for trouble in asyncio.run(scenario())] == [f"{hung}_silent"]


@pytest.mark.parametrize("has_quorum", [False, True])
def test_a_machine_with_no_log_says_when_it_reaches_no_majority(tmp_path, monkeypatch, has_quorum):
    async def barrier():
        if not has_quorum:
            raise Unavailable("no answer")

    async def scenario():
        local_machine = local_machine_in(tmp_path)
        local_machine = dataclasses.replace(
            local_machine, machine=replace(local_machine.machine, holds_log=False)
        )
        watch = health.MachineHealth(local_machine, SimpleNamespace(barrier=barrier), answering())
        watch._supervisor = watch._replicas = answering()
        return await watch.troubles(False)

    monkeypatch.setattr(health, "OUTAGE_S", 0)
    assert [trouble.key for trouble in asyncio.run(scenario())] == ["no_quorum"] * (not has_quorum)
