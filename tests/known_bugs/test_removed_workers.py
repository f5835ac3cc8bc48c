"""A worker that was removed, and to whose name nothing has succeeded."""

import pytest

from tests.cluster import running_cluster
from tests.programs import eventually
from tests.system.test_snapshots import add_worker


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 637: only a successor shuts it out")
def test_637_a_removed_worker_with_no_successor_takes_no_evidence(tmp_path):
    with running_cluster(tmp_path) as cluster:
        add_worker(cluster)
        cluster.json("DELETE", "/v1/machines/n6")
        eventually(lambda: not cluster.status("n6")["ready"], "it to lose its session")
        assert cluster.http("POST", "/v1/events", b'{"ts": 1, "signal": "other"}', on="n6")[0] != 200
