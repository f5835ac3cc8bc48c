"""Made `0.4.0-killed.tar.xz`: a cluster of 0.4.0 that was killed in mid-action, and what it had told clients.

It drives 0.4.0 with that release's own test helpers, so run it with its Python, in a checkout of its source:

    PYTHONPATH=. python PATH/TO/freeze_0_4_0_killed.py OUT.tar.xz

At the kill, n5 has been down for a while, so its log is short and its checkpoint old. The newest decisions
are in no checkpoint. n4's gate folder is replaced by a later one, as a file-by-file backup can leave it.
"""

import asyncio
import json
import random
import shutil
import sys
import tarfile
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import ClassVar

from galewatch.cluster.config import ReasonerSettings
from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples, small_inventory
from tests.programs import eventually

PORT = 5700
"""Fixed, since a cluster that starts at other addresses takes itself for a copy."""
HOSTS = 100


class Target(BaseHTTPRequestHandler):
    """It never answers for h70 and h80, cannot say what became of h60, and fails t3."""

    executed: ClassVar = []

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path.startswith("/execute"):
            self.executed.append(body)
            if body["target"] in ("h70", "h80"):
                return time.sleep(600)
            status = {"h60": 500, "t3": 400}.get(body["target"], 200)
        else:
            status = 404 if any((c["id"], c["target"]) == (body["id"], "h60") for c in self.executed) else 500
        self.send_response(status)
        self.send_header("Content-Length", "0")
        return self.end_headers()

    def log_message(self, *_):
        pass


def errors(service, value):
    hosts = [f"h{(int(service[1:]) + step) % HOSTS}" for step in range(3)]
    return [event for host in hosts for event in samples("error_rate", value, service=service, host=host)]


def deploy(service, version):
    return [{"ts": time.time(), "signal": "deploy", "service": service, "text": version}]


def act(cluster, kind, target, key, **more):
    request = {"key": key, "kind": kind, "target": target, "prefix": cluster.status()["head"], **more}
    return request, cluster.json("POST", "/v1/actions", request)


def edit(cluster, part, text):
    cluster.json("PUT", f"/v1/{part}?replaces={cluster.json('GET', '/v1/policy')['version']}", text)


def retract(cluster, signal, first, **subject):
    cluster.json("POST", "/v1/retractions", {"signal": signal, "first": first, **subject})


def next_checkpoints(cluster):
    for _ in range(2):  # The first may have been captured before now.
        now = time.time()
        paths = [cluster.folder / "data" / name / "gate/checkpoint" for name in cluster.running]
        paths += [path.parents[1] / "replicas/checkpoint" for path in paths]
        eventually(lambda: all(p.exists() and p.stat().st_mtime > now for p in paths), "checkpoints")  # noqa: B023


def churn(cluster, rng):
    """Votes that split, symptoms that flap, and late and repeated samples, on targets of their own."""
    for _ in range(150):
        host, service = f"h{rng.randrange(90, 96)}", f"s{rng.randrange(84, 90)}"
        events = rng.choice(
            [
                samples("hw_errors", rng.choice([0, 5, 50]), rng.randint(1, 4), host=host),
                samples("burn_in", rng.choice([0, 0, 1]), 1, host=host),
                errors(service, rng.choice([0, 1, 1])),
                deploy(service, f"v{rng.randrange(2, 6)}"),
            ]
        )
        ts = time.time() + rng.choice([0] * 12 + [-5, -300, 1000])
        if rng.random() < 0.8:
            cluster.send([event | {"ts": ts} for event in events])
        else:
            point = {"timeUnixNano": str(int(ts * 1e9)), "asDouble": rng.choice([0, 50, 50])}
            point["attributes"] = [{"key": "host", "value": {"stringValue": host}}]
            metrics = [{"name": "hw_errors", "gauge": {"dataPoints": [point, point]}}]
            body = {"resourceMetrics": [{"scopeMetrics": [{"metrics": metrics}]}]}
            cluster.json("POST", "/v1/metrics", body, headers={"Content-Type": "application/json"})
        time.sleep(rng.random() / 10)


