"""The log does not get back the room or the members that it has lost."""

import asyncio
from types import SimpleNamespace

from galewatch.gate import records
from galewatch.gate.client import GateClient
from galewatch.log.entries import Appended
from tests.known_bugs.staging import given, with_control
from tests.log.stage import Stage, machine
from tests.log.storage.test_full_disks import fill, full_members


@with_control("full", 2, 5, "3034: only a stop is paid for from the reserves")
def test_3034_full_disks_take_the_setting_of_an_archive(full):
    stage = Stage.running()
    fill(stage, *stage.names[:full])
    stage.run(10)
    given(len(full_members(stage)) == full)

    async def append(kind, payload, **_):
        request = stage.submit(payload, kind=kind)
        stage.run(5)
        return stage.answers.get(request)

    client = SimpleNamespace(_log=SimpleNamespace(append=append))
    answer = asyncio.run(GateClient.append(client, records.Setting("archive", "/archive", author="ann")))
    given(isinstance(answer, Appended) or "disks are full" in str(answer))
    assert isinstance(answer, Appended)


@with_control("is_asked", True, False, "3035: only a person replaces a dead member")
def test_3035_a_spare_takes_a_dead_members_place_before_the_third_death(is_asked):
    stage = Stage.running()
    leader, first, second, third, _ = stage.cast
    stage.start("spare")
    stage.kill(first, second)
    if is_asked:
        stage.members[leader].replace(first, machine("spare"))
    stage.run(330)
    stage.write()
    stage.kill(third)
    request = stage.submit()
    stage.run(15)
    assert isinstance(stage.answers.get(request), Appended)
