"""A machine's first start after `recover`."""

import fcntl
import random
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import msgspec
import pytest

from galewatch.cluster.bundle import write_bundle
from galewatch.cluster.config import Cluster, LocalMachine
from galewatch.cluster.folder import parse_machines
from galewatch.errors import InvalidInput
from galewatch.log import records
from galewatch.log.storage.survey import PROMISES, Promises
from galewatch.recovery import install, lock
from galewatch.recovery.rebuild import rebuild
from tests.recovery.test_salvage import LOG, folder, salvaged


@pytest.fixture
def local_machine(tmp_path):
    """Its data folder is from before the recovery, and is what the recovery was made from."""
    data = folder(tmp_path / "data", LOG[:8])
    (data / "replicas").mkdir()
    machines = parse_machines([f"n{number}=127.0.0.{number}:7100" for number in range(1, 6)])
    rebuild(
        tmp_path / "dir", Cluster(1, "c", machines, "token", "secret", False), salvaged(data), "token", False
    )
    return LocalMachine.load(tmp_path / "dir", "n1", data)


def is_recovered(local_machine):
    return install.origin(local_machine.data) == ("c", local_machine.cluster.generation)


@pytest.mark.parametrize("renames", range(4))
def test_the_next_start_mends_a_crash_at_any_step(local_machine, monkeypatch, renames):
    rename, allowed = Path.rename, iter(range(renames))

    def crashing(path, target):
        next(allowed)
        return rename(path, target)

    with monkeypatch.context() as patch, pytest.raises(StopIteration):
        patch.setattr(Path, "rename", crashing)
        install.prepare(local_machine)
    install.prepare(local_machine)
    assert is_recovered(local_machine) and not (local_machine.data / "replicas").exists()
    assert salvaged(local_machine.data).tail[:8] == LOG[:8]
    assert salvaged(local_machine.data / f"before-{local_machine.cluster.generation}").tail == LOG[:8]


def test_machines_that_share_a_folder_may_start_at_once(local_machine, tmp_path, monkeypatch):
    """The last to start deletes what `recover` left, just when the one before it is about to sync there."""
    local_machines = [
        LocalMachine.load(local_machine.folder, f"n{number}", tmp_path / f"data-{number}")
        for number in range(1, 6)
    ]
    for one in local_machines:
        one.data.mkdir()
    for one in local_machines[:3]:
        install.prepare(one)
    sync, last = install.sync, []

    def late_sync(path):
        if path.name == "pending" and not last:
            last.append(None)
            last.append(pool.submit(install.prepare, local_machines[4]))
            wait(last[1:], timeout=1)  # It cannot finish if it waits for its turn.
        sync(path)

    monkeypatch.setattr(install, "sync", late_sync)
    with ThreadPoolExecutor() as pool:
        install.prepare(local_machines[3])
        last[1].result()
    assert all(map(is_recovered, local_machines)) and not (local_machine.folder / "recovered").exists()


def test_a_folder_that_0_5_0_has_locked_is_in_use(tmp_path, monkeypatch):
    monkeypatch.setattr(lock, "PATIENCE_S", 0)
    with (tmp_path / "lock").open("a") as theirs:
        fcntl.flock(theirs, fcntl.LOCK_EX)
        with pytest.raises(InvalidInput, match="in use"), lock.locked(tmp_path):
            pass


def test_a_disk_that_is_lost_later_is_not_filled_again(local_machine):
    install.prepare(local_machine)
    shutil.rmtree(local_machine.data / "log")
    install.prepare(local_machine)
    assert not (local_machine.data / "log").exists()


def test_a_bundle_carries_the_recovered_log_and_gives_up_its_copy(local_machine, tmp_path):
    write_bundle(local_machine, tmp_path / "bundle")
    install.prepare(LocalMachine.load(tmp_path / "bundle", "n1", local_machine.data))
    assert is_recovered(local_machine) and not (tmp_path / "bundle" / "recovered").exists()


@pytest.mark.parametrize(
    ("change", "cause"), [({"generation": 0}, "later recovery"), ({"id": "d"}, "cluster c")]
)
def test_a_folder_that_the_data_does_not_belong_to_is_refused(local_machine, change, cause):
    install.prepare(local_machine)
    with pytest.raises(InvalidInput, match=cause):
        install.prepare(
            LocalMachine(
                local_machine.folder,
                msgspec.structs.replace(local_machine.cluster, **change),
                local_machine.machine,
                local_machine.data,
            )
        )
    assert is_recovered(local_machine)


@pytest.fixture
def late(local_machine, tmp_path):
    """What `recover` left. The member has started without it, and waited."""
    (local_machine.folder / "recovered").rename(tmp_path / "late")
    install.prepare(local_machine)
    (local_machine.data / "log").mkdir()
    (local_machine.data / "log" / PROMISES).write_bytes(
        records.encode(Promises(local_machine.cluster.lineage))
    )
    return tmp_path / "late"


@pytest.mark.parametrize("seed", range(20))
def test_a_late_copy_is_taken_once_it_is_whole_whenever_the_member_restarts(local_machine, late, seed):
    draw = random.Random(seed)
    target = draw.choice([local_machine.folder, local_machine.data]) / "recovered"
    files = [*sorted(late.glob("*/data/*/*")), *late.glob("*/pending/n1")]
    for path in draw.sample(files, len(files)):
        copy, contents = target / path.relative_to(late), path.read_bytes()
        least = int(copy == local_machine.pending_recovery)  # Empty, it would be an earlier release's.
        for size in least, draw.randrange(least, len(contents)), len(contents):
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(contents[:size])
            install.prepare(local_machine)
    found = salvaged(local_machine.data)
    assert found.tail[:8] == LOG[:8] and found.members.generation == local_machine.cluster.generation
    assert not target.exists()


def test_a_recovery_by_an_earlier_release_is_taken(local_machine):
    local_machine.pending_recovery.write_bytes(b"")
    install.prepare(local_machine)
    assert is_recovered(local_machine)


def test_a_copy_that_lacks_a_seal_is_not_taken(local_machine, tmp_path):
    found = salvaged(folder(tmp_path / "sealed", LOG, sealed_at=20))
    rebuild(local_machine.folder, local_machine.cluster, found, "token", False)
    local_machine = LocalMachine.load(local_machine.folder, "n1", local_machine.data)
    next(local_machine.recovered.glob("data/seals/*")).unlink()
    install.prepare(local_machine)
    assert local_machine.pending_recovery.exists() and not is_recovered(local_machine)


def test_a_log_that_was_put_in_the_data_folder_needs_no_room_for_a_second_copy(local_machine, late):
    inodes = {path.stat().st_ino for path in late.glob("*/data/log/*")}
    late.rename(local_machine.data / "recovered")
    install.prepare(local_machine)
    assert {path.stat().st_ino for path in local_machine.data.glob("log/*")} == inodes
    assert not (local_machine.data / "recovered").exists()


def test_a_member_that_only_waited_does_not_outdate_the_disks_that_hold_the_log(local_machine, late):
    assert (
        salvaged(local_machine.data, local_machine.data / f"before-{local_machine.cluster.generation}").tail
        == LOG[:8]
    )
