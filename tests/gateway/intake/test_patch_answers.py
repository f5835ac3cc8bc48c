"""Patches share calls to the gate, and each still gets its own answer."""

import asyncio
from collections import namedtuple
from unittest import mock

import pytest

from galewatch.errors import Unavailable
from galewatch.gate import client
from galewatch.gate.api import Lookup
from galewatch.gate.client import GateClient
from galewatch.gate.patch_answers import PatchAnswerStream
from galewatch.gate.state.memory import OrderAnswer

Member = namedtuple("Member", "name")


def stream(gates=("sound",)):
    """Returns the calls to the sound gate too."""

    async def ask(gate, awaited):
        if gate == "down":
            raise Unavailable("down")
        if gate != "sound":
            assert gate not in held
            held.add(gate)
            await asyncio.Future()
        calls.put_nowait((awaited, reply := asyncio.Future()))
        return await reply

    calls, held = asyncio.Queue(), set()
    return PatchAnswerStream(lambda: gates, ask), calls


def test_patches_share_a_call_and_none_waits_for_a_later_patch_or_is_answered_unconfirmed():
    async def scenario():
        answers, calls = stream()
        waits = {index: answers.wait_for(Lookup(index, index), 3600) for index in (7, 5, 9)}
        asked, reply = await calls.get()
        waits[8] = answers.wait_for(Lookup(8, 8), 3600)
        runs = [
            (4, OrderAnswer(position=6)),
            (7, OrderAnswer(error="conflict")),
            (8, OrderAnswer(position=9)),
        ]
        reply.set_result((7, runs))
        assert (asked, (await waits[5]).position, (await waits[7]).error) == (Lookup(5, 5), 5, "conflict")
        asked, reply = await calls.get()
        assert asked == Lookup(8, 8) and calls.empty() and not waits[9].done()

    asyncio.run(scenario())


def test_each_patch_has_its_own_patience():
    async def scenario():
        answers, calls = stream()
        hasty, patient = answers.wait_for(Lookup(1, 1), 0), answers.wait_for(Lookup(2, 2), 3600)
        (await calls.get())[1].set_exception(Unavailable("behind"))
        assert await hasty is None
        asked, reply = await calls.get()
        reply.set_result((2, [(2, OrderAnswer(position=2))]))
        assert (asked, (await patient).position) == (Lookup(2, 2), 2)

    asyncio.run(scenario())


@pytest.mark.parametrize("nearer", [["behind"], ["behind", "behind too"], ["down", "behind"]])
def test_a_patch_is_answered_by_whichever_gate_has_come_so_far(nearer):
    async def scenario():
        answers, calls = stream([*nearer, "sound"])
        for index in 1, 2:
            waiting = answers.wait_for(Lookup(index, index), 3600)
            (await calls.get())[1].set_result((index, [(index, OrderAnswer(position=index))]))
            assert (await waiting).position == index

    asyncio.run(asyncio.wait_for(scenario(), 20))


def test_no_other_gate_is_asked_while_the_nearest_is_prompt(monkeypatch):
    async def ask(gate, awaited):
        asked.append(gate)
        await asyncio.sleep(0.01)
        return 2, [(1, OrderAnswer(position=2))]

    async def scenario():
        answers = PatchAnswerStream(lambda: ["near", "far"], ask)
        for index in 1, 2:
            await answers.wait_for(Lookup(index, index), 3600)

    asked = []
    monkeypatch.setattr("galewatch.gate.patch_answers.SECOND_GATE_AFTER_S", 3600)
    asyncio.run(scenario())
    assert asked == ["near", "near"]


def test_the_nearest_of_the_gates_that_marked_last_is_asked_first():
    async def ask(method, gate, first):
        asked.append(gate.name)
        return (first.index, [(first.number, OrderAnswer(position=first.number))]), ["n4", "n3"]

    async def scenario():
        with (
            mock.patch.object(GateClient, "_nearest_first", return_value=members),
            mock.patch.object(client, "roster"),
        ):
            gates = GateClient(None, None)
        gates._try = ask
        for index in 1, 2:
            await gates._patch_answers.wait_for(Lookup(index, index), 3600)

    asked, members = [], [Member(f"n{number}") for number in range(1, 6)]
    asyncio.run(scenario())
    assert asked == ["n1", "n3"]
