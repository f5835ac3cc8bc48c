"""Three real gateways on each machine's one port."""

import re

import psutil

from galewatch.cluster.config import PROCESSES
from tests.cluster import running_cluster
from tests.ingest.decoding import write_request
from tests.programs import eventually


def listening(cluster, port):
    def listens(child):
        try:
            return any(one.status == "LISTEN" and one.laddr.port == port for one in child.net_connections())
        except psutil.Error:  # It has just ended.
            return False

    return {
        child.cmdline()[-1]: child for child in psutil.Process(cluster.pid("n1")).children() if listens(child)
    }


def stored(cluster):
    """Events, and requests for them. Each scrape has a new connection, and so goes to any gateway."""
    page = cluster.ask("GET", "/metrics", on="n1")[1].decode()
    names = "events_stored_total", 'http_request_seconds_count{route="POST /v1/events",status="200"}'
    return [sum(map(float, re.findall(f"^galewatch_{name} (.*)", page, re.MULTILINE))) for name in names]


def test_they_keep_a_producers_order_and_count_as_one_machine_through_a_restart(tmp_path, monkeypatch):
    monkeypatch.setenv(PROCESSES, "gateways=3")
    with running_cluster(tmp_path / "cluster") as cluster:
        port, firsts = int(cluster.access["urls"]["n1"].rpartition(":")[2]), []
        event = b'{"signal":"hw_errors","host":"h1","ts":1,"value":1}\n'
        for batches in 40, 80:
            eventually(lambda: len(listening(cluster, port)) == 3, "three gateways")
            for seq in range(batches - 39, batches + 1):
                path = f"/v1/events?producer=p&seq={seq}"
                firsts.append(cluster.json("POST", path, 2 * event, on="n1")["first"])
            eventually(lambda batches=batches: stored(cluster) == [2 * batches, batches], "the sums")
            (second := listening(cluster, port)["1"]).kill()
            second.wait()
            assert all(stored(cluster) == [2 * batches, batches] for _ in range(12))
        assert firsts == sorted(set(firsts))
        for _ in range(12):
            cluster.json("POST", "/v1/events", event.replace(b"h1", b"nowhere"), on="n1")
        eventually(lambda: all(cluster.status("n1")["unmatched"]["events"] == 12 for _ in range(12)), "a sum")


def test_an_up_that_came_to_one_gateway_settles_its_targets_labels_at_all(tmp_path, monkeypatch):
    def write(name, **labels):
        body = write_request((name, {"job": "j", "instance": "i:1", "host": "h1", **labels}, [0]))
        return cluster.ask("POST", "/api/v1/write", body, on="n1")[0]

    def hosts():
        start = cluster.json("GET", "/v1/head")["position"] + 1
        for _ in range(30):
            write("hw_errors", node="h2")
        return {one["event"].get("host") for one in cluster.lines(f"/v1/log?from={start}") if "event" in one}

    monkeypatch.setenv(PROCESSES, "gateways=3")
    with running_cluster(tmp_path) as cluster:
        port = int(cluster.access["urls"]["n1"].rpartition(":")[2])
        eventually(lambda: len(listening(cluster, port)) == 3, "three gateways")
        assert (hosts(), write("up")) == ({None}, 204)
        eventually(lambda: hosts() == {"h2"}, "every gateway to read the series alike")