def before_the_checkpoint(cluster, told):
    policy = default_policy_text().replace(b"seconds: 30", b"seconds: 3")
    policy = policy.replace(
        b"unknown_after_s: 120", b"unknown_after_s: 1000000000"
    )  # Or the fixture would age.
    policy = policy.replace(b"within_s: 900", b"within_s: .inf").replace(b"per_s: 3600", b"per_s: 1.0e+20")
    edit(cluster, "policy", policy)
    told["token"] = cluster.json("POST", "/v1/tokens", {"name": "ana", "roles": ["read", "operate"]})["token"]
    cluster.json("POST", "/v1/hold", {"target": "h1", "reason": "disk swap"}, token=told["token"])
    cluster.json("POST", "/v1/mode", {"kind": "unthrottle_tenant", "mode": "shadow"})
    cluster.send(samples("burn_in", 1, 1, host="h15") + samples("hw_errors", 50, host="h15"))
    cluster.send(samples("hw_errors", 50, host="h1") + samples("hw_errors", 50, host="h10"))
    cluster.ended(cluster.decided("drain_host", "h10"))
    # A person undoes a drain while its symptom lasts, which is a veto.
    cluster.send(samples("hw_errors", 50, host="h30"))
    cluster.ended(cluster.decided("drain_host", "h30"))
    cluster.ended(act(cluster, "undrain_host", "h30", "undo", override_hold_down=True)[1])
    for turn in range(6):  # h40 uses up its three drains an hour.
        kind = "undrain_host" if turn % 2 else "drain_host"
        cluster.ended(act(cluster, kind, "h40", f"turn {turn}", override_hold_down=True)[1])
    cluster.send(deploy("s20", "v2") + errors("s20", 1))
    cluster.ended(cluster.decided("rollback_deploy", "s20"))
    cluster.send(errors("s24", 1))  # It fails before its deploy, and s25 does not.
    cluster.send(deploy("s24", "v2") + deploy("s25", "v2"))
    cluster.send(samples("burn_in", 0, 1, host="h50"))
    retract(cluster, "burn_in", cluster.send(samples("burn_in", 1, 1, host="h50"))["first"], host="h50")
    cluster.send(samples("quota_used", 2, tenant="t3") + samples("quota_used", 2, tenant="t2"))
    cluster.ended(cluster.decided("throttle_tenant", "t3"))
    cluster.send(samples("quota_used", 0, tenant="t3") + samples("quota_used", 0, tenant="t2"))
    cluster.decided("unthrottle_tenant", "t2")
    cluster.send(samples("hw_errors", 50, host="h60"))
    cluster.ended(cluster.decided("drain_host", "h60"))
    churn(cluster, random.Random(1))
    next_checkpoints(cluster)
    cluster.kill("n5")
    inventory = small_inventory(HOSTS)
    inventory["services"][84]["hosts"].pop()
    inventory["services"][55]["version"] = "long" * 300
    edit(cluster, "inventory", json.dumps(inventory).encode())
    edit(cluster, "policy", policy.replace(b"above: 10}", b"above: 11}").replace(b"tenant_surge", b"surge"))
    cluster.send(samples("hw_errors", 50, host="h10") + samples("hw_errors", 50, host="h30"))
    first = cluster.status()["head"]
    churn(cluster, random.Random(2))
    retract(cluster, "hw_errors", first, host="h91")
    cluster.json("POST", "/v1/stop")
    cluster.json("POST", "/v1/resume")
    churn(cluster, random.Random(3))
    next_checkpoints(cluster)


def after_the_checkpoint(cluster, told):
    cluster.json("POST", "/v1/hold", {"target": "t1"})
    told["request"], decision = act(cluster, "drain_host", "h5", "k")
    cluster.ended(decision)
    cluster.json("POST", "/v1/mode", {"kind": "rollback_deploy", "mode": "approve", "expires_s": 600_000})
    cluster.send(
        [event for service in ("s44", "s54") for event in deploy(service, "v2") + errors(service, 1)]
    )
    cluster.decided("rollback_deploy", "s44")
    cluster.json("POST", f"/v1/actions/{cluster.decided('rollback_deploy', 's54')['action']['id']}/cancel")
    cluster.send(samples("hw_errors", 50, host="h70") + samples("hw_errors", 50, host="h80"))
    eventually(lambda: {"h70", "h80"} <= {call["target"] for call in Target.executed}, "the last calls")
    told["decisions"] = cluster.ask("GET", "/v1/decisions?limit=100000")[1].decode()
    ids = [d["action"]["id"] for d in map(json.loads, told["decisions"].splitlines()) if d["action"]]
    told["actions"] = [cluster.json("GET", f"/v1/actions/{one}") for one in ids]
    told["events"] = [e for e in cluster.lines("/v1/log?limit=100000") if e["type"] == "event"]
    told["executed"] = list(Target.executed)


def freeze(scratch, out):
    target, told = ThreadingHTTPServer(("127.0.0.1", PORT + 99), Target), {}
    threading.Thread(target=target.serve_forever, daemon=True).start()
    nodes = [word for n in range(5) for word in ("--node", f"n{n + 1}=127.0.0.1:{PORT + 20 * n}")]
    options = {
        "inventory": small_inventory(HOSTS),
        "actuator": f"http://127.0.0.1:{PORT + 99}",
        "extra": nodes,
    }
    with running_cluster(scratch, reasoner=ReasonerSettings(0.05, 0.2, 0.05), **options) as cluster:
        before_the_checkpoint(cluster, told)
        after_the_checkpoint(cluster, told)
        for name in cluster.running:
            cluster.kill(name)
        killed = shutil.copytree(cluster.folder, scratch / "killed")
        for name in cluster.names:
            cluster.start(name)
        asyncio.run(cluster.ready())
        act(cluster, "drain_host", "h22", "lost")
        next_checkpoints(cluster)
    shutil.rmtree(killed / "data/n4/gate")
    shutil.copytree(cluster.folder / "data/n4/gate", killed / "data/n4/gate")
    (killed / "expected.json").write_text(json.dumps(told))
    settings = json.loads((killed / "cluster.json").read_text())
    (killed / "cluster.json").write_text(json.dumps(settings | {"token": "test", "secret": "test"}))
    with tarfile.open(out, "x:xz") as archive:
        for name in "cluster.json", "expected.json", "policy.yaml", "inventory.json", "data", "witness":
            archive.add(killed / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        freeze(Path(folder), sys.argv[1])
