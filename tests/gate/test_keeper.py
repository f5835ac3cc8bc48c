"""Borrowing a checkpoint, from peers that come and go."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from galewatch import checkpoints
from galewatch.cluster.config import Machine
from galewatch.errors import Unavailable
from galewatch.gate import api, client
from galewatch.gate.gate import Gate
from galewatch.gate.server.checkpointer import Keeper, Outrun


class Peer:
    machine = SimpleNamespace(name="peer")

    def __init__(self, gate, up):
        self.gate, self.up, self.lent = gate, up, 0

    async def call(self, method, request, timeout_s):
        if not self.up:
            raise Unavailable("down")
        if method is api.CHECKPOINT:
            self.lent += 1
            return checkpoints.seal(self.gate.checkpoint())
        return SimpleNamespace(saved_position=self.gate.clock.position)


def test_a_peer_that_comes_up_late_is_borrowed_from_and_its_checkpoint_saved_at_once(
    rig, tmp_path, monkeypatch
):
    monkeypatch.setattr(checkpoints, "REPLAY_POSITIONS_MAX", 100)
    monkeypatch.setattr(checkpoints, "LOOK_AHEAD_EVERY_S", 0.01)
    rig.send("noise", *[0] * 200)
    as_empty_as_us, late = Peer(Gate(), up=True), Peer(rig.gate, up=False)
    gates = SimpleNamespace(
        peers=lambda: [as_empty_as_us, late], checkpoint_of=lambda _: late.call(api.CHECKPOINT, None, 30)
    )

    site = SimpleNamespace(data=tmp_path, machine=SimpleNamespace(zone=0))

    async def run():
        first = Keeper(site, gates)
        await first.borrow_if_behind()
        assert first.gate.clock.position == 0
        late.up = True
        with pytest.raises(Outrun):
            await asyncio.wait_for(first.keep_looking_ahead(), 60)
        await first.borrow_if_behind()

    asyncio.run(run())
    assert Keeper(site, gates).gate.clock.position == rig.head
    assert late.lent == 1


def test_a_gate_that_is_behind_saves_at_every_third_turn(tmp_path):
    keeper = Keeper(SimpleNamespace(data=tmp_path, machine=SimpleNamespace(zone=0)), None)
    assert [bool(keeper._capture_unless_behind()) for _ in range(6)] == [False, False, True] * 2
    keeper.gate.clock.time = time.time() + 600
    assert keeper._capture_unless_behind()


def test_a_gate_starts_although_its_peer_lost_power_while_lending_a_checkpoint(tmp_path, monkeypatch):
    asked = []

    class Dying:
        """Answers one question. After that, only a short call's time limit is ever reached."""

        def __init__(self, site, machine, port):
            self.machine = machine

        async def call(self, method, request, timeout_s):
            asked.append(method)
            if len(asked) == 1:
                return SimpleNamespace(saved_position=2 * checkpoints.REPLAY_POSITIONS_MAX)
            if timeout_s > client.SILENT_AFTER_S:
                await asyncio.Event().wait()
            raise Unavailable("no answer")

        def close(self):
            pass

    monkeypatch.setattr(client, "Link", Dying)
    monkeypatch.setattr(client, "_REVIEW_EVERY_S", 3600)
    here, peer = (Machine(f"n{zone}", "127.0.0.1", 7000 + 10 * zone, zone, True) for zone in range(2))
    site = SimpleNamespace(
        data=tmp_path, machine=here, cluster=SimpleNamespace(log_machines=[here, peer]), locate=lambda m: m
    )
    starting = Keeper(site, client.GateClient(site, None))
    asyncio.run(asyncio.wait_for(starting.borrow_if_behind(), 20))
    assert api.CHECKPOINT in asked
    assert starting.gate.clock.position == 0
