"""A machine's first start after `recover`."""

import fcntl
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import msgspec
import pytest

from galewatch.cluster.bundle import write_bundle
from galewatch.cluster.config import Cluster, Site
from galewatch.cluster.folder import parse_machines
from galewatch.errors import InvalidInput
from galewatch.recovery import install, lock
from galewatch.recovery.rebuild import rebuild
from tests.recovery.test_salvage import LOG, folder, salvaged


@pytest.fixture
def site(tmp_path):
    """Its data folder is from before the recovery, and is what the recovery was made from."""
    data = folder(tmp_path / "data", LOG[:8])
    (data / "replicas").mkdir()
    machines = parse_machines([f"n{number}=127.0.0.{number}:7100" for number in range(1, 6)])
    rebuild(
        tmp_path / "dir", Cluster(1, "c", machines, "token", "secret", False), salvaged(data), "token", False
    )
    return Site.load(tmp_path / "dir", "n1", data)


def is_recovered(site):
    return install.origin(site.data) == ("c", site.cluster.generation)


@pytest.mark.parametrize("renames", range(4))
def test_the_next_start_mends_a_crash_at_any_step(site, monkeypatch, renames):
    rename, allowed = Path.rename, iter(range(renames))

    def crashing(path, target):
        next(allowed)
        return rename(path, target)

    with monkeypatch.context() as patch, pytest.raises(StopIteration):
        patch.setattr(Path, "rename", crashing)
        install.prepare(site)
    install.prepare(site)
    assert is_recovered(site) and not (site.data / "replicas").exists()
    assert salvaged(site.data).tail[:8] == LOG[:8]
    assert salvaged(site.data / f"before-{site.cluster.generation}").tail == LOG[:8]


def test_machines_that_share_a_folder_may_start_at_once(site, tmp_path, monkeypatch):
    """The last to start deletes what `recover` left, just when the one before it is about to sync there."""
    sites = [Site.load(site.folder, f"n{number}", tmp_path / f"data-{number}") for number in range(1, 6)]
    for one in sites:
        one.data.mkdir()
    for one in sites[:3]:
        install.prepare(one)
    sync, last = install.sync, []

    def late_sync(path):
        if path.name == "pending" and not last:
            last.append(None)
            last.append(pool.submit(install.prepare, sites[4]))
            wait(last[1:], timeout=1)  # It cannot finish if it waits for its turn.
        sync(path)

    monkeypatch.setattr(install, "sync", late_sync)
    with ThreadPoolExecutor() as pool:
        install.prepare(sites[3])
        last[1].result()
    assert all(map(is_recovered, sites)) and not (site.folder / "recovered").exists()


def test_a_folder_that_0_5_0_has_locked_is_in_use(tmp_path, monkeypatch):
    monkeypatch.setattr(lock, "PATIENCE_S", 0)
    with (tmp_path / "lock").open("a") as theirs:
        fcntl.flock(theirs, fcntl.LOCK_EX)
        with pytest.raises(InvalidInput, match="in use"), lock.locked(tmp_path):
            pass


def test_a_disk_that_is_lost_later_is_not_filled_again(site):
    install.prepare(site)
    shutil.rmtree(site.data / "log")
    install.prepare(site)
    assert not (site.data / "log").exists()


def test_a_bundle_carries_the_recovered_log_and_gives_up_its_copy(site, tmp_path):
    write_bundle(site, tmp_path / "bundle")
    install.prepare(Site.load(tmp_path / "bundle", "n1", site.data))
    assert is_recovered(site) and not (tmp_path / "bundle" / "recovered").exists()


@pytest.mark.parametrize(
    ("change", "cause"), [({"generation": 0}, "later recovery"), ({"id": "d"}, "cluster c")]
)
def test_a_folder_that_the_data_does_not_belong_to_is_refused(site, change, cause):
    install.prepare(site)
    with pytest.raises(InvalidInput, match=cause):
        install.prepare(
            Site(site.folder, msgspec.structs.replace(site.cluster, **change), site.machine, site.data)
        )
    assert is_recovered(site)
