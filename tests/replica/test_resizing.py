"""Machines that choose a new number of workers, when an edit takes the fleet past what one can carry."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.cluster import sizing
from galewatch.cluster.config import ZONES, Machine
from galewatch.errors import Unavailable
from galewatch.gate.api import Assignment
from galewatch.replica.server import worker as serving
from galewatch.replica.server import worker_pool


def seconds_until_it_leaves_its_session(zone, series, had_fleet=True):
    async def sleep(seconds):
        slept.append(seconds)

    slept, local_machine = [], SimpleNamespace(machine=Machine("n", "localhost", 1, zone, True), fixed={})
    with (
        mock.patch.object(worker_pool, "MachineClient"),
        mock.patch.object(sizing, "usable_cores", return_value=8),
        mock.patch.object(serving, "time", SimpleNamespace(monotonic=lambda: sum(slept))),
        mock.patch.object(serving, "asyncio", SimpleNamespace(sleep=sleep)),
    ):
        worker = mock.AsyncMock(
            _local_machine=local_machine,
            _worker_pool=worker_pool.WorkerPool(local_machine),
            _had_fleet=had_fleet,
        )
        worker._gates.ask.return_value = Assignment(1200, [], crew=1, series=series, share=1.0, position=1)
        with pytest.raises(Unavailable, match="another number of workers"):
            asyncio.run(serving.Worker._keep_asking(worker, has_groups=True))
    return sum(slept)


@pytest.mark.parametrize("series", [480_000, 610_000, 4_000_000])
def test_zones_take_turns_to_change_their_workers(series):
    assert len({seconds_until_it_leaves_its_session(zone, series) for zone in range(ZONES)}) == ZONES


def test_no_zone_waits_to_take_up_the_first_inventory():
    assert len({seconds_until_it_leaves_its_session(zone, 4_000_000, False) for zone in range(ZONES)}) == 1
