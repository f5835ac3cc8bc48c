"""The HTTP contract, against one real cluster in shadow mode."""

import asyncio
import gzip
import json
import re
import socket
import time
from contextlib import ExitStack
from urllib.parse import urlsplit

import numpy as np
import pytest
import zstandard

from galewatch.client import Client, Producer, Rejected
from galewatch.client.access import Access
from galewatch.errors import InvalidInput
from galewatch.gateway.api.openapi import OPERATIONS
from tests.cluster import running_cluster, samples


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("interface")) as running:
        yield running


def read_back(cluster, stored):
    lines = cluster.lines(f"/v1/log?from={stored['first']}&limit={stored['count']}", on="n4")
    assert [line["position"] for line in lines] == list(
        range(stored["first"], stored["first"] + stored["count"])
    )
    return [line["event"] for line in lines]


def test_the_log_is_compressed_for_a_client_that_asks(cluster):
    def page(encodings):
        return cluster.ask("GET", "/v1/log?limit=3", headers={"Accept-Encoding": encodings})[1]

    assert page("identity").count(b"\n") == 3
    assert zstandard.decompress(page("gzip, zstd")) == page("identity") == page("gzip, zstd;q=0")


def refusal(cluster, *request, **options):
    status, body = cluster.ask(*request, **options)
    return status, json.loads(body)["error"], json.loads(body)["message"]


def test_events_come_back_with_the_values_sent(cluster):
    now = time.time()
    events = [
        {"ts": now, "service": "s1", "host": "h1", "signal": "error_rate", "value": 0.1 + 0.2},
        {"ts": 1, "service": "s1", "host": "h1", "tenant": "t1", "signal": "latency_ms", "value": 2**63 + 1},
        {"ts": now, "host": "nowhere", "signal": "hw_errors", "value": -1e-300, "labels": {"é": "\n"}},
        {"ts": now, "signal": "unheard of", "text": ""},
        {"ts": now, "service": "s2", "signal": "deploy", "text": "v2"},
    ]
    assert read_back(cluster, cluster.send(events)) == events


def test_a_producer_numbers_its_batches(cluster):
    def post(seq, value=0, **options):
        event = {"ts": 1, "signal": "x", "value": value}
        return cluster.ask("POST", f"/v1/events?producer=numbers&seq={seq}", [event], **options)

    answers = [post(seq) for seq in range(1, 67)]
    assert {status for status, _ in answers} == {200}
    assert post(3, on="n3") == answers[2]
    assert [post(2)[0], post(68)[0], post(66, value=1)[0]] == [409] * 3


def test_a_bad_line_is_named_and_uses_no_number(cluster):
    path, good = "/v1/events?producer=bad&seq=1", b'{"ts": 1, "signal": "x"}\n'
    for line, cause in (
        (b'{"ts": 1}', "signal"),
        (b'{"ts": 1, "signal": "x", "vaule": 1}', "vaule"),
        (b"\xff", "JSON"),
    ):
        status, _, message = refusal(cluster, "POST", path, good + b"\n" + line)
        assert status == 400 and message.startswith("line 3: ") and cause in message
    by_hand = b'\xef\xbb\xbf{"ts": "2027-01-04T12:00:00+01:00", "signal": "x"}\r\n\r\n'
    assert read_back(cluster, cluster.json("POST", path, by_hand)) == [{"ts": 1799060400, "signal": "x"}]


def test_bodies_are_limited_before_and_after_decompression(cluster):
    line = b'{"ts": 1, "signal": "x", "text": "' + b"a" * 1000 + b'"}\n'
    assert cluster.send(line * 5000)["count"] == 5000
    bomb, zipped = gzip.compress(line * 20_000), {"Content-Encoding": "gzip"}
    assert refusal(cluster, "POST", "/v1/events", bomb, headers=zipped)[:2] == (413, "too_large")


@pytest.mark.parametrize(
    ("path", "status"),
    [
        ("/v1/log?from=0", 400),
        ("/v1/log?limit=-1", 400),
        ("/v1/decisions?wait=nan", 400),
        ("/v1/decisions?after=x", 400),
        ("/v1/actions/none-7", 404),
        ("/v1/nothing", 404),
    ],
)
def test_bad_requests_get_json_errors(cluster, path, status):
    assert refusal(cluster, "GET", path)[0] == status


def test_a_parameter_that_a_route_does_not_know_is_refused(cluster):
    for route in OPERATIONS:
        method, path = re.sub(r"{\w+}", "1", route).split()
        if path.startswith("/v1/") and path not in ("/v1/metrics", "/v1/logs", "/v1/alerts"):
            status, _, message = refusal(cluster, method, f"{path}?host=h7")
            assert status == 400 and "no parameter 'host'" in message, route
    assert "It takes after, before, target" in refusal(cluster, "GET", "/v1/decisions?host=h7")[2]
    assert "only once" in refusal(cluster, "GET", "/v1/decisions?target=h7&target=h8")[2]


