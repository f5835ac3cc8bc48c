"""Patches share calls to the gate, and each still gets its own answer."""

import asyncio

from galewatch.errors import Unavailable
from galewatch.gate.api import Lookup
from galewatch.gate.patch_answers import PatchAnswers
from galewatch.gate.state.memory import Answer


def stream():
    def ask(lookups):
        calls.put_nowait(([one.index for one in lookups], reply := asyncio.Future()))
        return reply

    calls = asyncio.Queue()
    return PatchAnswers(ask), calls


def test_one_call_names_all_that_wait_and_none_waits_for_a_later_patch():
    async def scenario():
        answers, calls = stream()
        waits = {index: answers.wait_for(Lookup(index, index), 3600) for index in (7, 5, 9)}
        asked, reply = await calls.get()
        waits[8] = answers.wait_for(Lookup(8, 8), 3600)
        reply.set_result([Answer(position=5), Answer(error="conflict")])
        assert (asked, (await waits[5]).position, (await waits[7]).error) == ([5, 7, 9], 5, "conflict")
        asked, reply = await calls.get()
        assert asked == [8, 9] and calls.empty() and not waits[9].done()

    asyncio.run(scenario())


def test_each_patch_has_its_own_patience():
    async def scenario():
        answers, calls = stream()
        hasty, patient = answers.wait_for(Lookup(1, 1), 0), answers.wait_for(Lookup(2, 2), 3600)
        (await calls.get())[1].set_exception(Unavailable("behind"))
        assert await hasty is None
        asked, reply = await calls.get()
        reply.set_result([Answer(position=2)])
        assert (asked, (await patient).position) == ([2], 2)

    asyncio.run(scenario())
