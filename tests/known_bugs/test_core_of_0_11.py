"""What a tester of the core found before 0.11.0: journal/tests/0.11.0-core.md."""

import asyncio
from unittest import mock

from galewatch.errors import Unavailable
from galewatch.replica.server.feeder import Feeder
from galewatch.replica.server.feeding.shares import WorkerShare
from tests.known_bugs.staging import with_control


@with_control("is_closed", False, True, "5201: a feeder counts only the workers whose shares are open")
def test_5201_a_zone_whose_only_worker_is_far_behind_is_not_current(is_closed):
    async def is_current():
        feeder, share = Feeder(mock.Mock(), mock.Mock()), WorkerShare("n6", 0)
        feeder._by_token["token"], feeder._absorbed[share] = share, 0
        feeder._forget_closed([] if is_closed else [share])
        try:
            await feeder._await_workers((1000, 0.0))
        except Unavailable:
            return False
        return True

    assert not asyncio.run(is_current())
