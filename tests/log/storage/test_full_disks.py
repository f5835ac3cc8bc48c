"""A full disk is reported, and a cluster of them still takes a stop."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.gate.records import Setting, pack_record
from galewatch.log.archive.archiver import Archiver
from galewatch.log.archive_setting import ArchiveChange, change_in
from galewatch.log.entries import Appended, FrameBatch, Kind
from galewatch.log.requests import Declined
from galewatch.log.storage.reserve import RESERVE
from tests.log.expiring import found_by_the_leader, order, say, seal
from tests.log.stage import Stage, machine, records


def fill(stage, *names):
    for name in names:
        stage.disks[name].fill()
        stage.witnesses[name].fill()


def make_room(stage):
    for disk in (*stage.disks.values(), *stage.witnesses.values()):
        disk.capacity, disk.full = disk.capacity + (1 << 20), False


def full_members(stage):
    return {
        name
        for name, member in stage.members.items()
        if "disk_full" in [trouble.key for trouble in member.status().troubles]
        and "full" in member.status().waiting_for
    }


def test_full_members_say_so_and_keep_their_reserves_while_the_others_go_on():
    stage = Stage.running()
    leader, follower, *_ = stage.cast
    fill(stage, leader, follower)
    stage.run(2)
    for _ in range(100):
        stage.write(bytes(2000))
    stage.run(5)
    assert full_members(stage) == {leader, follower}
    assert stage.members[stage.leader].status().fewest_copies == 3
    assert (
        min(stage.disks[name].size(RESERVE) for name in (leader, follower)) > stage.settings.reserve_bytes / 2
    )
    make_room(stage)
    stage.converge()
    assert not full_members(stage)
    assert {disk.size(RESERVE) for disk in stage.disks.values()} == {stage.settings.reserve_bytes}


@pytest.mark.parametrize(
    "then", ["nothing", "the leader has no reserve left", "the leader dies", "all restart", "all lose power"]
)
def test_five_full_disks_take_a_stop_and_nothing_else(then):
    stage = Stage.running(segment_entries=400)
    for _ in range(100):  # An open segment that is larger than the reserve.
        stage.write(bytes(1000))
    fill(stage, *stage.names)
    stage.submit(bytes(5000))
    stage.run(60)
    if then == "the leader has no reserve left":
        stage.disks[stage.leader].full = True
        stage.write(kind=Kind.MARK)
    elif then == "the leader dies":
        stage.kill(stage.leader)
    elif then != "nothing":
        (stage.kill if then == "all restart" else stage.lose_power)(*stage.names)
        for disk in stage.disks.values():
            [name] = disk.ending(".open")
            disk.files[name].data += b"torn"
        stage.start(*stage.names)
    stage.run(3)
    fill(stage, *stage.members)
    assert full_members(stage) == set(stage.members)
    for request in stage.submit(b"claim"), stage.submit(b"evidence", [FrameBatch(1)]):
        assert isinstance(stage.answers[request], Declined)
    stop = stage.write(b"stop", kind=Kind.STOP)
    stage.write(b"mark", kind=Kind.MARK)
    request = stage.barrier()
    assert stage.answers[request].stop_index == stop.index
    make_room(stage)
    log = stage.converge()
    assert (log[stop.index - 1].kind, log[stop.index - 1].payload) == (Kind.STOP, b"stop")
    assert b"claim" not in records(log)


@pytest.mark.parametrize(("name", "is_taken"), [("archive", True), ("retention_s", True), ("pager", False)])
def test_five_full_disks_take_the_settings_that_make_room(name, is_taken):
    stage = halted_by_full_disks()
    request = stage.submit(pack_record(Setting(name, "3600")))
    stage.run(1)
    assert isinstance(stage.answers[request], Appended if is_taken else Declined)


def test_those_settings_cannot_spend_the_room_that_a_stop_needs():
    """Bug 5026."""
    stage = halted_by_full_disks()
    for _ in range(100):
        request = stage.submit(pack_record(Setting("retention_s", "3600", reason="x" * 1000)))
        stage.run(0.2)
    assert "kept for stops" in stage.answers[request].reason
    stop = stage.write(b"stop", kind=Kind.STOP)
    assert stage.answers[stage.barrier()].stop_index == stop.index


def halted_by_full_disks():
    stage = Stage.running()
    for _ in range(400):
        stage.write(bytes(1000))
    seal(stage)
    seal(stage)
    fill(stage, *stage.names)
    stage.submit(bytes(5000))
    stage.run(5)
    assert full_members(stage) == set(stage.names)
    return stage


def test_retention_that_is_set_on_full_disks_makes_room():
    stage = halted_by_full_disks()
    say(stage, order(stage, 1))
    say(stage, asyncio.run(found_by_the_leader(stage)))
    stage.until(lambda: not full_members(stage))
    stage.write(b"evidence", [FrameBatch(1)])


def test_an_archive_can_be_taken_into_use_long_after_the_last_commit(tmp_path):
    async def scene():
        stage = halted_by_full_disks()
        position = stage.write(pack_record(Setting("archive", str(tmp_path)))).verdicts[0].first
        stage.write(msgspec.msgpack.encode(ArchiveChange("set", str(tmp_path), position)), kind=Kind.ARCHIVE)
        stage.run(5)
        proposed, settings = [], replace(stage.settings, archive_retry_s=0.01)
        cluster = SimpleNamespace(id="test", archive=None, originals_archives=[], drill=False)
        async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
            running = []
            for name, member in stage.members.items():
                here = SimpleNamespace(cluster=cluster, machine=machine(name))
                running.append(
                    tasks.create_task(
                        Archiver(here, member, stage.disks[name], settings, proposed.append).run()
                    )
                )
            while not proposed:
                await asyncio.sleep(0.01)
            for task in running:
                task.cancel()
        assert change_in(proposed[0]).step == "created"

    asyncio.run(scene())


@pytest.mark.parametrize("full", [0, 1])
def test_a_leader_that_reaches_too_few_with_room_gives_way_to_a_member_that_reaches_enough(full):
    stage = Stage.running()
    leader, *_, d, e = cast = stage.cast
    stage.partition([leader], [d, e])
    fill(stage, cast[full])
    stage.until(lambda: stage.leader not in (leader, None))
    stage.run(1)
    stage.write()


def test_it_gives_way_although_marks_keep_committing_from_the_reserves():
    stage = Stage.running()
    leader, *_, d, e = stage.cast
    stage.partition([leader], [d, e])
    stage.run(2)
    fill(stage, leader)
    for _ in range(20):
        stage.submit(b"mark", at=leader, kind=Kind.MARK)
        stage.run(0.3)
    assert stage.leader not in (leader, None)
    stage.write()


def test_a_new_member_takes_over_with_the_room_of_two_that_have_not_heard_of_it():
    stage = Stage.running()
    leader, old, full, *asleep = stage.cast
    stage.start("f")
    stage.partition(asleep, [leader, old, full, "f"])
    stage.until(lambda: stage.members[leader].replace(old, machine("f")) is True, 30)
    stage.kill(old)
    fill(stage, full)
    stage.partition(asleep, [leader, full])
    stage.until(lambda: stage.leader not in (leader, None))
    stage.run(1)
    stage.write()


def test_two_full_members_help_to_store_a_stop_when_a_third_is_down():
    stage = Stage.running()
    _, b, c, d, _ = stage.cast
    fill(stage, b, c)
    stage.run(5)
    stage.kill(d)
    stage.run(10)
    term = stage.members[b].state.term
    stage.run(10)
    stage.write(kind=Kind.STOP)
    assert stage.members[b].state.term == term


def test_a_disk_that_finishes_no_write_is_a_trouble():
    stage = Stage.running()
    follower = stage.members[stage.cast[1]]
    stage.stalled = {stage.cast[1]}
    stage.until(lambda: [trouble.key for trouble in follower.status().troubles] == ["disk_stalled"], 15)
    stage.stalled = set()
    stage.until(lambda: not follower.status().troubles)


def test_a_sound_member_has_no_trouble_between_two_looks():
    stage = Stage.running(trouble_s=0.5, census_s=1.0)
    for _ in range(30):
        stage.run(0.1)
        assert not any(member.status().troubles for member in stage.members.values())
