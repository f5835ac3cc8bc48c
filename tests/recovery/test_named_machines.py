"""`recover --node`, outside the Helm chart."""

import shutil

import pytest

from galewatch.cluster.config import Cluster, load_cluster
from galewatch.cluster.folder import parse_machines, write_cluster
from tests.operations.stage import galewatch, ok
from tests.recovery.test_salvage import LOG, folder


@pytest.mark.parametrize("is_listed", [False, True])
def test_2394_a_recovered_cluster_can_be_installed(tmp_path, is_listed):
    nodes, directory = [f"n{n}=127.0.0.1:{7100 + 20 * n}" for n in range(1, 6)], tmp_path / "dir"
    write_cluster(directory, Cluster(1, "c", parse_machines(nodes), "token", "secret", tls=False))
    options = [f"--node={one}" for one in nodes if is_listed]
    ok(None, "recover", directory, "--data", folder(tmp_path / "backup", LOG), "--yes", *options)
    assert galewatch(None, "machine", "bundle", "n1", tmp_path / "n1", "--cluster", directory).code == 0


def test_a_drills_own_data_stays_a_drill_and_a_take_over_from_it_says_what_it_lacks(tmp_path):
    nodes, directory = [f"n{n}=127.0.0.1:{7100 + 20 * n}" for n in range(1, 6)], tmp_path / "dir"
    original = Cluster(1, "c", parse_machines(nodes), "token", "secret", tls=False, archive="/archive")
    write_cluster(directory, original)
    ok(None, "recover", directory, "--data", folder(tmp_path / "backup", LOG), "--yes", "--drill")
    drills_data = shutil.copytree(
        load_cluster(directory).recovered_in(directory) / "data", tmp_path / "drill"
    )
    copy = shutil.copytree(directory, tmp_path / "copy")

    ok(None, "recover", directory, "--data", drills_data, "--yes")
    assert load_cluster(directory).drill and load_cluster(directory).originals_archives == ["/archive"]

    assert "a drill's log" in ok(None, "recover", copy, "--data", drills_data, "--yes", "--take-over")
    assert not (load_cluster(copy).drill or load_cluster(copy).originals_archives)
