"""Made the `0.5.0-*.tar.xz` fixtures: folders of 0.5.0, with what it had told clients in `expected.json`.

It drives 0.5.0 with that release's own test helpers, so run it with its Python, in a checkout of its source:

    PYTHONPATH=. python -P PATH/TO/freeze_0_5_0.py NAME OUT.tar.xz

Every fixture has lived through `story`. The functions that are named in `FIXTURES` say how each one ends.
"""

import hashlib
import json
import os
import shutil
import signal
import sys
import tarfile
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import ClassVar

from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples, small_inventory
from tests.programs import eventually

HOSTS = 100
YEARS_S = 300_000_000
"""For whatever would otherwise expire as the fixture ages."""
ARCHIVE = "/proc/self/cwd/archive"
"""The log holds this path, which leads to the folder that the machines were started in."""
KEEP_ONE_SEGMENT = """
from galewatch.log.archiver import Archiver
Archiver._kept = property(lambda _: 1, lambda *_: None)
"""
"""Instead of four to eight, which would make the fixture that much larger. It changes no format."""
PREAMBLES = {"archive": KEEP_ONE_SEGMENT}


class Target(BaseHTTPRequestHandler):
    """It never answers for h70, h80 and s75, and cannot say what became of h60."""

    executed: ClassVar = []

    def never_answers(self, call):
        return call["target"] in ("h70", "h80", "s75")

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path == "/execute":
            self.executed.append(body)
            if self.never_answers(body):
                return time.sleep(600)
            status = 500 if body["target"] == "h60" else 200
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


def digest(entries):
    """Of what every release promises about an entry. Later ones may add fields to control records."""
    essentials = [[entry.get(field) for field in ("position", "time", "type", "event")] for entry in entries]
    return hashlib.sha256(json.dumps(essentials, sort_keys=True).encode()).hexdigest()


def whole_log(cluster, head):
    """All that has not expired."""
    entries = cluster.lines("/v1/log?limit=1")
    while (last := entries[-1]["position"]) < head:
        entries += cluster.lines(f"/v1/log?from={last + 1}&limit={min(head - last, 50_000)}")
    return entries


def act(cluster, kind, target, key, **more):
    request = {"key": key, "kind": kind, "target": target, "prefix": cluster.status()["head"], **more}
    return request, cluster.json("POST", "/v1/actions", request)


def apply_policy(cluster, more_rules=""):
    text = default_policy_text().decode().replace("seconds: 30", "seconds: 0.1")
    for span in "unknown_after_s: 120", "within_s: 900", "per_s: 3600":
        text = text.replace(span, f"{span.split()[0]} {YEARS_S}")
    version = cluster.json("GET", "/v1/policy")["version"]
    cluster.json("PUT", f"/v1/policy?replaces={version}", (text + more_rules).encode())


def drain(cluster, host):
    cluster.send(samples("hw_errors", 50, host=host))
    return cluster.ended(cluster.decided("drain_host", host))


def sealed(cluster):
    return cluster.status()["gate"]["saved_position"]


def next_seal(cluster):
    before = sealed(cluster)
    return eventually(lambda: (now := sealed(cluster)) > before and now, "a seal")


def reuse_series_numbers(cluster, told):
    """Hosts come and go, each with evidence, until the numbers of the first have gone to the last."""
    told["series"] = {}
    for letter in "abc":
        hosts = [f"{letter}{n}" for n in range(250)]
        patch = {"hosts": [{"id": host, "rack": f"r{letter}"} for host in hosts]}
        cluster.json("PATCH", "/v1/inventory", patch)
        asked = json.dumps([{"signal": "hw_errors", "host": host} for host in hosts[:5]])
        told["series"][letter] = [asked, cluster.json("POST", "/v1/series?bits=64", asked.encode())]
        cluster.send([event for host in hosts[:5] for event in samples("hw_errors", 50, 2, host=host)])
        gone = {"remove": {"hosts": hosts[5:] if letter == "c" else hosts}}
        path = f"/v1/inventory?producer=patcher&seq={'abc'.index(letter) + 1}"
        told["patch"] = [path, gone, cluster.json("PATCH", path, gone)]
    cluster.send(samples("burn_in", 1, 1, host="c1"))


