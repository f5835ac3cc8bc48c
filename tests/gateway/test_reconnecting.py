"""A sender with no producer is asked to leave a slow machine's connection, and loses nothing by that."""

import contextlib
import http.client
import json
import time
from urllib.parse import urlsplit

import pytest

from galewatch.gateway.intake.crowding import SLOW_S, Crowding
from tests.cluster import running_cluster
from tests.programs import PATIENCE_S, eventually


@pytest.mark.parametrize(
    ("body_s", "answer_s", "is_starved", "first"),
    [(0.5, 0.5, False, 2), (0, 0.5, True, 0), (0, 0.5, False, None), (0, 0, True, None)],
    ids=["narrow link", "starved", "slow cluster", "prompt"],
)
def test_it_is_asked_soon_and_then_once_a_minute(body_s, answer_s, is_starved, first):
    crowding = Crowding()
    crowding._is_starved = is_starved
    asked = [now for now in range(100) if crowding.should_reconnect(now, now + body_s, now + answer_s)]
    assert asked == ([] if first is None else [first + later + n for later in (0, 60) for n in range(5)])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("reconnecting")) as running:
        yield running


@pytest.mark.parametrize(("path", "name"), [("/v1/events", "n1"), ("/v1/metrics", "n2")])
def test_a_real_gateway_takes_slow_bodies_and_ends_their_connection(cluster, path, name):
    def is_closed():
        event = {"ts": time.time(), "signal": "hw_errors", "host": "h1", "value": 0}
        body = json.dumps(event if path == "/v1/events" else {"resourceMetrics": []}).encode()
        connection.request("POST", path, body[:1], headers | {"Content-Length": len(body)})
        time.sleep(2 * SLOW_S)
        connection.send(body[1:])
        with connection.getresponse() as answer:
            return answer.read() and answer.status == 200 and answer.will_close

    headers = {"Authorization": f"Bearer {cluster.access['token']}", "Content-Type": "application/json"}
    address = urlsplit(cluster.access["urls"][name]).netloc
    with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE_S)) as connection:
        eventually(is_closed, "the connection's end")
