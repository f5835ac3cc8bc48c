"""Whatever is sent after an answer is read under that answer, at any machine of a real cluster."""

import asyncio
import gzip
import json
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
import yaml

from galewatch.client.producer import COLUMNS
from galewatch.evidence.retraction import Retraction
from galewatch.gate.records import Retract
from galewatch.log.ledger.basis import NAMES_AGE_S_MAX
from tests.cluster import QUICK, Cluster, running_cluster, samples, small_inventory
from tests.gate.server.test_names import on_gate
from tests.gateway.test_changes import adding, entry_at, hosts, patch, removing
from tests.ingest.test_protocols import write_request
from tests.programs import eventually, free_port


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("current")) as running:
        yield running


def owner_of(cluster, address, on):
    """The host under which a machine stores a sample from this address."""
    head = cluster.json("GET", "/v1/head")["position"]
    body = write_request(("hw_errors", {"instance": f"{address}:9100"}, [0]), start=int(time.time()))
    assert cluster.ask("POST", "/api/v1/write", body, on=on)[0] == 204
    return [one["event"]["host"] for one in cluster.lines(f"/v1/log?from={head + 1}") if "event" in one][-1]


def give_address(cluster, address, to, instead_of):
    given = adding(to, aliases=[address])["hosts"] + adding(instead_of)["hosts"]
    assert patch(cluster, {"hosts": given}, on="n1")[0] == 200


def test_an_address_names_its_new_owner_at_once_at_every_machine(cluster):
    for number, machine in enumerate(cluster.running * 2):
        give_address(cluster, "10.0.0.1", f"a{number}", f"a{number - 1}")
        assert owner_of(cluster, "10.0.0.1", machine) == f"a{number}"


def test_a_gateway_whose_gate_hangs_turns_to_another(cluster):
    give_address(cluster, "10.0.0.2", "before", "after")
    assert owner_of(cluster, "10.0.0.2", "n5") == "before"
    with cluster.paused("gate", "n5"):
        give_address(cluster, "10.0.0.2", "after", "before")
        assert owner_of(cluster, "10.0.0.2", "n5") == "after"
        assert cluster.json("POST", "/v1/hold", {"target": "after"}, on="n5")["of"] == "host"


def test_with_no_gate_an_alias_is_refused_at_once_and_events_go_by_their_names(cluster):
    body = write_request(("hw_errors", {"instance": "10.0.0.3:9100"}, [0]), start=int(time.time()))
    (number,) = cluster.json("POST", "/v1/series", b'[{"signal": "hw_errors", "host": "h1"}]', on="n2")
    as_columns, unknown = {"Content-Type": COLUMNS}, struct.pack("<ddI", time.time(), 0, 1 << 24)
    with cluster.paused("gate", *cluster.running):
        assert cluster.http("PATCH", "/v1/inventory", adding("unseen", aliases=["10.0.0.3"]))[0] == 503
        logged = time.monotonic()
        assert cluster.http("POST", "/api/v1/write", body, on="n2")[0] == 503
        time.sleep(max(0, logged + NAMES_AGE_S_MAX + 0.5 - time.monotonic()))
        sent = [*samples("hw_errors", 0, 1, host="h1"), *samples("hw_errors", 50, host="unseen")]
        first = cluster.send(sent, on="n2")["first"]
        stored = cluster.send(struct.pack("<ddI", now := time.time(), 0, number), on="n2", headers=as_columns)
        assert cluster.http("POST", "/v1/events", unknown, on="n2", headers=as_columns)[0] == 503
    assert owner_of(cluster, "10.0.0.3", "n2") == "unseen"
    assert [entry_at(cluster, first + n)["event"] for n in range(4)] == sent
    assert entry_at(cluster, stored["first"])["event"] == sent[0] | {"ts": now}
    eventually(lambda: any(one["subject"] == "unseen" for one in cluster.decisions()), "a decision")


def test_an_order_finds_a_target_that_was_just_added(cluster):
    for number, machine in enumerate(cluster.running * 2):
        patch(cluster, {"tenants": [{"id": f"new{number}"}]}, on="n1")
        held = cluster.json("POST", "/v1/hold", {"target": f"new{number}"}, on=machine)
        assert held == {"of": "tenant", "target": f"new{number}", "held": True}


def test_a_signal_that_a_policy_just_declared_is_numbered_at_every_machine(cluster):
    for machine in "n2", "n3":
        now = cluster.json("GET", "/v1/policy", on="n1")
        policy = yaml.safe_load(now["text"])
        policy["signals"][signal := f"heat_{machine}"] = {"of": "host"}
        cluster.json("PUT", f"/v1/policy?replaces={now['version']}", yaml.safe_dump(policy).encode(), on="n1")
        position = cluster.json("POST", "/v1/events", samples(signal, 1, 1, host="h1"), on=machine)["first"]
        assert entry_at(cluster, position)["event"]["signal"] == signal
        retracted = {"signal": signal, "host": "h1", "first": position}
        assert cluster.json("POST", "/v1/retractions", retracted, on=machine)["series"] == 1


