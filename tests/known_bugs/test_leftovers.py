"""Open parts of bugs in backups, ingest and shadow mode."""

import pytest

from tests.gate.rig import Rig
from tests.gate.test_shadows import with_trials
from tests.log.stage import MemoryDisk, Stage


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@pytest.mark.parametrize(
    "entries_meanwhile",
    [5, pytest.param(60, marks=known("226: sealing renames a file that `cp` has listed"))],
)
def test_226_backups_of_running_members_leave_no_hole(entries_meanwhile):
    stage = Stage.running()
    for _ in range(60):
        stage.write()
    listed = {member: disk.names() for member, disk in stage.disks.items()}
    for _ in range(entries_meanwhile):
        stage.write()
    stage.converge()
    stage.kill(*stage.names)
    for member, names in listed.items():
        stage.disks[member], stage.witnesses[member] = (backup := stage.disks[member].copy()), MemoryDisk()
        for unlisted in set(backup.names()) - set(names):
            backup.remove(unlisted)
    stage.start(*stage.names)
    stage.run(20)
    assert [member.census.lost for member in stage.members.values()] == [[]] * 5
    assert stage.leader


@pytest.mark.parametrize(
    "has_shadow", [False, pytest.param(True, marks=known("146: the evidence knows no modes"))]
)
def test_146_a_shadow_kinds_condition_does_not_move_a_real_rollback(has_shadow):
    rig = with_trials() if has_shadow else Rig()
    rig.errors("s4", 0, instances=3)
    rig.send("deploy", None, service="s4", text="v2")
    rig.errors("s4", 0, instances=3)
    for host in rig.gate.world.topology["s4"].hosts:
        rig.send("latency_ms", 900, 900, 900, service="s4", host=host)
    rig.send("deploy", None, service="s4", text="v3")
    rig.errors("s4", instances=3)
    rig.wait(11)
    assert rig.request("rollback_deploy", "s4").action.params == {"from": "v3", "to": "v2"}
