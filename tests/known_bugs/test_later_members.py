"""Bugs in which healing meets a restore by hand, or an upgrade."""

import asyncio
from types import SimpleNamespace

from galewatch.errors import Unavailable
from galewatch.gateway.backend import healing
from tests.known_bugs.staging import given, with_control
from tests.log.stage import MemoryDisk, Stage, records
from tests.recovery.test_repairs_that_cross import MEMBERS, SPARE, replace


@with_control("later", "fg", "fgh", "5540: members follow any leader of a higher term, whatever its history")
def test_5540_a_restored_member_keeps_its_log_when_later_members_return(later):
    stage = Stage.running(segment_entries=10_000)
    stage.write(b"copied")
    stage.run(1)
    copies = {name: stage.disks[name].copy() for name in stage.names}
    for old, new in zip("abc", "fgh", strict=True):
        stage.kill(old)
        stage.start(new)
        replace(stage, old, new)
    for _ in range(50):
        stage.write(b"given up")
    stage.lose_power(*stage.members)
    for name in stage.names:
        stage.disks[name], stage.witnesses[name] = copies[name], MemoryDisk()
    stage.start(*stage.names)
    stage.converge()
    stage.write(b"acknowledged")
    stage.run(1)
    given(b"acknowledged" in records(stage.log("d")))
    stage.lose_power(*stage.names)
    for names in later, "de", "abc":
        stage.start(*names)
        stage.run(3)
    assert b"acknowledged" in records(stage.log("d"))


@with_control("leader", "n3", "n2", "5541: only the leader's machine heals, and it needs a working gate")
def test_5541_a_lost_member_is_replaced_though_the_leaders_gate_awaits_the_hand_over(monkeypatch, leader):
    """The member n2 has been upgraded, and so has no gate yet."""
    healers = []

    async def step(healer):
        if (name := healer._backend.local_machine.machine.name) == "n2":
            raise Unavailable("its gate does not answer")
        healers.append(name)

    monkeypatch.setattr(healing.Healer, "_step", step)
    monkeypatch.setattr(healing.Healer, "_watch_zones", lambda *_: asyncio.sleep(0, []))
    for member in MEMBERS[1:]:
        healer = healing.Healer(
            SimpleNamespace(
                local_machine=SimpleNamespace(machine=member),
                settings=SimpleNamespace(machines=[] if member.name == "n2" else [*MEMBERS, SPARE]),
                log=SimpleNamespace(status=lambda: asyncio.sleep(0, SimpleNamespace(leader=leader))),
            )
        )
        healer._logs = SimpleNamespace(ask=lambda *_: asyncio.sleep(0, {}))
        asyncio.run(healer._look())
    assert healers
