"""What sources, senders and reasoners are known to get wrong."""

import asyncio
import sys
from types import SimpleNamespace

import pytest

from galewatch.discovery.guard import Guard
from galewatch.discovery.table import Table
from galewatch.policy.inventory import Host, Inventory
from galewatch.replica.models import setting
from tests.models.scene import machine, outcome_of, setting_for


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("bug 471: a host that a held-back list lacks stays ready, and so widens the budgets")
def test_471_hosts_that_are_held_back_widen_no_budget():
    def fleet(size):
        return Table(Inventory([Host(f"h{n}", "r") for n in range(size)], [], []))

    admitted = Guard().admit(fleet(20), fleet(80), (), 0)
    assert sum(host.ready for host in admitted.hosts.values()) == 20


@known("bug 473: an exit in a task that the reasoner began passes through the event loop")
def test_473_a_reasoner_that_calls_exit_in_a_task_abstains(monkeypatch):
    async def look_up():
        sys.exit(1)

    async def reason(_):
        await asyncio.gather(look_up())

    async def scene():
        return (await outcome_of(machine().open(setting_for("python:x")))).outcome

    point = SimpleNamespace(load=lambda: lambda _: SimpleNamespace(reason=reason))
    monkeypatch.setattr(setting, "entry_point", lambda _: point)
    try:
        outcome = asyncio.run(scene())
    except SystemExit:
        outcome = "the loop ended"
    assert outcome == "failed"