def test_a_token_works_and_then_fails_at_once_at_every_machine_with_no_gate(cluster):
    uses = [
        ("POST", "/v1/events", samples("hw_errors", 0, host="h1")),
        ("GET", "/v1/head", None),
        ("GET", "/metrics", None),
        ("PATCH", "/v1/inventory", adding("by a revoked token")),
        ("POST", "/v1/stop", {}),
    ]
    cluster.json("POST", "/v1/series", b"[]", on="n2")
    with cluster.paused("gate", *cluster.running):
        for number, use in enumerate(uses):
            order = {"name": f"brief{number}", "roles": ["send", "operate"]}
            token = cluster.json("POST", "/v1/tokens", order, on="n1")["token"]
            assert cluster.http(*uses[0], on="n2", token=token)[0] == 200
            cluster.json("POST", "/v1/tokens/revoke", {"name": order["name"]}, on="n1")
            assert cluster.http(*use, on="n2", token=token)[0] == 401
    assert "by a revoked token" not in hosts(cluster)


def test_orders_that_restrain_are_logged_while_no_gate_answers(cluster):
    """Bug 5026."""
    orders = [
        ("/v1/hold", {"target": "h9"}),
        ("/v1/mode", {"kind": "throttle_tenant", "mode": "shadow"}),
        ("/v1/actions/a-b-1/cancel", {}),
    ]
    with cluster.paused("gate", *cluster.running), ThreadPoolExecutor() as pool:
        cluster.http("PATCH", "/v1/inventory", adding("while the gates lag"))
        list(pool.map(lambda order: cluster.http("POST", order[0], order[1] | {"reason": "lag"}), orders))
    listed = map(json.loads, cluster.ask("GET", "/v1/orders")[1].splitlines())
    assert sorted(row["order"] for row in listed if row["reason"] == "lag") == ["cancel", "hold", "mode"]
    cluster.json("POST", "/v1/release", {"target": "h9"})
    cluster.json("POST", "/v1/mode", {"kind": "throttle_tenant", "mode": "live"})
    cluster.wait_ready()


def test_they_are_also_logged_by_a_gateway_that_has_never_heard_from_a_gate(cluster):
    """Bug 5483."""
    orders = [
        ("/v1/hold", {"target": "t1"}),
        ("/v1/mode", {"kind": "throttle_tenant", "mode": "shadow"}),
        ("/v1/actions/a-b-1/cancel", {}),
    ]

    def give(path, body):
        """The answer is 503 either way."""
        said = cluster.http("POST", path, body | {"reason": "new"}, on="n1")[1]
        return b"the record is at position" in said or b"has not read the policy" in said

    with cluster.paused("gate", *cluster.running), ThreadPoolExecutor() as pool:
        (gateway := psutil.Process(cluster.process("n1", "gateway"))).kill()
        gateway.wait()
        cluster.json("GET", "/v1/head", on="n1")
        list(pool.map(lambda order: eventually(lambda: give(*order), "an answer"), orders))
    listed = map(json.loads, cluster.ask("GET", "/v1/orders")[1].splitlines())
    assert {row["order"] for row in listed if row["reason"] == "new"} == {"cancel", "hold", "mode"}
    cluster.json("POST", "/v1/release", {"target": "t1", "of": "tenant"})
    cluster.json("POST", "/v1/mode", {"kind": "throttle_tenant", "mode": "live"})
    cluster.wait_ready()


def test_a_gateway_that_starts_with_no_gate_takes_a_stop(cluster):
    token = cluster.json("POST", "/v1/tokens", {"name": "ada", "roles": ["operate"]})["token"]
    others = [name for name in cluster.running if name != "n3"]
    with cluster.paused("gate", *others):
        cluster.kill("n3")
        cluster.start("n3")  # Its own gate can confirm nothing, so it tells the gateway nothing.
        assert cluster.ask("POST", "/v1/stop", {"reason": "alone"}, on="n3", token=token)[0] == 200
    assert cluster.json("GET", "/v1/controls")["stop"]["author"] == "ada"
    eventually(lambda: cluster.status("n1")["stop"], "n1 to hear of the stop")
    with cluster.paused("log", "n2", "n3", "n4"):
        assert cluster.status("n1")["stop"]["reason"] == "alone"
        assert cluster.json("GET", "/v1/status", on="n1", token="wrong")["stop"] is None
    cluster.json("POST", "/v1/resume")
    cluster.wait_ready()


