"""What PagerDuty has open after a machine is removed, and after the cluster is copied, with real machines."""

import asyncio
import json
import shutil

from tests.cluster import Cluster, running_cluster, samples, webhook
from tests.executor.receiver import page_key, running_receiver
from tests.programs import eventually
from tests.system.repairs import is_stopped, kill_all, move, new_ports, succeeds

TROUBLE, PROTECTED = "trouble worker_silent n6", "protected drain_host"


def has_logged_a_trouble(cluster):
    segments = (cluster.folder / "data" / "n1").rglob("*.open")
    return any(TROUBLE.encode() in segment.read_bytes() for segment in segments)


def test_a_removed_machines_incident_ends_and_a_copy_leaves_its_originals_open(tmp_path):
    def standing():
        last = {event["dedup_key"]: event["event_action"] for event in list(duty.taken)}
        return {page_key(key) for key, action in last.items() if action == "trigger"}

    with (
        webhook() as target,
        running_receiver() as duty,
        running_cluster(tmp_path / "real", actuator=target.url) as real,
    ):
        receiver = json.dumps({"type": "pagerduty", "url": duty.url, "routing_key": "duty"})
        real.json("POST", "/v1/settings", {"name": "receiver.duty", "value": receiver})
        succeeds("machine", "add", f"n6=127.0.0.1:{new_ports(['n6'])['n6']}", "-c", real.folder)
        real.start("n6")
        real.wait_ready()
        with real.paused("replicas", "n6"):
            eventually(lambda: TROUBLE in standing(), "the trouble's incident", 120)
            eventually(lambda: has_logged_a_trouble(real), "its record")
        real.kill("n6")
        succeeds("machine", "remove", "n6", "-c", real.folder)
        eventually(lambda: TROUBLE not in standing(), "the removed machine's incident to end")

        real.json("PATCH", "/v1/inventory", {"hosts": [{"id": "pg1", "rack": "r0", "protected": True}]})
        real.send(samples("hw_errors", 50, host="pg1"))
        eventually(lambda: PROTECTED in standing(), "the original's incident")
        kill_all(real)
        copy = Cluster(tmp_path / "copy" / "cluster")
        shutil.copytree(real.folder, copy.folder)
        move(copy.folder, new_ports(copy.names))
        try:
            asyncio.run(copy.start_all())
            assert is_stopped(copy)
            own = f"generation {copy.status()['generation']}"
            eventually(lambda: own in standing(), "the copy's own incident")

            def has_page_ended():
                copy.send(samples("hw_errors", 0, host="pg1"))
                pages = copy.json("GET", "/v1/overview")["pages"]
                return all(page["resolved"] for page in pages if page["key"] == PROTECTED)

            eventually(has_page_ended, "the inherited page to end")
            succeeds("resume", "-c", copy.folder)
            # One listing would give both resolves.
            eventually(lambda: own not in standing(), "the copy's own incident to end")
        finally:
            kill_all(copy)
        assert PROTECTED in standing()
