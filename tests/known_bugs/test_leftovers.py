"""Open parts of bugs in backups and ingest."""

import pytest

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
