"""Real machines are upgraded to a made-up later release, with other rules and another snapshot layout."""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import pytest

from galewatch_lab.simulation.later_release import WORDING
from tests.cluster import running_cluster, samples
from tests.gate.server.conftest import ALL, await_seal, gate_of, order, planting, stopped
from tests.programs import eventually

SLOW = "h20"


@contextmanager
def target_that_takes_long_over_one_host():
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if self.path == "/execute":
                server.executed.append(body)
            call = next((one for one in server.executed if one["id"] == body["id"]), None)
            is_running = call and call["target"] == SLOW and not server.finished.is_set()
            answer = json.dumps({"state": "running" if is_running else "done" if call else "void"}).encode()
            self.send_response(202 if is_running and self.path == "/execute" else 200)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url, server.executed = f"http://127.0.0.1:{server.server_port}", []
        server.finished = threading.Event()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def cluster(tmp_path):
    with (
        planting(tmp_path),
        target_that_takes_long_over_one_host() as target,
        running_cluster(tmp_path, actuator=target.url) as running,
    ):
        running.target, running.plants = target, tmp_path
        yield running


def install(cluster, *names):
    for name in names:
        (cluster.plants / f"upgraded-{name}").touch()
    (cluster.plants / "full").unlink(missing_ok=True)


def live(cluster):
    for name in ALL:
        cluster.kill(name)
        install(cluster, name)
        cluster.start(name)


def stopped_cleanly(cluster):
    await_seal(cluster)
    pids = [cluster.pid(name) for name in ALL]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    eventually(lambda: all(psutil.Process(pid).status() == psutil.STATUS_ZOMBIE for pid in pids), "the stop")
    killed_between_seals(cluster)


def killed_between_seals(cluster):
    with stopped(cluster, *ALL):
        install(cluster, *ALL)


def await_disk(cluster, name):
    """A member may hold committed entries for a moment before it writes them. The second write from now
    began after it had them all."""

    def written():
        return sum(path.stat().st_size for path in (cluster.folder / "data" / name / "log").glob("*.open"))

    head = cluster.json("GET", "/v1/head")["position"]
    eventually(lambda: cluster.status(name)["head"] >= head, f"{name} to have the whole log")
    for _ in range(2):
        before = written()
        eventually(lambda before=before: written() != before, f"{name} to write")


def from_a_backup(cluster):
    await_disk(cluster, "n2")
    backup = shutil.copytree(cluster.folder / "data/n2", cluster.plants / "backup", ignore=sockets)
    with stopped(cluster, *ALL):
        shutil.rmtree(cluster.folder / "data")
        install(cluster, *ALL)
        words = "recover", cluster.folder, "--data", backup, "--yes"
        subprocess.run([sys.executable, "-m", "galewatch", *words], check=True, capture_output=True)
    assert cluster.json("GET", "/v1/controls")["stop"]
    cluster.json("POST", "/v1/resume", {})


def sockets(_, names):
    return [name for name in names if name.endswith(".sock")]


def standing(cluster, is_recovered):
    """A recovery raises each hold's prefix, so that no order from before it lifts one."""
    seen = cluster.json("GET", "/v1/overview")
    holds = [hold | {"prefix": None} if is_recovered else hold for hold in seen["controls"]["holds"]]
    return holds, seen["in_force"], cluster.json("GET", "/v1/inventory")


@pytest.mark.parametrize("upgrade", [live, stopped_cleanly, killed_between_seals, from_a_backup])
def test_nothing_is_lost_and_no_action_runs_twice(cluster, upgrade):
    await_seal(cluster)
    if upgrade is not stopped_cleanly:
        (cluster.plants / "full").touch()  # From here on, only the log says what was decided.
    cluster.json("PATCH", "/v1/inventory", {"hosts": [{"id": "new", "rack": "r9"}]})
    cluster.send(samples("burn_in", 1, count=1, host="new") + samples("hw_errors", 50, count=2, host="h30"))
    cluster.json("POST", "/v1/hold", {"target": "h1"})
    for host in "h10", "h15":
        cluster.send(samples("hw_errors", 50, host=host))
        assert cluster.ended(cluster.decided("drain_host", host)) == "done"
    cluster.send(samples("hw_errors", 50, host="h18") + samples("hw_errors", 50, host=SLOW))
    assert cluster.decided("drain_host", "h18", "blocked")["rule"] == "rack_budget"
    request = order(cluster, "t1", kind="throttle_tenant")
    throttled = cluster.json("POST", "/v1/actions", request)
    cluster.ended(throttled)
    eventually(lambda: SLOW in [call["target"] for call in cluster.target.executed], "the slow drain")
    decisions, stood = cluster.decisions(), standing(cluster, upgrade is from_a_backup)
    if upgrade is not stopped_cleanly:
        assert gate_of(cluster, "n2")["saved_position"] < decisions[-1]["position"]
    eventually(lambda: cluster.status("n2")["head"] >= cluster.json("GET", "/v1/head")["position"] - 5, "n2")

    upgrade(cluster)

    cluster.wait_ready()
    assert cluster.decisions() == decisions
    assert standing(cluster, upgrade is from_a_backup) == stood
    assert cluster.json("POST", "/v1/actions", request) == throttled
    cluster.target.finished.set()
    assert cluster.ended(cluster.decided("drain_host", SLOW)) == "done"
    cluster.send(samples("hw_errors", 50, host="new") + samples("hw_errors", 50, count=1, host="h30"))
    assert cluster.decided("drain_host", "new", "no_action")["rule"] == "unless"
    later = cluster.decided("drain_host", "h30")
    assert later["reason"].endswith(WORDING)
    assert cluster.ended(later) == "done"
    assert sorted(call["target"] for call in cluster.target.executed) == ["h10", "h15", SLOW, "h30", "t1"]


def test_an_upgrade_that_cannot_finish_changes_nothing(cluster):
    before = cluster.json("POST", "/v1/actions", order(cluster, "h10"))
    cluster.ended(before)
    for name in ALL:
        cluster.kill(name)
    install(cluster, *ALL)
    (cluster.plants / "cannot-load").touch()
    for name in ALL:
        cluster.start(name)
    for name in ALL:
        eventually(lambda n=name: "it cannot load" in (cluster.plants / f"{n}.log").read_text(), "a failure")
    with stopped(cluster, *ALL):
        for name in ALL:
            (cluster.plants / f"upgraded-{name}").unlink()
    after = cluster.json("POST", "/v1/actions", order(cluster, "h30"))
    assert cluster.decisions() == [before, after]
    assert not after["reason"].endswith(WORDING)


def test_all_five_come_back_from_an_older_seal_if_the_newest_leads_them_astray(cluster):
    await_seal(cluster)
    await_seal(cluster)
    (cluster.plants / "full").touch()
    before = cluster.json("POST", "/v1/actions", order(cluster, "h10"))
    cluster.ended(before)
    with stopped(cluster, *ALL):
        (cluster.plants / "unsound-from").write_text(str(gate_seal(cluster)))
    assert cluster.decisions() == [before]
    assert "disagrees with its peers" in (cluster.plants / "n1.log").read_text()


def gate_seal(cluster):
    """The index of the newest snapshot that three members hold."""
    names = [path.name for path in cluster.folder.glob("data/*/seals/snapshot-*")]
    return max(int(name.split("-")[1]) for name in names if names.count(name) >= 3)
