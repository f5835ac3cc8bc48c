"""Changing the machines of a real cluster, while a client that retries keeps sending and reading."""

import asyncio
import copy
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest

from galewatch.client import Client, Producer
from galewatch_lab.bench.ports import free_ports
from tests.cluster import running_cluster, samples, small_inventory, webhook
from tests.programs import eventually

HOSTS = 200
_racks = itertools.count()


@pytest.fixture(scope="module")
def target():
    with webhook() as server:
        yield server


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    folder, first = tmp_path_factory.mktemp("changes"), free_ports(200)
    nodes = [word for n in range(5) for word in ("--node", f"n{n + 1}=127.0.0.1:{first + 20 * n}")]
    with running_cluster(
        folder, inventory=small_inventory(HOSTS), actuator=target.url, extra=nodes
    ) as running:
        running.spare_ports = iter(range(first + 100, first + 200, 20))
        yield running


def command(cluster, *words):
    return [sys.executable, "-m", "galewatch", "machine", *map(str, words), "--cluster", cluster.folder]


def machine(cluster, *words):
    return subprocess.run(command(cluster, *words), capture_output=True, text=True, timeout=120)


def new_address(cluster, name):
    return f"{name}=127.0.0.1:{next(cluster.spare_ports)}"


def listed(cluster):
    return {one["machine"]["name"]: one for one in cluster.json("GET", "/v1/machines")}


def reasons_for_all(cluster, name):
    def voting():
        return (one := listed(cluster)[name])["voting"] and one["groups"] == 4

    eventually(voting, f"{name} to vote for every group")


def drain_another(cluster, target):
    """Returns the decision, once its action has run exactly once."""
    host = f"h{10 * next(_racks)}"
    cluster.send(samples("hw_errors", 50, host=host))
    decision = cluster.decided("drain_host", host)
    assert cluster.ended(decision) == "done"
    assert [call["target"] for call in target.executed].count(host) == 1
    return decision


@contextmanager
def traffic(cluster):
    """Fails if the client ever gives up, or if an acknowledged event is not at its position afterwards."""
    stop, stored, failures = threading.Event(), {}, []

    async def send():
        async with Client(cluster.client, patience_s=60) as client:
            producer = Producer(client)
            while not stop.is_set():
                events = samples("latency_ms", len(stored) % 100, count=1, service="s0", host="h0")
                stored[(await producer.send(events)).first] = events[0]
                await client.decisions()
                await asyncio.sleep(0.02)

    def run():
        try:
            asyncio.run(send())
        except Exception as error:
            failures.append(error)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        eventually(lambda: stored or failures, "the first answer")
        yield
    finally:
        stop.set()
        thread.join()
    assert not failures
    entries = cluster.lines(f"/v1/log?from={min(stored)}&limit=100000", on=cluster.running[-1])
    found = {e["position"]: e["event"] for e in entries if e.get("event", {}).get("signal") == "latency_ms"}
    assert found == stored


def test_bad_changes_are_refused_and_change_nothing(cluster):
    before, taken = (cluster.folder / "cluster.json").read_bytes(), cluster.access["urls"]["n2"][7:]
    for words, cause in [
        (("add", "n6"), "NAME=HOST:PORT"),
        (("add", "n2=127.0.0.1:900"), "two machines are named n2"),
        (("add", f"n6={taken}"), "share a host"),
        (("add", "n6=elsewhere.invalid:7100"), "without TLS"),
        (("remove", "n2"), "can be replaced but not removed"),
        (("remove", "n66"), "no machine is named"),
        (("replace", "n66", "n6=127.0.0.1:900"), "no machine is named"),
        (("replace", "n1", "n2=127.0.0.1:900"), "two machines are named n2"),
    ]:
        result = machine(cluster, *words)
        assert (result.returncode, cause in result.stderr) == (2, True), result.stderr
    assert (cluster.folder / "cluster.json").read_bytes() == before
    assert len(listed(cluster)) == 5


