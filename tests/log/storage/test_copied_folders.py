"""Plain copies of running members' folders."""

from tests.log.stage import MemoryDisk, Stage


def restored_from_copies(entries_meanwhile):
    """`cp` lists each folder, and later misses the files that have since been renamed."""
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
    return stage


def test_copies_during_which_no_segment_is_sealed_leave_no_hole():
    stage = restored_from_copies(5)
    assert [member.census.lost for member in stage.members.values()] == [[]] * 5
    assert stage.leader


def test_a_hole_that_a_sealing_leaves_in_every_copy_is_never_passed_over_in_silence():
    stage = restored_from_copies(60)
    assert all(member.census.lost for member in stage.members.values())
