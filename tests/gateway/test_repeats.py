"""A repeat gets its first answer, whatever has changed since, at a real cluster's gateways."""

import json
import struct
import time

import pytest

from galewatch.client.producer import WIDE_COLUMNS
from tests.cluster import running_cluster
from tests.gateway.test_changes import adding, patch, removing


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
