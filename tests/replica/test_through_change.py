"""Real workers, one of them fed by a feeder, go on voting through patches and policies."""

import subprocess
import sys
import time

from galewatch.policy.parse import default_policy_text
from galewatch_lab.bench.ports import free_ports
from tests.cluster import running_cluster, samples, webhook
from tests.programs import eventually


def joins(cluster):
    return sum(entry["type"] == "join" for entry in cluster.lines("/v1/log?limit=100000"))


def test_no_edit_ends_a_session_and_what_joins_is_acted_on(tmp_path):
    first = free_ports(120)
    nodes = [word for n in range(5) for word in ("--node", f"n{n + 1}=127.0.0.1:{first + 20 * n}")]
    with webhook() as target, running_cluster(tmp_path, actuator=target.url, extra=nodes) as cluster:
        add = ["machine", "add", f"n6=127.0.0.1:{first + 100}", "--zone", "4", "--cluster", cluster.folder]
        subprocess.run([sys.executable, "-m", "galewatch", *add], check=True, capture_output=True)
        cluster.start("n6")
        eventually(
            lambda: (now := cluster.status("n6"))["ready"] and now["replicas"]["groups"], "n6's groups"
        )
        eventually(lambda: cluster.status("n5")["ready"], "n5 to follow")
        before = joins(cluster)

        cluster.send([{"ts": time.time(), "signal": "deploy", "service": "fresh", "text": "v2"}])
        version = cluster.json("GET", "/v1/policy")["version"]
        cluster.json("PUT", f"/v1/policy?replaces={version}", default_policy_text().replace(b"500", b"600"))
        for number in range(20):
            hosts = [f"new{number}", "h20", "h30"]
            service = {"id": "fresh", "group": "gnew", "tenant": "t0", "hosts": hosts, "version": "v1"}
            patch = {"hosts": [{"id": hosts[0], "rack": f"rnew{number}"}], "services": [service]}
            cluster.json("PATCH", "/v1/inventory", patch)
        assert all(cluster.status(name)["ready"] for name in cluster.running)
        assert joins(cluster) == before > 0

        # That leaves two workers, so nothing is decided without n6.
        with cluster.paused("replicas", "n2", "n3", "n4"):
            cluster.send(samples("hw_errors", 50, host="new3"))
            cluster.send(
                [one for host in hosts for one in samples("error_rate", 0.5, service="fresh", host=host)]
            )
            decisions = cluster.decided("drain_host", "new3"), cluster.decided("rollback_deploy", "fresh")
        for decision in decisions:
            assert any(voter["replica"].endswith("r5") for voter in decision["supporters"])
        assert decisions[1]["action"]["params"] == {"from": "v2", "to": "v1"}
