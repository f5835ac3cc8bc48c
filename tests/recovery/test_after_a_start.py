"""A start destroys nothing that `recover` could use, and `backup` refuses a member that lacks something."""

import random

import pytest

from galewatch.errors import InvalidInput
from galewatch.log.storage.survey import SNAPSHOT
from galewatch.recovery.backup import back_up
from galewatch.recovery.remains import Remains
from galewatch.recovery.salvage import salvage
from tests.log.stage import MemoryDisk, Stage
from tests.recovery.test_backup import Mirror
from tests.recovery.test_salvage import LOG, folder, segment_at

SECTOR = 512


def stopped_after_writes(rng, count):
    stage = Stage.running()
    for _ in range(count):
        stage.write(rng.randbytes(2000))
    stage.converge()
    acknowledged = stage.members["a"].store.commit_index
    stage.kill(*stage.names)
    return stage, acknowledged


def start_and_kill(stage):
    stage.start(*stage.names)
    stage.run(10)
    stage.kill(*stage.names)


def salvaged(stage, into):
    for name, disk in stage.disks.items():
        Mirror(disk, into / name)
    return salvage([Remains.read(into / name) for name in stage.names])


def kept(found):
    """The positions that a recovery would keep."""
    lost = {position for first, last in found.holes for position in range(first, last + 1)}
    return set(range(1, found.last.last + 1)) - lost


def harm(disk, name, rng, ways=("rot", "zeros", "cut")):
    if not (size := disk.size(name)):
        return
    offset = rng.randrange(size)
    match rng.choice(ways):
        case "rot":
            disk.flip(name, offset)
        case "zeros":
            offset -= offset % SECTOR
            disk.write(name, offset, bytes(min(SECTOR, size - offset)))
        case "cut":
            disk.truncate(name, offset)
    disk.sync(name)


def harm_everything(stage, rng):
    """Each member's open end is damaged, and so may its other files and its witness be."""
    for member, disk in stage.disks.items():
        for name in disk.ending(".open") * rng.randint(1, 2):
            harm(disk, name, rng, ("rot", "zeros") * 4 + ("cut",))
        for name in SNAPSHOT, *disk.ending(".segment"):
            if name in disk.files and rng.random() < 0.3:
                harm(disk, name, rng)
        if rng.random() < 0.3:
            stage.witnesses[member] = MemoryDisk()


@pytest.mark.parametrize("seed", range(60))
def test_recover_keeps_as_much_after_a_start_as_before(tmp_path, seed):
    rng = random.Random(seed)
    stage, _ = stopped_after_writes(rng, rng.choice([8, 30, 70, 120]))
    harm_everything(stage, rng)
    before = salvaged(stage, tmp_path / "before")
    start_and_kill(stage)
    assert kept(salvaged(stage, tmp_path / "started")) >= kept(before)

    for disk in stage.disks.values():  # The copies that the first start kept must outlast a second.
        for name in disk.ending(".open"):
            harm(disk, name, rng, ["rot"])
    before = salvaged(stage, tmp_path / "damaged again")
    start_and_kill(stage)
    assert kept(salvaged(stage, tmp_path / "started again")) >= kept(before)


@pytest.mark.parametrize("with_zeros", [False, True])
def test_recover_pieces_together_what_five_started_members_each_cut(tmp_path, with_zeros):
    stage, acknowledged = stopped_after_writes(random.Random(0), 30)
    for place, disk in enumerate(stage.disks.values(), 1):
        disk.write(name := disk.ending(".open")[-1], place * 8192, bytes(SECTOR) if with_zeros else b"rot")
        disk.sync(name)
    start_and_kill(stage)
    found = salvaged(stage, tmp_path)
    assert found.last.index >= acknowledged
    assert sorted(source.data.name for source in found.sources) == stage.names and not found.outdated
    with pytest.raises(InvalidInput, match="has not yet replaced"):
        back_up(tmp_path / "a", tmp_path / "backup")


def test_damage_that_nothing_mends_is_still_reported_after_a_start(tmp_path):
    stage, _ = stopped_after_writes(random.Random(0), 30)
    for disk in stage.disks.values():
        disk.flip(disk.ending(".open")[-1], 8192)
    start_and_kill(stage)
    found = salvaged(stage, tmp_path)
    assert all(list(source.damaged.values()) == [found.last.index] for source in found.sources)


def test_the_copies_go_once_the_member_has_caught_up():
    stage, _ = stopped_after_writes(rng := random.Random(0), 30)
    disk = stage.disks["a"]
    for _ in range(2):
        harm(disk, disk.ending(".open")[-1], rng, ["rot"])
        stage.start("a")
        stage.run(1)
        stage.kill("a")
    assert len(disk.ending(".damaged")) == 2
    start_and_kill(stage)
    assert not disk.ending(".damaged")


@pytest.mark.parametrize("first", [1, 11, 31])
def test_a_backup_with_a_gap_is_refused_unless_the_loss_is_accepted(tmp_path, first):
    (folder(tmp_path / "data", LOG, sealed_at=40) / "log" / segment_at(first).name).unlink()
    with pytest.raises(InvalidInput, match=f"lacks positions {first} to {first + 9}, so back up another"):
        back_up(tmp_path / "data", tmp_path / "backup")
    back_up(tmp_path / "data", tmp_path / "backup", accepts_gaps=True)
    assert salvage([Remains.read(tmp_path / "backup")]).last == LOG[-1]


@pytest.mark.parametrize(("first", "sealed_at"), [(1, 0), (11, 0), (11, 5), (31, 39)])
def test_no_gap_is_accepted_at_which_a_recovered_log_would_end(tmp_path, first, sealed_at):
    (folder(tmp_path / "data", LOG, sealed_at=sealed_at) / "log" / segment_at(first).name).unlink()
    with pytest.raises(InvalidInput, match=f"no seal from after position {first + 9}"):
        back_up(tmp_path / "data", tmp_path / "backup", accepts_gaps=True)
    assert not (tmp_path / "backup").exists()