def story(cluster, told):
    apply_policy(cluster)
    for name, roles in ("ana", ["read", "operate"]), ("bob", ["read", "operate"]), ("sender", ["send"]):
        told.setdefault("secrets", {})[name] = cluster.json(
            "POST", "/v1/tokens", {"name": name, "roles": roles}
        )["token"]
    cluster.json("POST", "/v1/tokens/revoke", {"name": "bob"})
    cluster.json("POST", "/v1/hold", {"target": "h1", "reason": "disk swap"}, token=told["secrets"]["ana"])
    cluster.json("POST", "/v1/mode", {"kind": "unthrottle_tenant", "mode": "shadow"})
    reuse_series_numbers(cluster, told)
    batch = [{"ts": 1.5, "signal": "note", "text": "é", "labels": {"a": "b"}}]
    told["batch"] = [path := "/v1/events?producer=frozen&seq=1", batch, cluster.json("POST", path, batch)]

    cluster.send(samples("burn_in", 1, 1, host="h15") + samples("hw_errors", 50, host="h15"))
    cluster.send(samples("hw_errors", 50, host="h1"))
    cluster.send(samples("burn_in", 0, 1, host="h50"))
    first = cluster.send(samples("burn_in", 1, 1, host="h50"))["first"]
    cluster.json("POST", "/v1/retractions", {"signal": "burn_in", "host": "h50", "first": first})
    # Two drains spend rack r1's budget, so h18 waits. Two throttles spend the fleet's, so t3 waits.
    for host in "h10", "h13", "h60", "h30":
        drain(cluster, host)
    cluster.send(samples("quota_used", 2, tenant="t1") + samples("quota_used", 2, tenant="t2"))
    for tenant in "t1", "t2":
        cluster.ended(cluster.decided("throttle_tenant", tenant))
    cluster.send(samples("hw_errors", 50, host="h18") + samples("quota_used", 2, tenant="t3"))
    cluster.decided("drain_host", "h18", "blocked")
    cluster.decided("throttle_tenant", "t3", "blocked")
    # A person undoes a drain while its symptom lasts, which is a veto.
    cluster.ended(act(cluster, "undrain_host", "h30", "undo", override_hold_down=True)[1])
    for turn in range(6):  # h40 uses up its three drains.
        kind = "undrain_host" if turn % 2 else "drain_host"
        cluster.ended(act(cluster, kind, "h40", f"turn {turn}", override_hold_down=True)[1])
    cluster.send(deploy("s20", "v2") + errors("s20", 1))
    cluster.ended(cluster.decided("rollback_deploy", "s20"))
    cluster.send(errors("s24", 1))  # It fails before its deploy, and s25 does not.
    cluster.send(deploy("s24", "v2") + deploy("s25", "v2"))


def last_moments(cluster, told):
    """One rollback is approved, one is cancelled, and that of s44 still waits."""
    cluster.json("POST", "/v1/hold", {"target": "t0"})
    told["request"], decision = act(cluster, "drain_host", "h5", "k")
    cluster.ended(decision)
    cluster.json("POST", "/v1/mode", {"kind": "rollback_deploy", "mode": "approve", "expires_s": 600_000})
    for service, answer in ("s34", "approve"), ("s54", "cancel"), ("s44", None):
        cluster.send(deploy(service, "v2") + errors(service, 1))
        decision = cluster.decided("rollback_deploy", service)
        if answer:
            cluster.json("POST", f"/v1/actions/{decision['action']['id']}/{answer}")
            cluster.ended(decision)


def begin_two_drains(cluster):
    cluster.send(samples("hw_errors", 50, host="h70") + samples("hw_errors", 50, host="h80"))
    eventually(lambda: {"h70", "h80"} <= {call["target"] for call in Target.executed}, "the last calls")


def note_answers(cluster, told):
    told["decisions"] = cluster.ask("GET", "/v1/decisions?limit=100000")[1].decode()
    ids = [d["action"]["id"] for d in map(json.loads, told["decisions"].splitlines()) if d["action"]]
    told["actions"] = [cluster.json("GET", f"/v1/actions/{one}") for one in ids]
    for route in "controls", "inventory", "policy", "tokens", "settings", "retractions", "overview":
        told[route] = cluster.json("GET", f"/v1/{route}")
    told["head"] = cluster.status()["head"]
    told["log"] = digest(whole_log(cluster, told["head"]))
    told["executed"] = list(Target.executed)


def stop_in_good_order(cluster):
    for name in cluster.running:
        os.kill(cluster.pid(name), signal.SIGTERM)
    for name in cluster.running:
        os.waitid(os.P_PID, cluster.pid(name), os.WEXITED | os.WNOWAIT)


def stopped(cluster, told):
    """Stopped with SIGTERM, after a seal, with the stop switch on."""
    last_moments(cluster, told)
    next_seal(cluster)
    cluster.json("POST", "/v1/stop", {"reason": "maintenance"})
    note_answers(cluster, told)
    stop_in_good_order(cluster)


def early(cluster, told):
    """Killed in mid-action, before its first seal."""
    last_moments(cluster, told)
    begin_two_drains(cluster)
    note_answers(cluster, told)
    assert not sealed(cluster), "this host is too slow"


def killed(cluster, told):
    """Killed in mid-action. The newest decisions are in no seal, and n5 has been down since the first."""
    next_seal(cluster)
    cluster.kill("n5")
    seal = next_seal(cluster)
    last_moments(cluster, told)
    begin_two_drains(cluster)
    note_answers(cluster, told)
    assert sealed(cluster) == seal, "this host is too slow"


