"""A real Prometheus's scrape interval reaches the gateways and the gates of a real cluster."""

import time

from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, small_inventory
from tests.discovery.test_following_files import ok
from tests.ingest.decoding import write_request
from tests.monitoring import prometheus
from tests.programs import eventually, free_port


def test_copies_half_a_scrape_apart_drain_no_host(tmp_path):
    hosts, address = small_inventory()["hosts"], f"127.0.0.1:{free_port()}"
    targets = [{"targets": [address], "labels": {"host": one["id"], "rack": one["rack"]}} for one in hosts]
    config = {"scrape_configs": [{"job_name": "node", "scrape_interval": "30s", "static_configs": targets}]}
    inventory = {"hosts": hosts, "tenants": [], "services": []}
    with (
        prometheus(tmp_path / "prometheus", config) as server,
        running_cluster(tmp_path, inventory=inventory) as cluster,
    ):
        ok(cluster, "settings", "set", "inventory", f"http://{server}/api/v1/targets")

        def is_logged():
            return any(line.get("scrape_intervals_s") == {"node": 30} for line in cluster.lines("/v1/log"))

        eventually(is_logged, "the follower to log the interval")
        # A gateway reads requests under every policy that was answered before, and learns both together.
        ok(cluster, "policy", "apply", edited_policy(tmp_path), "--yes")
        now = time.time()
        for host, gap_s in ("h1", 15), ("h21", 30):
            for ago_s in 2 * gap_s, gap_s, 0:
                body = write_request(
                    ("hw_errors", {"job": "node", "instance": host}, [50]), start=now - ago_s
                )
                assert cluster.ask("POST", "/api/v1/write", body)[0] == 204
        cluster.decided("drain_host", "h21")
        assert len(cluster.decisions()) == 1


def edited_policy(folder):
    (path := folder / "edited.yaml").write_bytes(default_policy_text() + b"\nresolved_for_s: 301\n")
    return path
