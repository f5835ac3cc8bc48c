"""`policy test` folds what the gates folded."""

import asyncio
from unittest import mock

import msgspec
from aiohttp.test_utils import make_mocked_request

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.gateway.api import configuration
from galewatch.gateway.http.http import BACKEND
from galewatch.log.entries import Entry
from tests.gate.rig import Rig


def test_an_entry_that_was_set_aside_is_not_replayed(monkeypatch):
    rig = Rig()
    rig.fail("h5", "h15")
    stored, world = rig.entries[-2:], rig.gate.world
    backend = mock.AsyncMock()
    backend.log.barrier.return_value = mock.Mock(index=stored[-1].index, position=rig.head)
    backend.log.entries_at.return_value = stored
    backend.log.attested.return_value.set_aside = [stored[0].index]
    monkeypatch.setattr(configuration, "authorize", lambda *_: "ann")
    request = make_mocked_request("GET", "/v1/replay/entries", app={BACKEND: backend})
    body = asyncio.run(configuration.get_entries.__wrapped__(request)).body

    replay = Rehearsal(world.policy, world.topology.inventory(), rig.time - 1, catalog=world.catalog)
    for entry in msgspec.msgpack.decode(body, type=list[Entry]):
        replay.replay(entry)
    replay.run_until(rig.time + 15)
    assert {action.target for action in replay.actions.values()} == {"h15"}
