"""On a real file system, a change of owner or mode is told from a folder that was put back."""

import contextlib
import os
import shutil
import subprocess

import msgspec
import pytest

from galewatch.log import records
from galewatch.log.settings import LogSettings
from galewatch.log.storage.disk import Folder
from galewatch.log.storage.store import Store
from galewatch.log.storage.witness import Witness


def start(machine):
    """Returns why the disk was in doubt. The store then runs as one that has caught up."""
    with contextlib.closing(Folder(machine / "log")) as disk, contextlib.closing(Folder(machine)) as outside:
        store = Store(disk, Witness(outside, "witness", "c"), "c", LogSettings(reserve_bytes=4096))
        doubt = store.promises.doubt
        store.trust()
        store.promise(store.promises.term + 1, None)
        while job := store.take_job(0):
            job.run()
            store.job_done(0)
    return doubt


@pytest.fixture
def machine(tmp_path):
    start(machine := tmp_path / "machine")
    if (machine / "log" / "identity").stat().st_blocks < 64 and not can_preallocate(tmp_path):
        pytest.skip("this file system cannot allocate room past a file's end")
    return machine


def can_preallocate(folder):
    (probe := folder / "probe").touch()
    return shutil.which("fallocate") and not subprocess.call(["fallocate", "-n", "-l", "4096", probe])


def mount_with_fs_group(machine):
    subprocess.run(["chgrp", "-R", str(os.getgid()), machine], check=True)
    subprocess.run(["chmod", "-R", "g+rw", machine], check=True)


def test_a_stopped_members_owner_and_mode_may_change_at_every_start(machine):
    for _ in range(3):
        mount_with_fs_group(machine)
        assert start(machine) is None


@pytest.mark.parametrize("is_mounted_with_fs_group", [False, True])
@pytest.mark.parametrize(
    "restore",
    [
        "cp -a backup/. machine",
        "cp -r backup/. machine",
        "cp -a --sparse=never backup/. machine",
        "rm -r machine && cp -a backup machine",
        "rm -r machine && mv backup machine",
        "tar -cC backup . | tar -xC machine --overwrite",
        "cp -a backup/. machine && ln -f linked machine/log/identity",
    ],
)
def test_a_folder_that_is_put_back_with_its_witness_is_still_in_doubt(
    machine, restore, is_mounted_with_fs_group
):
    subprocess.run(["cp", "-a", machine, machine.with_name("backup")], check=True)
    assert start(machine) is None
    if "linked" in restore:
        os.link(machine / "log" / "identity", machine.with_name("linked"))
        (machine / "log" / "identity").unlink()
    subprocess.run(restore, shell=True, cwd=machine.parent, check=True)
    if is_mounted_with_fs_group:
        mount_with_fs_group(machine)
    assert "is a copy" in start(machine)


def test_a_folder_from_before_brands_is_proven_and_gets_one(machine, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr(Folder, "brand", lambda *_: None)
        start(old := machine.with_name("old"))
    assert start(old) is None
    mount_with_fs_group(old)
    assert start(old) is None


def test_the_witness_of_a_branded_folder_still_proves_it_to_0_7_0(machine):
    """An upgrade that has not finished can be taken back, and that release compares the whole text."""

    class Earlier(msgspec.Struct, array_like=True):
        serial: int
        cluster: str
        identity: str

    witness_record, _ = records.decode(
        msgspec.msgpack.Decoder(Earlier), (machine / "witness").read_bytes(), 0
    )
    status = (machine / "log" / "identity").stat()
    assert witness_record.identity == f"{status.st_ino}:{status.st_ctime_ns}"
