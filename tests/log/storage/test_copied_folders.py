"""Plain copies of running members' folders."""

from tests.log.stage import MemoryDisk, Stage


def test_copies_during_which_no_segment_is_sealed_leave_no_hole():
    stage = Stage.running()
    for _ in range(60):
        stage.write()
    listed = {member: disk.names() for member, disk in stage.disks.items()}
    for _ in range(5):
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
