"""A cluster that was recovered onto new addresses, beside old members that cannot know of it."""

import asyncio
import shutil
from contextlib import contextmanager

from tests.cluster import Cluster, running_cluster, samples, webhook
from tests.programs import eventually
from tests.system.repairs import drain, is_stopped, kill_all, new_ports, succeeds


@contextmanager
def recovered_elsewhere(old, data, tmp_path):
    new = Cluster(tmp_path / "new" / "cluster")
    shutil.copytree(old.folder, new.folder, ignore=shutil.ignore_patterns("data", "witness"))
    nodes = [f"--node={name}=127.0.0.1:{port}" for name, port in new_ports(old.names).items()]
    succeeds("recover", new.folder, "--data", data, "--yes", *nodes)
    try:
        asyncio.run(new.start_all())
        yield new
    finally:
        kill_all(new)


def test_the_old_members_are_stopped_once_the_recovered_cluster_acts_through_their_actuator(tmp_path):
    with webhook() as target, running_cluster(tmp_path / "old", actuator=target.url) as old:
        drain(old, "h1")
        for name in "n1", "n2":
            old.kill(name)
        with recovered_elsewhere(old, old.folder / "data" / "n1", tmp_path) as new:
            new.json("POST", "/v1/settings", {"name": "actuator", "value": f"{target.url}/drill"})
            new.json("POST", "/v1/resume")
            drain(old, "h11")  # They share no actuator yet.

            new.json("POST", "/v1/settings", {"name": "actuator", "value": target.url})
            eventually(lambda: is_stopped(old), "the old members to stop")
            old.send(samples("hw_errors", 50, host="h21"))
            old.decided("drain_host", "h21", "blocked")
            drain(new, "h21")
        assert [call["target"] for call in target.executed] == ["h1", "h11", "h21"]


def test_a_drill_that_is_resumed_on_its_originals_actuator_stops_itself_and_calls_nothing(tmp_path):
    with webhook() as target, running_cluster(tmp_path / "old", actuator=target.url) as old:
        drain(old, "h1")
        succeeds("backup", old.folder / "data" / "n1", tmp_path / "backup")
        with recovered_elsewhere(old, tmp_path / "backup", tmp_path) as drill:
            drill.send(samples("hw_errors", 50, host="h31"))
            drill.decided("drain_host", "h31", "blocked")
            for _ in range(2):
                drill.json("POST", "/v1/resume")
                eventually(lambda: is_stopped(drill) or is_stopped(old), "one of them to stop")
                assert not is_stopped(old)
            drain(old, "h11")
            assert [call["target"] for call in target.executed] == ["h1", "h11"]

            drill.json("POST", "/v1/settings", {"name": "actuator", "value": f"{target.url}/drill"})
            drill.json("POST", "/v1/resume")
            drain(old, "h21")
            assert not is_stopped(drill)
