"""A machine whose gate is behind asks another zone's, as it would if that gate were dead."""

import asyncio
from unittest import mock

import pytest

from galewatch.errors import Unavailable
from galewatch.gate import api, client
from tests.scale.test_pace import turns
from tests.scale.test_sizing import local_machine_of


class Gates(client.GateClient):
    def __init__(self):
        super().__init__(local_machine := local_machine_of(["a"] * 5), mock.AsyncMock())
        self._log.members.return_value = local_machine.cluster.machines
        self.own, self.behind, self.asked = local_machine.machine, set(), []

    def _link(self, member, port=None):
        async def call(method, *_):
            self.asked += [member] * (method is not api.REACH)
            if member in self.behind:
                raise Unavailable(f"{member.name}'s {api.BEHIND}")
            return member

        return mock.Mock(call=call, start=lambda *arguments: asyncio.ensure_future(call(*arguments)))

    async def read(self):
        await turns()
        return await self.ask_any(api.OVERVIEW, api.OverviewWanted(1))


def test_only_one_read_waits_for_a_gate_that_is_behind_and_none_fails(monkeypatch):
    async def scene():
        gates = Gates()
        gates.behind = {gates.own}
        for _ in range(5):
            assert await gates.read() != gates.own
        assert gates.asked.count(gates.own) == 1
        gates.behind = set()
        assert await gates.read() == gates.own

    monkeypatch.setattr(client, "_WATCH_EVERY_S", 0)
    asyncio.run(scene())


def test_a_read_waits_for_two_gates_at_most_and_the_next_goes_to_others():
    async def scene():
        gates = Gates()
        gates.behind = set(gates._members)
        for asked in 2, 4:
            with pytest.raises(Unavailable, match=api.BEHIND):
                await gates.read()
            assert len(gates.asked) == len(set(gates.asked)) == asked

    asyncio.run(scene())
