"""A cluster that was recovered onto new addresses, beside old members that cannot know of it."""

import asyncio
import json
import shutil
from contextlib import contextmanager

import pytest

from galewatch.client import Client
from galewatch.cluster.config import load_cluster
from galewatch.errors import Unavailable
from tests.cluster import Cluster, running_cluster, samples, webhook
from tests.executor.receiver import page_key, running_receiver
from tests.programs import eventually
from tests.system.repairs import drain, is_stopped, kill_all, new_ports, succeeds


@contextmanager
def recovered_elsewhere(old, data, tmp_path, *options):
    """Its folder is a copy of the old one, with the files by which executors page without a quorum."""
    new = Cluster(tmp_path / "new" / "cluster")
    ignored = shutil.ignore_patterns("witness", "log", "gate", "seals", "replicas", "lock", ".*", "*.draft")
    shutil.copytree(old.folder, new.folder, ignore=ignored)
    nodes = [f"--node={name}=127.0.0.1:{port}" for name, port in new_ports(old.names).items()]
    new.said = succeeds("recover", new.folder, "--data", data, "--yes", *nodes, *options)
    try:
        asyncio.run(new.start_all())
        yield new
    finally:
        kill_all(new)


def test_a_take_over_stops_the_old_members_even_if_all_of_them_ran_on(tmp_path):
    with webhook() as target, running_cluster(tmp_path / "old", actuator=target.url) as old:
        drain(old, "h1")
        succeeds("backup", old.folder / "data" / "n1", tmp_path / "backup")
        with recovered_elsewhere(old, tmp_path / "backup", tmp_path, "--take-over") as new:
            eventually(lambda: is_stopped(old), "the old members to stop")
            old.send(samples("hw_errors", 50, host="h21"))
            old.decided("drain_host", "h21", "blocked")
            succeeds("resume", "-c", new.folder)
            drain(new, "h21")
            assert "drill" not in new.said and not is_stopped(new)
        assert [call["target"] for call in target.executed] == ["h1", "h21"]


def test_a_drill_at_an_address_in_the_originals_file_takes_none_of_its_orders(tmp_path):
    with running_cluster(tmp_path / "old") as old:
        succeeds("backup", old.folder / "data" / "n1", tmp_path / "backup")
        with recovered_elsewhere(old, tmp_path / "backup", tmp_path) as drill:
            succeeds("resume", "-c", drill.folder)
            assert drill.http("POST", "/v1/stop", {}, token=old.access["token"])[0] == 401
            # Even with a token that the drill takes, the client moves on.
            stale = {"urls": {"n1": drill.access["urls"]["n1"]}, "token": drill.access["token"]}
            (path := tmp_path / "client.json").write_text(json.dumps(stale))

            async def stop():
                async with Client(path, patience_s=3) as client:
                    await client.call("POST", "/v1/stop", {})

            with pytest.raises(Unavailable, match="a drill answers here"):
                asyncio.run(stop())
            urls = drill.access["urls"] | {"real": old.access["urls"]["n1"]}
            path.write_text(json.dumps({"urls": urls, "token": old.access["token"]}))
            succeeds("stop", "-c", path)
            assert is_stopped(old) and not is_stopped(drill)


def test_a_drill_writes_nothing_to_an_original_that_has_two_members_down(tmp_path):
    def set_duty(cluster):
        receiver = {"type": "pagerduty", "url": duty.url, "routing_key": "k", "where": ["page=protected"]}
        cluster.json("POST", "/v1/settings", {"name": "receiver.duty", "value": json.dumps(receiver)})

    def sent(action):
        return {event["dedup_key"] for event in list(duty.taken) if event["event_action"] == action}

    with (
        webhook() as target,
        running_receiver() as duty,
        running_receiver() as pager,
        running_cluster(tmp_path / "old", actuator=target.url, extra=["--pager", pager.url]) as old,
    ):
        drain(old, "h1")
        set_duty(old)
        old.json("PATCH", "/v1/inventory", {"hosts": [{"id": "db1", "rack": "r0", "protected": True}]})
        old.send(samples("hw_errors", 50, host="db1"))
        (originals,) = eventually(lambda: sent("trigger"), "the original's incident")
        for name in "n4", "n5":
            old.kill(name)
        succeeds("backup", old.folder / "data" / "n1", tmp_path / "backup")
        with recovered_elsewhere(old, tmp_path / "backup", tmp_path) as drill:
            assert "--take-over" in drill.said and load_cluster(drill.folder).pager is None
            assert list(drill.folder.glob("data/n1/before-*/receivers"))
            succeeds("resume", "-c", drill.folder)
            drill.send(samples("hw_errors", 50, host="h31"))
            assert drill.ended(drill.decided("drain_host", "h31")) == "shadow"

            drill.json("POST", "/v1/settings", {"name": "actuator", "value": f"{target.url}/drill"})
            set_duty(drill)
            drill.send(samples("hw_errors", 50, host="db1"))
            (own, *_) = eventually(lambda: sent("trigger") - {originals}, "the drill's own incident")
            drill.send(samples("hw_errors", 0, host="db1"))
            eventually(lambda: own in sent("resolve"), "its resolve")
            assert page_key(own) == page_key(originals) and originals not in sent("resolve")
            drain(old, "h11")
            assert not is_stopped(old)
        assert not any(page["key"].startswith("generation") for page in pager.taken)
        assert [call["target"] for call in target.executed] == ["h1", "h11"]
