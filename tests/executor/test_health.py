"""A process that hangs is a trouble of its machine."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.errors import Unavailable
from galewatch.executor import health
from tests.executor.test_settings import site_in


def answering(**fields):
    async def answer(*_):
        return SimpleNamespace(troubles=[], unpaged=[], **fields)

    return SimpleNamespace(status=answer, ask=answer, call=answer)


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
        watch = health.Health(site_in(tmp_path), answering(leader=leader), answering())
        watch._supervisor = watch._replicas = answering()
        watch._discovery = SimpleNamespace(call=silence)
        return await watch.troubles(discovers)

    monkeypatch.setattr(health, "OUTAGE_S", 0)
    assert [trouble.key for trouble in asyncio.run(scenario())] == keys
