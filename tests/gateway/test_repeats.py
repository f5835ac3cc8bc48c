"""A repeat gets its first answer, whatever has changed since, at a real cluster's gateways."""

import itertools
import json
import os
import select
import signal
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import psutil
import pytest

from galewatch.client.producer import WIDE_COLUMNS
from tests.cluster import running_cluster
from tests.gateway.test_changes import adding, hosts, patch, removing
from tests.programs import eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("repeats")) as running:
        yield running


def numbers(cluster, *hosts, on=None):
    body = json.dumps([{"signal": "hw_errors", "host": host} for host in hosts]).encode()
    return cluster.json("POST", "/v1/series?bits=64", body, on=on)


def test_a_batch_whose_numbers_have_expired_is_stale_only_if_it_was_never_stored(cluster):
    def send(seq, number):
        body, headers = struct.pack("<ddQ", now, 0, number), {"Content-Type": WIDE_COLUMNS}
        status, text = cluster.ask("POST", f"/v1/events?producer=p&seq={seq}", body, headers=headers, on="n1")
        return json.loads(text) if status == 200 else json.loads(text)["error"]

    patch(cluster, adding("leaver"))
    now, (old, steady) = time.time(), numbers(cluster, "leaver", "h1")
    first = send(1, old)
    patch(cluster, removing("leaver"))
    for wave in range(10):
        patch(cluster, adding(*(names := [f"wave{wave}-{number}" for number in range(300)])))
        if old in [number % 2**32 for number in numbers(cluster, *names, on="n1")]:
            break
        patch(cluster, removing(*names))
    assert [send(1, old), send(2, old), send(2, old)] == [first, "stale", "stale"]
    second = send(2, steady)
    assert [send(1, old), send(2, old), send(2, steady)] == [first, "stale", second]
    for machine in cluster.running:
        log = cluster.lines("/v1/log?limit=100000", on=machine)
        assert [line["event"]["host"] for line in log if "event" in line] == ["leaver", "h1"]


def put_policy(cluster, text, version, key):
    path, headers = f"/v1/policy?replaces={version}", {"Idempotency-Key": key}
    status, answer = cluster.ask("PUT", path, text.encode(), headers=headers)
    return status, json.loads(answer)


def test_a_repeated_policy_that_changed_nothing_gets_its_own_version(cluster):
    mine = cluster.json("GET", "/v1/policy")
    first = put_policy(cluster, mine["text"], mine["version"], "mine")
    assert put_policy(cluster, mine["text"] + "# theirs\n", mine["version"], "theirs")[1]["changed"]
    again = put_policy(cluster, mine["text"], mine["version"], "mine")
    assert first == again == (200, {"version": mine["version"], "changed": False})


def test_a_repeated_inventory_gets_its_first_answer_though_it_would_now_be_refused(cluster):
    def put():
        path, headers = f"/v1/inventory?replaces={version}", {"Idempotency-Key": "once"}
        return cluster.ask("PUT", path, inventory, headers=headers)

    inventory, version = cluster.json("GET", "/v1/inventory"), cluster.json("GET", "/v1/policy")["version"]
    inventory["hosts"] += adding("put")["hosts"]
    first, model = put(), inventory["services"][0] | {"hosts": []}
    waves = [[f"many-{wave}-{number}" for number in range(17_000)] for wave in range(3)]
    for names in waves:  # The inventory then differs by more than one change may.
        assert patch(cluster, {"services": [model | {"id": name} for name in names]})[0] == 200
    assert put() == first and first[0] == 200
    for names in waves:
        assert patch(cluster, {"remove": {"services": names}})[0] == 200


def test_a_whole_inventory_undoes_exactly_the_patches_before_its_position(cluster):
    def keep_patching():
        for number in itertools.count():
            if done.is_set():
                return
            both = {"hosts": [{"id": f"x{number}", "rack": "new"}, {"id": "mark", "rack": str(number)}]}
            positions[f"x{number}"] = patch(cluster, both, f"?producer=x&seq={number + 1}", on="n2")[1][
                "position"
            ]

    inventory, version = cluster.json("GET", "/v1/inventory"), cluster.json("GET", "/v1/policy")["version"]
    inventory["hosts"] += adding("mark", "own")["hosts"]
    start, done, positions = cluster.json("GET", "/v1/head")["position"], threading.Event(), {}
    with ThreadPoolExecutor() as pool:
        patching = pool.submit(keep_patching)
        try:
            eventually(lambda: positions, "a first patch")
            headers = {"Idempotency-Key": "whole"}
            cluster.json("PUT", f"/v1/inventory?replaces={version}", inventory, on="n1", headers=headers)
        finally:
            done.set()
        patching.result()
    log = cluster.lines(f"/v1/log?from={start + 1}&limit=100000")
    at = next(line["position"] for line in log if line["type"] == "configure")
    later = {name for name, position in positions.items() if position > at}
    assert hosts(cluster) == {host["id"] for host in inventory["hosts"]} | later


def test_a_stalled_upload_of_the_inventory_holds_up_nobody(cluster):
    policy, url = cluster.json("GET", "/v1/policy"), urlsplit(cluster.access["urls"]["n1"])
    with socket.create_connection((url.hostname, url.port)) as stalled:
        stalled.sendall(
            f"PUT /v1/inventory?replaces={policy['version']} HTTP/1.1\r\nHost: x\r\nContent-Length: 5000\r\n"
            f"Authorization: Bearer {cluster.access['token']}\r\n\r\n{{".encode()
        )
        for _ in range(3):
            assert hosts(cluster, on="n1", timeout=90)
        assert not select.select([stalled], [], [], 0)[0], "they were answered only once it had timed out"


def test_metrics_are_given_by_a_gateway_that_starts_with_no_quorum(cluster):
    def status_of(path, token=None):
        return cluster.http("GET", path, on="n1", token=token)[0]

    revoked = cluster.json("POST", "/v1/tokens", {"name": "gone", "roles": ["read"]})["token"]
    cluster.json("POST", "/v1/tokens/revoke", {"name": "gone"}, on="n1")
    with cluster.paused("log", "n3", "n4", "n5"):
        os.kill(old := cluster.process("n1", "gateway"), signal.SIGKILL)
        eventually(lambda: not psutil.pid_exists(old) and status_of("/v1/status") == 200, "a new gateway")
        assert (status_of("/metrics"), status_of("/metrics", revoked), status_of("/v1/tokens")) == (
            200,
            401,
            503,
        )