def test_other_peoples_programs_may_add_parameters(cluster):
    for path, body in ("/v1/metrics", {}), ("/v1/logs", {}), ("/v1/alerts", {"version": "4", "alerts": []}):
        as_json = {"Content-Type": "application/json"}
        assert cluster.ask("POST", f"{path}?cluster=eu", json.dumps(body).encode(), headers=as_json)[0] == 200
    written = {"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy"}
    assert cluster.ask("POST", "/api/v1/write?db=prometheus", b"\0", headers=written)[0] == 204
    for path in "/metrics", "/", "/console/console.js":
        assert cluster.ask("GET", f"{path}?utm_source=chat")[0] == 200


def test_all_but_status_needs_the_token(cluster):
    assert refusal(cluster, "GET", "/v1/log", token="wrong")[:2] == (401, "unauthorized")
    assert cluster.json("GET", "/v1/status", token="wrong")["node"] == "n1"


def test_an_operators_action_is_decided_once_and_only_when_fresh(cluster):
    old = cluster.status()["head"]
    cluster.send(samples("x", 0, 600))
    time.sleep(2.1)
    request = {"key": "k", "kind": "drain_host", "target": "h30", "params": {}, "prefix": old}
    assert refusal(cluster, "POST", "/v1/actions", request)[:2] == (409, "stale")
    request["prefix"] = cluster.json("GET", "/v1/head")["position"]
    decision = cluster.json("POST", "/v1/actions", request)
    assert (decision["outcome"], cluster.ended(decision)) == ("act", "shadow")
    assert cluster.json("POST", "/v1/actions", request, on="n5") == decision
    assert refusal(cluster, "POST", "/v1/actions", request | {"target": "h31"})[:2] == (409, "conflict")
    assert refusal(cluster, "POST", "/v1/actions", request | {"key": "all", "target": "*"})[0] == 400


def test_the_client_batches_sends_columns_and_follows_through_a_dead_machine(cluster):
    async def use():
        async with Client(cluster.client) as client:
            after = len(await client.decisions(limit=100_000))
            async with Producer(client) as producer:
                for number in range(3000):
                    await producer.add({"ts": number, "signal": "added"})
                cluster.kill(await cluster.leader())
                series = await client.series([{"signal": "quota_used", "tenant": "t2"}])
                stored = await producer.send_columns(series, time.time(), np.array([2.0, 2.5, 3.0]))
                with pytest.raises(Rejected, match="row 1"):
                    await producer.send_columns([10**9], 1, 1)
                with pytest.raises(InvalidInput, match="no series"):
                    await client.series([{"signal": "quota_used", "tenant": "t9"}])
            return stored, await anext(client.follow(after)), await client.log(1, 100_000)

    stored, decision, log = asyncio.run(use())
    assert (decision["kind"], decision["subject"]) == ("throttle_tenant", "t2")
    events = [line["event"] for line in log if line["type"] == "event"]
    assert [event["ts"] for event in events if event["signal"] == "added"] == list(range(3000))
    assert [line["event"]["value"] for line in log[stored.first - 1 : stored.first + 2]] == [2, 2.5, 3]


def test_a_compressed_batch_is_stored_whole_or_not_at_all(cluster):
    member, zipped = gzip.compress(b'{"ts": 1, "signal": "x"}\n' * 50), {"Content-Encoding": "gzip"}
    path = "/v1/events?producer=zipped&seq=1"
    assert refusal(cluster, "POST", path, member + member[:-8], headers=zipped)[0] == 400
    assert cluster.json("POST", path, member * 2, headers=zipped)["count"] == 100


def test_uploads_that_announce_much_and_send_nothing_shut_nobody_out(cluster):
    address = urlsplit(cluster.access["urls"][cluster.running[0]])
    head = f"POST /v1/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.access['token']}\r\n"
    with ExitStack() as stack:
        for _ in range(20):
            stalled = stack.enter_context(socket.create_connection((address.hostname, address.port)))
            stalled.sendall(f"{head}Content-Length: {15 << 20}\r\n\r\n{{".encode())
        cluster.status()
        assert cluster.http("POST", "/v1/events", samples("x", 0, 1, text="a" * (12 << 20)))[0] == 200


def test_chunked_and_gzip_bodies_hold_only_the_room_that_they_need(cluster):
    line = json.dumps(samples("hw_errors", 0, 1, host="h1")[0]).encode() + b"\n"
    senders = 16

    async def post(session, together, headers, body):
        async def chunks():
            yield body[:10]
            await together.wait()
            await asyncio.sleep(0.2)
            yield body[10:]

        url = cluster.access["urls"][cluster.running[0]] + "/v1/events"
        async with session.post(url, data=chunks(), headers=headers) as response:
            return response.status

    async def post_all(headers, body):
        together = asyncio.Barrier(senders)
        async with Access.load(cluster.client).session(30) as session:
            return await asyncio.gather(*(post(session, together, headers, body) for _ in range(senders)))

    for form in ({}, line), ({"Content-Encoding": "gzip"}, gzip.compress(line)):
        assert asyncio.run(post_all(*form)) == [200] * senders


def test_a_limit_is_a_ceiling(cluster):
    for path in "/v1/log", "/v1/decisions":
        assert cluster.lines(f"{path}?limit=0") == []
        assert cluster.ask("GET", f"{path}?limit=1000000")[0] == 200
