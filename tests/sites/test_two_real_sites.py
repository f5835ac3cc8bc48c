"""Five real machines watch two real control planes and two real Prometheuses that use the same names."""

import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import pytest

from tests.cluster import running_cluster, samples
from tests.discovery.scene import galewatch, listed
from tests.kubelet import workload
from tests.kubernetes import control_plane
from tests.monitoring import prometheus
from tests.programs import eventually

NODES = [f"node-{number}" for number in range(8)]
POLICY = """
format: 1
signals:
  heat: {of: host, query: max by (node) (celsius), every_s: 1}
conditions:
  hot: {signal: heat, fires: {above: 90}, clears: {below: 70}}
actions:
  drain_host: {target: host, when: [{condition: hot, is: firing}]}
  undrain_host: {target: host, undoes: drain_host, when: [{condition: hot, is: clear}]}
rules:
  racks: {type: budget, action: drain_host, per: rack, share: 0.5}
"""


class RealSite:
    """A control plane, and a Prometheus that scrapes how hot its nodes are."""

    def __init__(self, folder):
        self.hot, self.stack, site = set(), ExitStack(), self

        class Exporter(BaseHTTPRequestHandler):
            def do_GET(self):
                page = "".join(
                    f'celsius{{node="{node}"}} {99 if node in site.hot else 20}\n' for node in NODES
                )
                self.send_response(200)
                self.send_header("Content-Type", "text/plain; version=0.0.4")
                self.end_headers()
                self.wfile.write(page.encode())

            def log_message(self, *_):
                pass

        exporter = self.stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Exporter))
        threading.Thread(target=exporter.serve_forever, daemon=True).start()
        self.stack.callback(exporter.shutdown)
        self._folder, self._exporter = folder, f"127.0.0.1:{exporter.server_port}"

    def start(self):
        self.plane = self.stack.enter_context(control_plane(self._folder, with_controllers=False))
        for node in NODES:
            self.plane.create_node(node)
        self.plane.kubectl("create", "namespace", "shop")
        self.plane.create(workload("shop", "api", "api:v1", replicas=0))
        job = {"job_name": "node", "scrape_interval": "1s", "static_configs": [{"targets": [self._exporter]}]}
        self.address = self.stack.enter_context(
            prometheus(self._folder / "prometheus", {"scrape_configs": [job]})
        )

    @property
    def fields(self):
        url = self.plane.actuator_url
        return {"inventory": url, "prometheus": f"http://{self.address}", "actuator": url}

    @property
    def drained(self):
        return [node for node in NODES if self.plane.agent_writes(node) and self.plane.is_closed(node)]

    @contextmanager
    def cut_off(self):
        """Both servers keep their connections and answer nothing, as behind a broken link."""
        listening = f"--web.listen-address={self.address}"
        servers = [
            child for child in psutil.Process().children(recursive=True) if listening in child.cmdline()
        ]
        servers.append(psutil.Process(self.plane.api_server.pid))
        for server in servers:
            server.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for server in servers:
                server.send_signal(signal.SIGCONT)


@pytest.fixture
def sites(tmp_path_factory):
    with ExitStack() as stack:
        both = [RealSite(tmp_path_factory.mktemp(name)) for name in ("east", "west")]
        for site in both:
            stack.enter_context(site.stack)
        with ThreadPoolExecutor() as threads:
            list(threads.map(RealSite.start, both))
        yield both


def test_each_site_is_acted_on_by_itself_while_the_other_is_cut_off(sites, tmp_path):
    (east, west), policy = sites, tmp_path / "policy.yaml"
    policy.write_text(POLICY)
    with running_cluster(tmp_path, extra=["--policy", policy]) as cluster:

        def run(*words):
            return galewatch(*words, "--cluster", cluster.folder)

        def states():
            return {site["name"]: site["state"] for site in cluster.json("GET", "/v1/sites")}

        cluster.json("POST", "/v1/mode", {"kind": "drain_host", "mode": "live"})
        for name, site in ("east", east), ("west", west):
            assert run("settings", "set", f"site.{name}", json.dumps(site.fields)).returncode == 0
        assert "same `inventory`" in " ".join(
            run("settings", "set", "site.twin", json.dumps(east.fields)).stderr.split()
        )
        eventually(
            lambda: {"east/shop/api", "west/shop/api"} <= listed(cluster, "services").keys(), "both sites"
        )
        assert listed(cluster, "hosts")["west/node-1"]["labels"]["site"] == "west"
        assert "galewatch.io/site" not in cluster.json("GET", "/v1/why?target=west/node-1")["labels"]
        assert "no site north" in run("settings", "unset", "site.north").stdout
        assert cluster.ask("POST", "/v1/events?site=north", samples("heat", 99, host="node-1"))[0] == 400

        west.hot.add("node-1")
        assert cluster.ended(cluster.decided("drain_host", "west/node-1")) == "done"
        assert (east.drained, west.drained) == ([], ["node-1"])

        with west.cut_off():
            eventually(lambda: states()["west"] != "ok", "the west to be missed")
            east.hot.add("node-2")
            west.hot.add("node-3")
            assert cluster.ended(cluster.decided("drain_host", "east/node-2")) == "done"
            assert states()["east"] == "ok"
            assert 'galewatch_site_up{site="west"} 0.0' in cluster.ask("GET", "/metrics")[1].decode()
            doctor = {check["name"]: check for check in cluster.json("GET", "/v1/doctor")["checks"]}["sites"]
            assert not doctor["ok"] and "west: its prometheus" in doctor["detail"]
            assert "east: 8 hosts and 1 services." in doctor["detail"]
            assert "west" in run("status").stdout
        assert cluster.ended(cluster.decided("drain_host", "west/node-3")) == "done"

        astray = west.fields | {"actuator": east.plane.actuator_url}
        assert run("settings", "set", "site.west", json.dumps(astray)).returncode == 0
        west.hot.add("node-4")
        assert cluster.decided("drain_host", "west/node-4", "blocked")["rule"] == "site"
        assert (east.drained, west.drained) == (["node-2"], ["node-1", "node-3"])
