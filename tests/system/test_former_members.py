"""A cluster that was recovered onto new addresses, beside old members that cannot know of it."""

import asyncio
import shutil

from tests.cluster import Cluster, running_cluster, samples, webhook
from tests.programs import eventually
from tests.system.repairs import drain, is_stopped, kill_all, new_ports, succeeds


def test_the_old_members_are_stopped_once_the_recovered_cluster_acts_through_their_actuator(tmp_path):
    with webhook() as target, running_cluster(tmp_path / "old", actuator=target.url) as old:
        drain(old, "h1")
        succeeds("backup", old.folder / "data" / "n1", tmp_path / "backup")
        new = Cluster(tmp_path / "new" / "cluster")
        shutil.copytree(old.folder, new.folder, ignore=shutil.ignore_patterns("data", "witness"))
        nodes = [f"--node={name}=127.0.0.1:{port}" for name, port in new_ports(old.names).items()]
        succeeds("recover", new.folder, "--data", tmp_path / "backup", "--yes", *nodes)
        try:
            asyncio.run(new.start_all())
            new.json("POST", "/v1/settings", {"name": "actuator", "value": f"{target.url}/drill"})
            new.json("POST", "/v1/resume")
            drain(old, "h11")  # A drill leaves the original alone.

            new.json("POST", "/v1/settings", {"name": "actuator", "value": target.url})
            eventually(lambda: is_stopped(old), "the old members to stop")
            old.send(samples("hw_errors", 50, host="h21"))
            old.decided("drain_host", "h21", "blocked")
            drain(new, "h21")
        finally:
            kill_all(new)
        assert [call["target"] for call in target.executed] == ["h1", "h11", "h21"]
