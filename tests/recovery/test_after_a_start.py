"""Bugs 2741 and 2743. Starting a damaged member loses nothing that `recover` could have kept."""

import random

import pytest

from galewatch.errors import InvalidInput
from galewatch.recovery.backup import back_up
from galewatch.recovery.remains import Remains
from galewatch.recovery.salvage import salvage
from tests.log.stage import Stage
from tests.recovery.test_backup import Mirror
from tests.recovery.test_salvage import LOG, folder, segment_at


@pytest.mark.parametrize("is_started", [False, True])
@pytest.mark.parametrize("with_zeros", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_2741_recover_keeps_as_much_after_a_start(tmp_path, seed, with_zeros, is_started):
    stage, rng = Stage.running(), random.Random(seed)
    for _ in range(30):
        stage.write(rng.randbytes(2000))
    stage.converge()
    acknowledged = stage.members["a"].store.commit_index
    stage.kill(*stage.names)
    for disk, place in zip(stage.disks.values(), rng.sample(range(1, 7), 5), strict=True):
        name = max((one for one in disk.names() if one.endswith(".open")), key=disk.size)
        disk.write(name, place * 8192, bytes(512) if with_zeros else b"rot")
        disk.sync(name)
    if is_started:
        stage.start(*stage.names)
        stage.run(10)
        stage.kill(*stage.names)
    for name, disk in stage.disks.items():
        Mirror(disk, tmp_path / name)
    assert salvage([Remains.read(tmp_path / name) for name in stage.names]).last.index >= acknowledged


@pytest.mark.parametrize("first", [1, 11, 31])
def test_2743_a_backup_with_a_gap_is_refused(tmp_path, first):
    (folder(tmp_path / "data", LOG) / "log" / segment_at(first).name).unlink()
    with pytest.raises(InvalidInput, match="lacks entries"):
        back_up(tmp_path / "data", tmp_path / "backup")
