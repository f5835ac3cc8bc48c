"""Bugs in the pacing of facts and deploy notices that are still open."""

import asyncio
import contextlib

import pytest

from galewatch.errors import Unavailable
from galewatch.gateway.statements import Statements
from tests.gateway.test_shares import StuckGates


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 340: the gates' lag is blamed on the facts"
)
def test_340_one_scrape_of_10_000_hosts_facts_passes_gates_that_are_behind_for_another_reason(monkeypatch):
    monkeypatch.setattr("galewatch.gateway.statements.PATIENCE_S", 0.1)

    async def requests_taken():
        statements, taken = Statements(StuckGates()), 0
        running = asyncio.create_task(statements.run())
        for _ in range(10):
            with contextlib.suppress(Unavailable):
                async with statements.turn(1000, is_flood=True):
                    taken += 1
        running.cancel()
        return taken

    assert asyncio.run(requests_taken()) == 10
