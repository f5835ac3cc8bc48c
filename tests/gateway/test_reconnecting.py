"""A sender with no producer is asked to leave a slow machine's connection, and loses nothing by that.

The same cluster also shows that a member's gateway reports the gates' progress.
"""

import asyncio
import contextlib
import http.client
import json
import time
from urllib.parse import urlsplit

import pytest

from galewatch.cluster.config import LocalMachine, Port
from galewatch.gateway.intake.crowding import SLOW_S, Crowding
from galewatch.gateway.intake.progress import FOLDED
from galewatch.wire.rpc import Link
from tests.cluster import running_cluster, samples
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


def test_a_members_gateway_tells_its_zone_how_far_three_zones_have_folded(cluster):
    async def folded(log_index):
        local_machine = LocalMachine.load(cluster.folder, "n2")
        member = local_machine.cluster.machine("n1")
        with contextlib.closing(Link(local_machine, member, Port.FIRST_GATEWAY)) as link:
            return (await link.call(FOLDED, [(log_index, 0.0)], PATIENCE_S)).log_index >= log_index

    def newest_index():
        return max(cluster.status(name)["gate"]["index"] for name in ("n1", "n2"))

    index = newest_index()
    eventually(lambda: asyncio.run(folded(index)), "the entry's fold")
    with cluster.paused("gate", "n3", "n4", "n5"):
        index = newest_index() + 1
        cluster.send(samples("hw_errors", 0, host="h1"), on="n1")
        eventually(lambda: newest_index() >= index, "two gates to fold it")
        assert not asyncio.run(folded(index))
    eventually(lambda: asyncio.run(folded(index)), "the later entry's fold")
