"""A worker goes on joining, whatever ended its last session."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.errors import Unavailable
from galewatch.replica.server.worker import Worker


class Rebuffed(Worker):
    """Two sessions end at once, and the third join stops the test."""

    def __init__(self):
        self._name, self._waiting_for = "n6", None
        self._site = SimpleNamespace(machine=SimpleNamespace(holds_log=False))
        self._gates = SimpleNamespace(append=self._join)
        self.cancellations_at_join = []

    async def _join(self, _):
        self.cancellations_at_join.append(asyncio.current_task().cancelling())
        if len(self.cancellations_at_join) == 3:
            raise EOFError
        return SimpleNamespace(index=1)

    async def _follow(self, *_):
        raise Unavailable("n6's session has ended")

    async def _keep_reporting(self, _):
        pass

    async def _keep_comparing(self):
        pass

    async def _keep_fetching(self):
        pass


def test_a_failed_session_leaves_no_cancellation_for_the_next_timeout_to_take_as_its_own():
    worker = Rebuffed()
    with pytest.raises(EOFError):
        asyncio.run(worker._keep_in_session())
    assert worker.cancellations_at_join == [0, 0, 0]
