"""A real cluster reads a real VictoriaMetrics that answers as of 10 s ago and holds two clusters. Its front
wants a tenant's header, and passes only GETs of 8 KiB. Each scene has a subject of its own."""

import threading
import time
import urllib.error
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from galewatch.evidence.sums import SERIES_IN_RANGE
from tests.cluster import running_cluster, small_inventory, webhook
from tests.ingest.decoding import STALE, write_request
from tests.monitoring import fetch, victoria_metrics
from tests.programs import eventually

POLICY = """
format: 1
unknown_after_s: 30
signals:
  sectors: {of: host, query: sum by (host) (sectors), every_s: 1}
  raid: {of: host, query: 'raid_failed or 0 * raid_present', every_s: 1}
  long: {of: host, query: '%s', every_s: 1}
  errors: {of: instance, query: errors, every_s: 1}
  cpu: {of: tenant, query: sum by (tenant) (cpu), every_s: 1}
conditions:
  worn: {signal: sectors, fires: {above: 10}, clears: {below: 1}}
  degraded: {signal: raid, fires: {above: 0.5}, clears: {below: 0.5}}
  high: {signal: long, fires: {above: 0.5}, clears: {below: 0.5}}
  failing: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}
  greedy: {signal: cpu, fires: {above: 40}, clears: {below: 30}}
actions:
  throttle: {target: tenant, stays_in_service: true, when: [{condition: greedy, is: firing}]}
  unthrottle: {target: tenant, undoes: throttle, when: [{condition: greedy, is: clear}]}
  replace: {target: host, stays_in_service: true, when: [{condition: worn, is: firing}]}
  replaced: {target: host, undoes: replace, when: [{condition: worn, is: clear}]}
  rebuild: {target: host, stays_in_service: true, when: [{condition: degraded, is: firing}]}
  rebuilt: {target: host, undoes: rebuild, when: [{condition: degraded, is: clear}]}
  lower: {target: host, stays_in_service: true, when: [{condition: high, is: firing}]}
  lowered: {target: host, undoes: lower, when: [{condition: high, is: clear}]}
  restart: {target: service, when: [{condition: failing, is: firing}]}
rules:
  hold_down: {type: hold_down, seconds: 0}
  all_at_once: {type: budget, action: replace, per: fleet, share: 1}
"""
LONG_QUERY = "max by (host) (" + " + ".join(f'level{{job!="number-{n}"}}' for n in range(8)) + ")"


@contextmanager
def front_of(address):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = 401, b"no org id"
            if len(self.path) > 8192:
                status, body = 414, b""
            elif self.headers["X-Scope-OrgID"] == "team-a":
                try:
                    status, body = 200, fetch(f"http://{address}{self.path}")
                except urllib.error.HTTPError as error:
                    status, body = error.code, error.read()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


class Stack:
    def __init__(self, folder, running):
        (folder / "policy.yaml").write_text(POLICY % LONG_QUERY)
        inventory, self.values, self._lock = small_inventory(), {}, threading.Lock()
        for host in inventory["hosts"]:  # In one rack, the scenes' pages would be grouped into an incident.
            host["rack"] = f"rack-of-{host['id']}"
        pod = {"id": "shop/web-0", "host": "h9", "aliases": ["10.8.0.9:80"]}
        inventory["services"].append(
            {"id": "shop/web", "group": "g0", "tenant": "t0", "version": "v1", "instances": [pod]}
        )
        self.target = running.enter_context(webhook())
        extra = ["--policy", folder / "policy.yaml"]
        self.cluster = running.enter_context(
            running_cluster(folder, inventory=inventory, actuator=self.target.url, extra=extra)
        )
        self._store = running.enter_context(victoria_metrics(folder / "store", "-search.latencyOffset=10s"))
        self.front, over = running.enter_context(front_of(self._store)), threading.Event()
        (sender := threading.Thread(target=self._send_until, args=[over])).start()
        running.callback(sender.join)
        running.callback(over.set)

    def _send_until(self, over):
        while not over.wait(1):
            with self._lock:
                series = [(name, dict(labels), [value]) for (name, labels), value in self.values.items()]
                self.values = {key: value for key, value in self.values.items() if value is not STALE}
            fetch(f"http://{self._store}/api/v1/write", write_request(*series, start=time.time()))

    def exports(self, name, value, cluster="prod", **labels):
        with self._lock:
            self.values[name, tuple({**labels, "cluster": cluster}.items())] = value

    def set(self, name, value):
        self.cluster.json("POST", "/v1/settings", {"name": name, "value": value})

    def ran(self, target):
        return [action["kind"] for action in self.target.executed if action["target"] == target]

    def wait_for_count(self, host, count):
        """Waits for a new sum of a host's sectors that rests on this many series."""
        head = self.cluster.json("GET", "/v1/head")["position"]

        def counts():
            events = [
                line.get("event", {}) for line in self.cluster.lines(f"/v1/log?from={head}&limit=100000")
            ]
            sums = [
                event for event in events if (event.get("signal"), event.get("host")) == ("sectors", host)
            ]
            return [event["labels"][SERIES_IN_RANGE] for event in sums]

        eventually(lambda: str(count) in counts(), f"a sum of {count} series on {host}")

    def page(self, key):
        pages = self.cluster.json("GET", "/v1/overview")["pages"]
        return next((page["summary"] for page in pages if page["key"] == key and not page["resolved"]), "")


