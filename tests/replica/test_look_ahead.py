"""A worker that is reading a long log, when a peer with a checkpoint comes up or the inventory grows."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch import checkpoints
from galewatch.cluster.config import Machine
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.replica import api, peers, worker
from tests.replica.scribe import Scribe, held


class CaughtUp(Exception):
    pass


def test_it_stops_reading_and_takes_the_checkpoint(tmp_path, monkeypatch):
    scribe = Scribe()
    (stated,) = scribe.say("burn_in", 1, host="h0")
    scribe.say("hw_errors", *[0] * 300, host="h1")
    sealed, read_from = checkpoints.seal(scribe.replica(zone=1).checkpoint()), []
    scribe.say("burn_in", 1, host="h2")
    here, there = (Machine(f"n{zone}", "127.0.0.1", 7000 + 10 * zone, zone, True) for zone in range(2))

    async def entries(first, *_):
        """The log's middle never arrives, so only a checkpoint can get the worker past it."""
        read_from.append(first)
        if 10 < first < 290:
            await asyncio.Event().wait()
        return scribe.entries[first - 1 : first]

    async def entries_at(position, _):
        return scribe.entries[position - 1 : position]

    async def ask_gate(method, *_):
        if method is gate_api.OPEN_FEED:
            raise CaughtUp
        if method is gate_api.ASSIGNMENT:
            return gate_api.Assignment(1, scribe.world.packed, scribe.world.groups, [here, there])
        status = SimpleNamespace(index=scribe.head, position=scribe.head, version=1)
        return [] if method is gate_api.RETRACTIONS else status

    async def ask_peer(method, *_):
        if read_from.count(11) < 2:
            raise Unavailable("still down, at the start and at the first look")
        return sealed if method is api.CHECKPOINT else None

    monkeypatch.setattr(checkpoints, "REPLAY_POSITIONS_MAX", 100)
    monkeypatch.setattr(checkpoints, "LOOK_AHEAD_EVERY_S", 0.05)
    monkeypatch.setattr(
        worker, "LogClient", lambda _: SimpleNamespace(entries=entries, entries_at=entries_at)
    )
    monkeypatch.setattr(worker, "GateClient", lambda *_: SimpleNamespace(ask=ask_gate))
    monkeypatch.setattr(peers, "Link", lambda *_: SimpleNamespace(call=ask_peer))
    cluster = SimpleNamespace(divergence_max=16)
    behind = worker.Worker(
        SimpleNamespace(machine=here, data=tmp_path, cluster=cluster, locate=lambda m: m), None
    )
    with pytest.raises(CaughtUp):
        asyncio.run(asyncio.wait_for(behind._follow(gate_api.Session("n0", "s"), None), 20))
    assert behind._memory.position == scribe.head
    assert held(behind._memory, "fact") == held(behind._memory, "fact", target="h2") == [1]
    assert read_from.count(stated) == 1, "a look that found nothing must not start the reading over"


def test_it_starts_over_if_the_inventory_grew_after_its_assignment(tmp_path, monkeypatch):
    assigned, scribe = Scribe(hosts=40).world, Scribe(hosts=80)
    scribe.say("launch", 1, tenant="t3")
    assert scribe.series("launch", tenant="t3") >= assigned.catalog.size
    here = Machine("n0", "127.0.0.1", 7000, 0, True)

    async def entries(first, *_):
        return scribe.entries[first - 1 :]

    async def ask_gate(method, *_):
        if method is gate_api.ASSIGNMENT:
            return gate_api.Assignment(1, assigned.packed, assigned.groups, [here])
        return SimpleNamespace(index=scribe.head, position=scribe.head, version=2)

    monkeypatch.setattr(worker, "LogClient", lambda _: SimpleNamespace(entries=entries))
    monkeypatch.setattr(worker, "GateClient", lambda *_: SimpleNamespace(ask=ask_gate))
    cluster = SimpleNamespace(divergence_max=16)
    behind = worker.Worker(
        SimpleNamespace(machine=here, data=tmp_path, cluster=cluster, locate=lambda m: m), None
    )
    with pytest.raises(Unavailable, match="inventory"):
        asyncio.run(behind._follow(gate_api.Session("n0", "s"), None))
    assert behind._memory.index == 0