def backup(cluster, told):
    """No data folders, but `backup/`: a copy of a running member's, in mid-action between seals."""
    killed(cluster, told)
    for part in "log", "seals":
        shutil.copytree(cluster.folder / "data/n2" / part, cluster.folder / "backup" / part)
    return "backup"


def archive(cluster, told):
    """Killed in mid-action. Its first segments are only in `archive/`, and the decisions fill a chunk."""
    Path("archive").mkdir()
    cluster.json("POST", "/v1/settings", {"name": "archive", "value": ARCHIVE})
    for number in range(1030):
        act(cluster, "drain_host", "h40", f"refused {number}")

    def until_a_segment_has_left(name):
        while not list((cluster.folder / "data" / name / "log").glob("*.archived")):
            cluster.http("POST", "/v1/events", [{"ts": 0, "signal": "filler"}], on=name)

    with ThreadPoolExecutor(5) as pool:
        list(pool.map(until_a_segment_has_left, cluster.names))
    next_seal(cluster)
    last_moments(cluster, told)
    begin_two_drains(cluster)
    note_answers(cluster, told)
    shutil.copytree("archive", cluster.folder / "archive")


def window(cluster, told):
    """Stopped with SIGTERM. A budget's window ended between the last record and the newest seal, so a gate
    of 0.5.0 that loads that seal does not make the decision that followed, and 0.5.0 cannot start again."""
    last_moments(cluster, told)
    drain(cluster, "h63")
    flowing = threading.Event()

    def flow():  # So that each seal falls on an event, and within milliseconds of when it is due.
        while not flowing.wait(0.002):
            cluster.http("POST", "/v1/events", [{"ts": 0, "signal": "filler"}])

    def before_the_next_seal():
        return cluster.lines(f"/v1/log?from={next_seal(cluster) - 100}&limit=101")

    threading.Thread(target=flow, daemon=True).start()
    entries = before_the_next_seal()
    for host in "h73", "h83", "h93", "h97":
        began = [d for d in cluster.decisions() if (d["kind"], d["outcome"]) == ("drain_host", "act")][-1]
        ends = entries[-1]["time"] + 30 - 0.015
        rule = f"action: drain_host, per: fleet, share: 0.001, at_least: 1, within_s: {ends - began['time']}"
        apply_policy(cluster, f"  one_at_a_time: {{type: budget, {rule}}}\n")
        cluster.send(samples("hw_errors", 50, host=host))
        entries = before_the_next_seal()
        cluster.ended(cluster.decided("drain_host", host))
        if max(entry["time"] for entry in entries if entry["type"] != "event") < ends < entries[-1]["time"]:
            flowing.set()
            note_answers(cluster, told)
            return stop_in_good_order(cluster)
    raise AssertionError("no window ended between a record and a seal")


FIXTURES = early, killed, backup, archive, window, stopped
FIRST_PORT = 2100
"""Each fixture has a hundred, and the last is its target's. At others, a cluster takes itself for a copy."""


def freeze(ending, scratch, out, port, story, handler, preamble):
    """Each process of the release runs `preamble` first."""
    told = {}
    target = ThreadingHTTPServer(("127.0.0.1", port + 99), handler)
    threading.Thread(target=target.serve_forever, daemon=True).start()
    os.chdir(scratch)
    (scratch / "sitecustomize.py").write_text(preamble)
    os.environ["PYTHONPATH"] = str(scratch)
    nodes = [word for n in range(5) for word in ("--node", f"n{n + 1}=127.0.0.1:{port + 20 * n}")]
    options = {"inventory": small_inventory(HOSTS), "actuator": f"http://127.0.0.1:{port + 99}"}
    with running_cluster(scratch, extra=nodes, **options) as cluster:
        story(cluster, told)
        parts = ["backup", "secrets"] if ending(cluster, told) else ["data", "witness", "archive", "secrets"]
    (cluster.folder / "expected.json").write_text(json.dumps(told))
    with tarfile.open(out, "x:xz", preset=9) as packed:
        for name in "cluster.json", "client.json", "expected.json", "policy.yaml", "inventory.json", *parts:
            if (cluster.folder / name).exists():
                packed.add(cluster.folder / name, name, filter=without_reserve)


def without_reserve(member):
    """That file only holds room on the disk."""
    member.uname = member.gname = ""
    return None if member.name.endswith("/reserve") else member


def main(fixtures, first_port, story, handler=Target, preambles=PREAMBLES):
    ending = {one.__name__: one for one in fixtures}[sys.argv[1]]
    port = first_port + 100 * fixtures.index(ending)
    preamble = preambles.get(ending.__name__, "")
    with tempfile.TemporaryDirectory() as folder:
        freeze(ending, Path(folder), Path(sys.argv[2]).resolve(), port, story, handler, preamble)


if __name__ == "__main__":
    main(FIXTURES, FIRST_PORT, story)