def test_an_added_machine_takes_over_its_zone_and_outlives_that_zones_log_member(cluster, target):
    cluster.send(samples("burn_in", 1, count=1, host="h199"))
    with traffic(cluster):
        address = new_address(cluster, "n6")
        for _ in range(2):
            assert machine(cluster, "add", address, "--zone", 4).returncode == 0
        cluster.start("n6")
        reasons_for_all(cluster, "n6")
        assert listed(cluster)["n5"]["groups"] == 0

        # That leaves two workers, so nothing is decided without n6, whose own zone's gate is frozen.
        cluster.freeze("n5")
        with cluster.paused("replicas", "n2", "n3", "n4"):
            assert any(
                voter["replica"].endswith("r5") for voter in drain_another(cluster, target)["supporters"]
            )
            cluster.send(samples("hw_errors", 50, host="h199"))
            cluster.decided("drain_host", "h199", "no_action")
        cluster.resume("n5")


def test_a_zone_heals_when_a_machine_stays_down_and_it_can_be_removed(cluster, target):
    cluster.freeze("n6")
    reasons_for_all(cluster, "n5")
    assert listed(cluster)["n6"]["groups"] == 0
    cluster.resume("n6")
    reasons_for_all(cluster, "n6")
    token = cluster.json("POST", "/v1/tokens", {"name": "ada", "roles": ["send", "admin"]})["token"]
    eventually(
        lambda: all(
            cluster.ask("GET", "/v1/head", on=name, token=token)[0] == 200 for name in cluster.running
        ),
        "every machine to know the token",
    )
    cluster.client.write_text(json.dumps(cluster.access | {"token": token}))
    removed = copy.copy(cluster)  # The command takes its address out of `client.json`.
    removed.client = Path(shutil.copy(cluster.client, cluster.folder.parent))
    with traffic(cluster):
        assert machine(cluster, "remove", "n6").returncode == 0
        reasons_for_all(cluster, "n5")
        eventually(lambda: "removed" in str(removed.status("n6")["waiting_for"]), "its status to say why")
        status, body = removed.http("POST", "/v1/events", b'{"ts": 1, "signal": "other"}', on="n6")
        assert status == 503 and "removed" in str(body)
        cluster.kill("n6")
    assert "n6" not in cluster.access["urls"]
    assert cluster.access["token"] == token
    assert [one["machine"]["name"] for one in json.loads(machine(cluster, "list", "--json").stdout)] == [
        f"n{n}" for n in range(1, 6)
    ]


def test_the_leader_is_replaced_though_the_command_and_the_newcomer_crash(cluster, target):
    old, address = cluster.find_leader(), new_address(cluster, "n7")
    with traffic(cluster):
        with subprocess.Popen(command(cluster, "replace", old, address), stdout=subprocess.PIPE) as first:
            assert b"Waiting for it" in first.stdout.readline()
            first.kill()
        cluster.start("n7")
        eventually(lambda: (cluster.folder / "data/n7/log").exists(), "n7 to start")
        cluster.kill("n7")
        cluster.start("n7")
        assert machine(cluster, "replace", old, address).returncode == 0
        cluster.kill(old)
        reasons_for_all(cluster, "n7")
    assert old not in listed(cluster)
    again = machine(cluster, "replace", "n7", f"{old}=127.0.0.1:900")
    assert (again.returncode, "choose a new name" in again.stderr) == (2, True)
    cluster.wait_ready()
    # With two more down, there is a majority only if the newcomer votes and the old member does not count.
    down = cluster.running[:2]
    for name in down:
        cluster.kill(name)
    drain_another(cluster, target)
    assert cluster.decisions(on="n7") == cluster.decisions()
    for name in down:
        cluster.start(name)
    cluster.wait_ready()


def test_a_rolling_restart_fails_no_client_that_retries(cluster, target):
    with traffic(cluster):
        for name in cluster.running:
            os.kill(cluster.pid(name), signal.SIGTERM)
            assert os.waitid(os.P_PID, cluster.pid(name), os.WEXITED | os.WNOWAIT).si_status == 0
            cluster.kill(name)
            drain_another(cluster, target)
            cluster.start(name)
            cluster.wait_ready()
