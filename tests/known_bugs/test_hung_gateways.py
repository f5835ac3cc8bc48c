"""What a machine's status says of a gateway that has stopped reporting."""

import asyncio
from unittest import mock

import pytest

from galewatch.gateway.api.status import read_status
from galewatch.gateway.backend.siblings import MISSED_REPORTS_MAX, Siblings
from galewatch.gateway.backend.unmatched import Unmatched
from tests.gateway.intake.test_siblings import report
from tests.wire.test_rpc import make_site


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 836")
def test_a_silent_gateway_is_named_before_it_is_restarted(tmp_path):
    async def scenario():
        first = Siblings(make_site(tmp_path), mock.AsyncMock(), Unmatched())
        await first._on_report(report(1, 0, 0))
        for _ in range(MISSED_REPORTS_MAX):
            await first.keep(2)
        well = mock.Mock(waiting_for=None, prefix=0, troubles=[], present=[], **{"committed.position": 0})
        well.expired.position = 0
        backend, answer = mock.Mock(siblings=first), mock.AsyncMock(return_value=well)
        backend.log.status = backend.supervisor.status = backend.gates.ask = answer
        backend.executor.call = backend.replicas.call = answer
        backend.settings.controls = None
        return await read_status(backend)

    assert "gateway #1" in repr(asyncio.run(scenario()))
