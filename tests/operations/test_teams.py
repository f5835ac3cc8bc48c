"""Scoped tokens and the list of orders, through the routes and the command line."""

import json

from galewatch.gateway.api.openapi import OPERATIONS
from tests.operations.stage import galewatch, ok

GIVEN_TO_THE_GATE = {
    "stop",
    "resume",
    "hold",
    "release",
    "mode",
    "actions",
    "retractions",
    "incidents",
    "retry",
}
"""The routes that begin so take a scoped token's order, and the gate checks it."""


def test_a_scoped_token_reaches_only_its_own_targets_and_all_of_it_is_listed(cluster):
    token = ok(cluster, "token", "create", "tess", "--role", "operate", "--select", "id=~h29[0-4]").strip()

    def status(route, body=None):
        return cluster.ask(*route.split(), body, token=token)[0]

    assert cluster.json("GET", "/v1/whoami", token=token)["scope"] == [["id=~h29[0-4]"]]
    held = cluster.json("POST", "/v1/hold", {"select": ["id=~h29."], "reason": "ours"}, token=token)
    assert held["covers"] == 5
    ok(cluster, "release", "--select", "id=~h29.", "--token", token)
    assert [status("POST /v1/hold", {"target": "h299", "key": "twice"}) for _ in range(2)] == [403, 403]
    theirs = json.loads(ok(cluster, "act", "drain_host", "h239", "--json"))["action"]["id"]
    assert status(f"POST /v1/actions/{theirs}/cancel") == 403
    assert status("POST /v1/mode", {"kind": "drain_host", "mode": "shadow"}) == 403

    others = [
        route.replace("{name}", "n1")
        for route, operation in OPERATIONS.items()
        if operation.role in ("approve", "operate", "admin") and not route.startswith("GET")
        if route.split("/")[2] not in GIVEN_TO_THE_GATE
    ]
    assert {route: status(route) for route in others} == dict.fromkeys(others, 403)

    listed = list(
        map(json.loads, ok(cluster, "orders", "--by", "tess", "--since", "1h", "--json").splitlines())
    )
    assert [(order["order"], order["target"], order["result"]) for order in listed[:5]] == [
        ("hold", None, "done"),
        ("release", None, "done"),
        ("hold", "h299", "refused"),
        ("cancel", "h239", "refused"),
        ("mode", "drain_host", "refused"),
    ]
    assert [order["detail"] for order in listed[5:]] == others
    assert "tess  hold h299: refused (forbidden)" in ok(cluster, "orders", "--target", "h299")

    sent_twice = {"name": "mine", "roles": ["read"], "key": "again", "reason": "a bot"}
    assert [status("POST /v1/tokens", sent_twice) for _ in range(2)] == [403, 403]
    since = cluster.lines(f"/v1/orders?by=tess&after={listed[-1]['position']}")
    assert [order["reason"] for order in since] == ["a bot"]

    assert galewatch(cluster, "token", "create", "tess", "--role", "read").code == 2
    ok(cluster, "token", "revoke", "tess")
    about_it = cluster.lines("/v1/orders?target=tess")
    assert [order["result"] for order in about_it] == ["done", "refused", "done"]
    assert token not in json.dumps(about_it)


def test_only_a_role_that_gives_orders_can_have_a_scope(cluster):
    for roles in ["admin"], ["operate", "send"], ["read"]:
        order = {"name": "odd", "roles": roles, "select": ["team=pay"]}
        assert cluster.ask("POST", "/v1/tokens", order)[0] == 400
