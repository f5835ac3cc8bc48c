"""A copy of a workload that keeps its original's labels, and drops its annotations."""

import pytest

from tests.actuators.kubernetes.fake import NOW, FakeServer
from tests.actuators.kubernetes.scene import action
from tests.actuators.kubernetes.test_own_objects import scale
from tests.known_bugs.test_what_fixes_left import still_open


@pytest.fixture
def server():
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    server.edit("statefulsets", "db")["status"]["replicas"] = 2
    return server


@still_open("bug 2356: a copy on another control plane has its original's path")
def test_2356_a_workload_from_another_cluster_is_not_fenced_off(server):
    of_older_cluster, other = action("scale", "shop/db", by=1, max=9), FakeServer("a")
    server.ask("execute", scale(1))
    other.add_set("db", "a", made=NOW + 3600)
    copied = server.objects["statefulsets", "db"]["metadata"]["labels"]
    other.edit("statefulsets", "db")["metadata"]["labels"] = copied
    assert not other.ask("execute", of_older_cluster).is_fenced
