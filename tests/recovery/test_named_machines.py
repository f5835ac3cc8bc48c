"""`recover --node`, outside the Helm chart."""

import pytest

from galewatch.cluster.config import Cluster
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
