"""Made `0.4.0.tar.xz`: a cluster of 0.4.0, and what its data must read as.

It drives 0.4.0 with that release's own test helpers, so run it with its Python, in a checkout of its source:

    PYTHONPATH=. python PATH/TO/freeze_0_4_0.py 0.4.0
"""

import hashlib
import json
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from galewatch.gate.records import RULES
from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples, webhook
from tests.programs import eventually

BATCH = [
    {"ts": 1.5, "signal": "note", "text": "é", "labels": {"a": "b"}},
    {"ts": 2, "signal": "latency_ms", "service": "s1", "host": "h1", "value": 2**60 + 1},
]


def digest(entries):
    """Of what every release promises about an entry. Later ones may add fields to control records."""
    essentials = [[entry.get(field) for field in ("position", "time", "type", "event")] for entry in entries]
    return hashlib.sha256(json.dumps(essentials, sort_keys=True).encode()).hexdigest()


def fill(cluster):
    redefined = default_policy_text().replace(b"above: 500", b"above: 600")
    cluster.json("PUT", f"/v1/policy?replaces={cluster.json('GET', '/v1/policy')['version']}", redefined)
    stored = cluster.json("POST", "/v1/events?producer=frozen&seq=1", BATCH)
    cluster.send(samples("burn_in", 1, 1, host="h15") + samples("hw_errors", 50, host="h15"))
    cluster.send([{"ts": time.time(), "signal": "deploy", "service": "s20", "text": "v2"}])
    cluster.send(
        [event for host in ("h20", "h21") for event in samples("error_rate", 1, service="s20", host=host)]
    )
    cluster.decided("drain_host", "h15", "no_action")
    cluster.ended(cluster.decided("rollback_deploy", "s20"))
    request = {"key": "k", "kind": "drain_host", "target": "h5", "prefix": cluster.status()["head"]}
    cluster.ended(cluster.json("POST", "/v1/actions", request))

    def until_a_segment_is_sealed(name):
        while not list((cluster.folder / "data" / name / "log").glob("*.segment")):
            cluster.http("POST", "/v1/events", [{"ts": 0, "signal": "filler"}], on=name)

    with ThreadPoolExecutor(15) as pool:
        list(pool.map(until_a_segment_is_sealed, cluster.names * 3))
    for part in "gate", "replicas":
        checkpoint, now = cluster.folder / "data/n1" / part / "checkpoint", time.time()
        eventually(lambda: checkpoint.exists() and checkpoint.stat().st_mtime > now, "a checkpoint")  # noqa: B023
    log, decisions = cluster.lines("/v1/log?limit=100000"), cluster.decisions()
    return {
        "entries": len(log),
        "log": digest(log),
        "decisions": decisions,
        "stored": stored,
        "request": request,
        "rules": RULES,
    }


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, webhook() as target:
        with running_cluster(scratch, actuator=target.url) as cluster:
            expected = fill(cluster)
        (cluster.folder / "expected.json").write_text(json.dumps(expected))
        settings = json.loads((cluster.folder / "cluster.json").read_text())
        (cluster.folder / "cluster.json").write_text(
            json.dumps(settings | {"token": "test", "secret": "test"})
        )
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}.tar.xz"), "x:xz") as archive:
            for name in "cluster.json", "expected.json", "policy.yaml", "inventory.json", "data", "witness":
                archive.add(cluster.folder / name, name)
