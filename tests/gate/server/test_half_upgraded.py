"""When a gate that waits for a hand-over asks for another leader of the log."""

import asyncio
from types import SimpleNamespace

from galewatch.gate.records import RULES
from galewatch.gate.server.half_upgraded import HalfUpgraded
from galewatch.log.ledger.attestations import Attested, Waiting


def elections(waiting, answering, leader):
    """The seconds at which a's gate asks for one, in 20 s."""
    asked, now = [], 0

    async def status():
        return SimpleNamespace(leader=leader)

    async def hand_over(member):
        assert member == leader
        asked.append(now)

    async def upgraded():
        return answering(now)

    async def scene():
        nonlocal now
        gate = HalfUpgraded(SimpleNamespace(status=status, hand_over=hand_over), upgraded)
        for half_seconds in range(2, 41):
            now = half_seconds / 2
            await gate.look(Attested(waiting={name: Waiting(name, 0, RULES) for name in waiting}), now)

    asyncio.run(scene())
    return asked


def test_no_election_is_asked_for_without_a_fence_or_while_three_are_behind_it():
    assert elections("ab", lambda _: "ab", leader="a") == []
    assert elections("abc", lambda _: "abc", leader="a") == []


def test_a_fence_is_lifted_only_if_too_few_answer_for_long_and_ever_more_patiently():
    assert elections("abc", lambda _: "ab", leader="d") == [5, 15]
    assert elections("abc", lambda now: "ab" if now % 4 else "abc", leader="d") == []
