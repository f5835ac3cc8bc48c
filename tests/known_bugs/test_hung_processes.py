"""Processes that hang or end, and what the others make of that."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from galewatch.errors import Unavailable
from galewatch.executor import health
from galewatch.gateway.backend.siblings import MISSED_REPORTS_MAX, Report, Siblings
from tests.executor.test_health import answering
from tests.executor.test_settings import site_in
from tests.known_bugs.staging import with_control


@with_control("hung", "_discovery", "_replicas", "2083: only the first worker reports a silent worker")
def test_2083_a_process_that_does_not_answer_is_a_trouble(tmp_path, monkeypatch, hung):
    async def troubles():
        watch = health.Health(site_in(tmp_path), answering(leader="n1"), answering())
        watch._supervisor = watch._replicas = watch._discovery = answering()
        setattr(watch, hung, SimpleNamespace(call=mock.AsyncMock(side_effect=Unavailable("no answer"))))
        return await watch.troubles(discovers=True)

    monkeypatch.setattr(health, "OUTAGE_S", 0)
    assert asyncio.run(troubles())


@with_control("has_reported", True, False, "2083: the first gateway watches only those that it has heard")
def test_2083_a_hung_second_gateway_is_restarted(tmp_path, has_reported):
    async def watch():
        first = Siblings(site_in(tmp_path), supervisor, None)
        if has_reported:
            await first._on_report(Report(1, 0, {}, None))
        for _ in range(4 * MISSED_REPORTS_MAX):
            await first.keep(2)

    supervisor = mock.AsyncMock()
    asyncio.run(watch())
    assert mock.call("gateway", 1) in supervisor.run.call_args_list
