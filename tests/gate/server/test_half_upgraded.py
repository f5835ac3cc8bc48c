"""When a gate that waits for a hand-over asks for another leader of the log, and who that then is."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.gate.records import RULES
from galewatch.gate.server.half_upgraded import HalfUpgraded
from galewatch.log.ledger.attestations import Attested, Waiting
from tests.log.expiring import say
from tests.log.stage import Stage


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
        gate = HalfUpgraded("a", SimpleNamespace(status=status, hand_over=hand_over), upgraded)
        for half_seconds in range(2, 41):
            now = half_seconds / 2
            await gate.look(Attested(waiting={name: Waiting(name, 0, RULES) for name in waiting}), now)

    asyncio.run(scene())
    return asked


def test_a_member_that_waits_does_not_stay_leader_unless_the_hand_over_has_begun():
    assert elections("ab", lambda _: "ab", leader="a") == [5, 10, 15, 20]
    assert elections("ab", lambda _: "ab", leader="d") == []
    assert elections("abc", lambda _: "abc", leader="a") == []


def test_a_fence_is_lifted_only_if_too_few_answer_for_long_and_ever_more_patiently():
    assert elections("abc", lambda _: "ab", leader="d") == [5, 15]
    assert elections("abc", lambda now: "ab" if now % 4 else "abc", leader="d") == []


@pytest.mark.parametrize("heir", range(1, 5))
def test_a_leader_hands_over_to_a_member_that_does_not_wait(heir):
    stage = Stage.running()
    cast = stage.cast
    for name in set(cast) - {cast[heir]}:
        say(stage, Waiting(name, 0, RULES))
    stage.run(1)
    stage.members[cast[0]].hand_over()
    stage.until(lambda: stage.leader not in (cast[0], None))
    assert stage.leader == cast[heir]
