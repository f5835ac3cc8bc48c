"""Borrowing a checkpoint, from peers that come and go."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch import checkpoints
from galewatch.errors import Unavailable
from galewatch.gate import api, keeper
from galewatch.gate.gate import Gate
from galewatch.gate.keeper import Keeper, Outrun


class Peer:
    machine = SimpleNamespace(name="peer")

    def __init__(self, gate, up):
        self.gate, self.up = gate, up

    async def call(self, method, request, timeout_s):
        if not self.up:
            raise Unavailable("down")
        if method is api.CHECKPOINT:
            return checkpoints.seal(self.gate.checkpoint())
        return SimpleNamespace(saved_position=self.gate.clock.position)


def test_a_peer_that_comes_up_late_is_borrowed_from_and_its_checkpoint_saved_at_once(
    rig, tmp_path, monkeypatch
):
    monkeypatch.setattr(keeper, "REPLAY_POSITIONS_MAX", 100)
    monkeypatch.setattr(keeper, "LOOK_AHEAD_EVERY_S", 0.01)
    rig.send("noise", *[0] * 200)
    as_empty_as_us, late = Peer(Gate(), up=True), Peer(rig.gate, up=False)
    gates = SimpleNamespace(peers=lambda: [as_empty_as_us, late])

    async def run():
        first = Keeper(tmp_path, gates)
        await first.borrow_if_behind()
        assert first.gate.clock.position == 0
        late.up = True
        with pytest.raises(Outrun):
            await asyncio.wait_for(first.keep_looking_ahead(), 60)
        await Keeper(tmp_path, gates).borrow_if_behind()

    asyncio.run(run())
    assert Keeper(tmp_path, gates).gate.clock.position == rig.head