def test_a_request_that_is_sent_again_under_its_key_gets_its_first_answer(cluster):
    def twice(method, path, body, between):
        key = {"Idempotency-Key": f"{method} {path} {len(json.dumps(body))}"}
        first = cluster.json(method, path, body, headers=key, on="n1")
        between()
        assert cluster.json(method, path, body, headers=key, on="n2") == first

    patch(cluster, adding("tested"))
    fact = cluster.send(samples("burn_in", 1, 1, host="tested"))["first"]
    retraction = {"signal": "burn_in", "host": "tested", "first": fact}
    twice(
        "POST", "/v1/retractions", retraction, lambda: cluster.send(samples("burn_in", 1, 1, host="tested"))
    )
    assert [one.get("host") for one in cluster.json("GET", "/v1/retractions")].count("tested") == 1
    twice("PATCH", "/v1/inventory", adding("brief"), lambda: patch(cluster, removing("brief")))
    assert "brief" not in hosts(cluster)
    for added in [], adding("whole")["hosts"]:
        inventory, policy = cluster.json("GET", "/v1/inventory"), cluster.json("GET", "/v1/policy")
        inventory["hosts"] += added
        path, since = f"/v1/inventory?replaces={policy['version']}", f"since {len(added)}"
        twice("PUT", path, inventory, lambda: patch(cluster, adding(since)))  # noqa: B023
        assert since in hosts(cluster)


def test_many_large_requests_for_numbers_do_not_add_up_in_memory(cluster):
    names = [{"signal": "error_rate", "service": f"s{n}", "host": f"h{n}"} for n in range(50_000)]
    body, status = (
        gzip.compress(json.dumps(names).encode(), 1),
        Path(f"/proc/{cluster.process('n4', 'gateway')}"),
    )

    def peak_mb():
        return int((status / "status").read_text().split("VmHWM:")[1].split()[0]) >> 10

    def ask(_):
        return cluster.http("POST", "/v1/series", body, on="n4", headers={"Content-Encoding": "gzip"})[0]

    assert ask(0) == 200
    after_one = peak_mb()
    with ThreadPoolExecutor(30) as pool:
        assert set(pool.map(ask, range(30))) <= {200, 503}
    assert peak_mb() - after_one < 100  # Each holds 10 MB while it is decoded.


def test_before_the_cluster_is_founded_only_a_stop_is_taken(tmp_path):
    fresh = Cluster(tmp_path / "cluster")
    asyncio.run(fresh.init(small_inventory(), None, QUICK, []))
    inventory = fresh.folder / "inventory.json"
    inventory.unlink()
    os.mkfifo(inventory)  # The founders wait here, while the log and the gates run.
    try:
        for name in fresh.names:
            fresh.start(name)
        assert fresh.ask("POST", "/v1/stop", {})[0] == 200
        assert fresh.http("POST", "/v1/mode", {"kind": "drain_host", "mode": "shadow"})[0] == 503
        assert fresh.http("POST", "/v1/hold", {"target": "h1", "of": "host"})[0] == 503
        assert fresh.http("PATCH", "/v1/inventory", adding("early"))[0] == 503
        assert fresh.http("GET", "/v1/inventory")[0] == 503
    finally:
        for name in fresh.running:
            fresh.kill(name)


def test_a_retraction_that_0_5_0_took_is_not_taken_again_up_to_a_later_head(cluster):
    fact = cluster.send(samples("burn_in", 1, 1, host="h9"))["first"]
    names = json.dumps([{"signal": "burn_in", "host": "h9"}]).encode()
    as_it_was_logged = Retraction(cluster.json("POST", "/v1/series", names), fact, fact)
    on_gate(cluster, "n1", lambda gates, _: gates.order(Retract("burn_in", {"host": "h9"}, as_it_was_logged)))
    later = cluster.send(samples("burn_in", 1, 1, host="h9"))["first"]
    again = {"signal": "burn_in", "host": "h9", "first": fact}
    assert cluster.ask("POST", "/v1/retractions", again, headers={"Idempotency-Key": "old"})[0] == 409
    assert cluster.json("POST", "/v1/retractions", again | {"last": later})["last"] == later


def test_a_mode_that_is_sent_again_gets_its_first_answer(cluster):
    cluster.json("POST", "/v1/settings", {"name": "actuator", "value": f"http://127.0.0.1:{free_port()}"})
    shadow = {"kind": "drain_host", "mode": "shadow", "key": "k"}
    first = cluster.json("POST", "/v1/mode", shadow)
    assert cluster.json("POST", "/v1/mode", {"kind": "drain_host", "mode": "live"})["mode"] == "live"
    assert cluster.json("POST", "/v1/mode", shadow) == first
    assert cluster.json("GET", "/v1/controls")["modes"]["drain_host"]["mode"] == "live"
