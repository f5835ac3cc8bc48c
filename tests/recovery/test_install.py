"""A machine's first start after `recover`."""

import shutil
from pathlib import Path

import msgspec
import pytest

from galewatch.cluster.bundle import write_bundle
from galewatch.cluster.config import Cluster, Site
from galewatch.cluster.folder import parse_machines
from galewatch.errors import InvalidInput
from galewatch.recovery import install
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
