"""A machine without a log asks a member for the log's status."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from galewatch.cluster.config import Machine
from galewatch.log import client
from galewatch.log.entries import LogStatus


def test_a_worker_does_not_report_a_members_disk_as_its_own(monkeypatch):
    member, worker = Machine("n1", "localhost", 20, 0, True), Machine("n6", "localhost", 40, 0, False)
    status = LogStatus(ready=True, leader="n1", term=1, committed=None, free_bytes=10**9, disk_days_left=0.1)
    link = SimpleNamespace(call=AsyncMock(return_value=status))
    router = SimpleNamespace(machines={"n1": member}, former=(), link=lambda *_: link)
    monkeypatch.setattr(client, "Router", lambda _: router)
    told = asyncio.run(client.LogClient(SimpleNamespace(machine=worker)).status())
    assert (told.leader, told.free_bytes, told.disk_days_left) == ("n1", None, None)
