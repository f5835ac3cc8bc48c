"""Gateways go at the pace of the workers, as well as that of the gates."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from galewatch.replica.server.worker import Worker
from tests.wire.test_rpc import make_local_machine


async def turns():
    for _ in range(20):
        await asyncio.sleep(0)


def test_gateways_wait_for_a_members_own_worker_while_it_follows_the_log(tmp_path):
    async def scene():
        worker = Worker(make_local_machine(tmp_path), mock.Mock())
        worker._stances = SimpleNamespace(index=1)
        await worker._feeder._reach(5)
        worker._is_following = True
        waiting = asyncio.create_task(worker._feeder._reach(5))
        await turns()
        assert not waiting.done()
        worker._stances.index = 5
        worker._notifier.notify()
        await waiting

    asyncio.run(scene())