@pytest.fixture(scope="module")
def stack(tmp_path_factory):
    with ExitStack() as running:
        yield Stack(tmp_path_factory.mktemp("shared"), running)


def test_only_this_clusters_faults_are_acted_on_and_only_true_recoveries_are_undone(stack):
    for host, own, others in ("h1", 0, 50), ("h2", 50, 0):
        stack.exports("sectors", own, host=host)
        stack.exports("sectors", others, "staging", host=host)
    for host in "h3", "h4":
        stack.exports("sectors", 50, host=host, disk="a")
        stack.exports("sectors", 0, host=host, disk="b")
    stack.exports("raid_present", 1, host="h5")
    stack.exports("raid_failed", 1, host="h5")
    stack.exports("level", 1, host="h6")
    stack.exports("raid_present", 1, host="h7")
    stack.exports("sectors", 50, host="h8", instance="old")
    stack.exports("errors", 1, namespace="shop", service="web-http", node="h9", instance="10.8.0.9:80")
    stack.exports("errors", 0, namespace="shop", pod="typo-0")
    for tenant in "t1", "t2":
        stack.exports("cpu", 100, tenant=tenant, job="pods", instance=f"greedy-{tenant}")
        stack.exports("cpu", 1, tenant=tenant, job="pods", instance=f"modest-{tenant}")
        for pod in "greedy", "modest":
            stack.exports("up", 1, job="pods", instance=f"{pod}-{tenant}")
    stack.set("prometheus", f"{stack.front}?header.X-Scope-OrgID=team-a")

    for host in "h3", "h4", "h8":
        stack.cluster.decided("replace", host)
    for kind, target in ("rebuild", "h5"), ("restart", "shop/web"), ("lower", "h6"):
        stack.cluster.decided(kind, target)
    for tenant, up in ("t1", 0), ("t2", STALE):  # One's exporter is down, and the other's pod is deleted.
        stack.cluster.decided("throttle", tenant)
        stack.exports("up", up, job="pods", instance=f"greedy-{tenant}")
        stack.exports("cpu", STALE, tenant=tenant, job="pods", instance=f"greedy-{tenant}")
    stack.exports("sectors", STALE, host="h3", disk="a")
    stack.exports("raid_failed", STALE, host="h5")
    stack.exports("level", STALE, host="h6")  # Only its namesake in the other cluster is left.
    stack.exports("level", 0, "staging", host="h6")
    stack.exports("level", 1, "staging", host="h7")
    stack.exports("sectors", 50, host="h8", instance="new")  # Its exporter is replaced, with an overlap.
    stack.exports("sectors", 0, host="h4", disk="a")
    stack.wait_for_count("h8", 2)
    stack.exports("sectors", STALE, host="h8", instance="old")
    stack.wait_for_count("h8", 1)
    stack.exports("sectors", 0, host="h8", instance="new")
    stack.cluster.decided("lower", "h7", "no_action")
    assert "settings set match" in eventually(lambda: stack.page("two_clusters"), "the page")
    assert stack.ran("h1") == stack.ran("h2") == []

    stack.set("match", "cluster=prod")
    stack.exports("level", 0, host="h7")
    for kind, target in ("replace", "h2"), ("replaced", "h4"), ("rebuilt", "h5"), ("replaced", "h8"):
        stack.cluster.decided(kind, target)
    assert "h3" in eventually(lambda: stack.page("lost sectors"), "the page for the vanished disk")
    assert "h6" in eventually(lambda: stack.page("lost long"), "the page for the silent host")
    stack.cluster.decided("unthrottle", "t2")
    assert "t1" in eventually(lambda: stack.page("lost cpu"), "the page for the exporter that is down")
    assert stack.ran("t1") == ["throttle"]
    assert "shop/typo-0" in eventually(
        lambda: stack.page("unmatched errors"), "the page for the unlisted pod"
    )
    eventually(lambda: not stack.page("two_clusters"), "the page to resolve")
    assert [stack.ran(host) for host in ("h1", "h3", "h6", "h7")] == [[], ["replace"], ["lower"], []]
    assert "team-a" not in str(stack.cluster.lines("/v1/log?limit=100000"))
