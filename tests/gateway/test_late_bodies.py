"""A token is checked where its order takes effect, and never repeated."""

import http.client
import json
import os
import re
from urllib.parse import urlsplit

import pytest

from tests.cluster import running_cluster, small_inventory

ORDERS = {
    "POST /v1/actions": {"key": "k", "kind": "drain_host", "target": "h1", "prefix": 0},
    "POST /v1/stop": {},
    "POST /v1/hold": {"target": "h1"},
    "POST /v1/mode": {"kind": "drain_host", "mode": "approve"},
    "POST /v1/settings": {"name": "console", "value": "http://console.invalid"},
    "POST /v1/retractions": {"signal": "hw_errors", "host": "h1", "first": 1},
    "POST /v1/tokens": {"name": "heir", "roles": ["admin"]},
    "POST /v1/machines": {"machine": "n9=127.0.0.1:9000", "zone": 0},
    "POST /v1/machines/n9/successor": {"machine": "n8=127.0.0.1:9000"},
    "POST /v1/inventory/accept": {},
    "PUT /v1/inventory?replaces=1": small_inventory(20),
    "PUT /v1/policy?replaces=1": None,
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("late")) as running:
        yield running


def status_after(cluster, order, body, revoked):
    """Of an order whose body comes after the revocation of its `own` token, or of an `other`."""
    names = {whose: os.urandom(4).hex() for whose in ("own", "other")}
    made = {
        whose: cluster.json("POST", "/v1/tokens", {"name": name, "roles": ["admin"]})["token"]
        for whose, name in names.items()
    }
    connection = http.client.HTTPConnection(urlsplit(cluster.access["urls"]["n2"]).netloc, timeout=60)
    connection.putrequest(*order.split())
    connection.putheader("Authorization", f"Bearer {made['own']}")
    connection.putheader("Content-Length", str(len(body)))
    connection.endheaders()
    cluster.json("GET", "/v1/head", on="n2")
    cluster.json("POST", "/v1/tokens/revoke", {"name": names[revoked]}, on="n1")
    connection.send(body)
    with connection.getresponse() as answer:
        return answer.status


@pytest.mark.parametrize("order", ORDERS)
def test_a_token_that_was_revoked_before_the_body_came_orders_nothing(cluster, order):
    body = json.dumps(ORDERS[order])
    if ORDERS[order] is None:
        body = cluster.json("GET", "/v1/policy")["text"] + "# Edited\n"
    head = cluster.json("GET", "/v1/head")["position"]

    assert status_after(cluster, order, body.encode(), "own") in (401, 503)

    logged = cluster.ask("GET", f"/v1/log?from={head}&limit=10000")[1].decode()
    assert set(re.findall('"author":"(.+?)"', logged)) == {"admin"}


def test_the_revocation_of_another_token_costs_an_order_nothing(cluster):
    statuses = [status_after(cluster, "POST /v1/hold", b'{"target": "h2"}', "other") for _ in range(3)]
    assert 200 in statuses and set(statuses) <= {200, 503}  # An election may refuse one.
