"""The OpenAPI description and docs/api.md, held against the running routes."""

import functools
import gzip
import http.client
import re
from contextlib import closing
from pathlib import Path

import pytest
from aiohttp import web
from openapi_spec_validator import validate

from galewatch.gateway.api.openapi import OPERATIONS
from galewatch.gateway.server import ROUTES
from tests.operations.stage import ok
from tests.programs import eventually

BODIES = [(route, body) for route, operation in OPERATIONS.items() for body in operation.takes]


def request_line(route):
    method, path = route.split()
    return method, re.sub(r"{\w+}", "1", path) + "?replaces=1" * (method == "PUT")


def post(cluster, route, headers, body=b""):
    """Reads the answer whether or not the body that `headers` promise was sent."""
    address = cluster.access["urls"]["n1"].removeprefix("http://")
    with closing(http.client.HTTPConnection(address, timeout=50)) as connection:
        headers = {"Authorization": f"Bearer {cluster.access['token']}", **headers}
        connection.request(*request_line(route), body, headers)
        answer = connection.getresponse()
        return answer.status, answer.read()


@functools.cache
def packed_spaces(size):
    return gzip.compress(b" " * size, 6)


def test_the_description_is_valid_and_has_every_route(cluster):
    validate(described := cluster.json("GET", "/v1/openapi.json"))
    names = {one["operationId"] for path in described["paths"].values() for one in path.values()}
    assert len(names) == len(OPERATIONS) and "post_actions_by_id_approve" in names
    app = web.Application()
    for routes in ROUTES:
        app.add_routes(routes)
    served = {f"{r.method} {r.resource.canonical}" for r in app.router.routes() if r.method != "HEAD"}
    assert served == OPERATIONS.keys()


def test_the_manual_has_every_route_with_its_role_and_limit():
    def size(limit):
        return f"{limit >> 20} MiB" if limit >> 20 else f"{limit >> 10} KiB"

    manual = (Path(__file__).parents[2] / "docs/api.md").read_text()
    listed = {
        f"{method} {path}": (role, set(re.findall(r"\d+ [KM]iB", limit)))
        for role, limit, routes in re.findall(r"^\| (\w+) \| (none|\d+ [KM]iB) \| (.*) \|$", manual, re.M)
        for method, paths in re.findall(r"([A-Z]+) ([^;]+)", routes)
        for path in re.findall(r"`(\S+)`", paths)
    }
    assert listed == {
        route: (operation.role or "none", {size(body.bytes_max) for body in operation.takes})
        for route, operation in OPERATIONS.items()
    }


def test_every_route_demands_the_role_that_is_described(cluster):
    lacking = {"approve": "read", "send": "read", "read": "send", "operate": "read", "admin": "operate"}
    tokens = {
        role: ok(cluster, "token", "create", f"only-{role}", "--role", role).strip()
        for role in ("send", "read", "operate")
    }
    eventually(lambda: cluster.ask("GET", "/v1/head", token=tokens["read"])[0] == 200, "the tokens to arrive")
    for route, operation in OPERATIONS.items():
        if operation.role:
            for token, status in ("wrong", 401), (tokens[lacking[operation.role]], 403):
                assert cluster.ask(*request_line(route), token=token)[0] == status, route


@pytest.mark.parametrize(("route", "body"), BODIES, ids=[f"{route} {body.media}" for route, body in BODIES])
def test_a_body_past_its_limit_is_refused_unread_and_also_after_decompression(cluster, route, body):
    too_large = body.bytes_max + 1
    for headers, sent in (
        ({"Content-Length": too_large}, b""),
        ({"Content-Encoding": "gzip"}, packed_spaces(too_large)),
    ):
        status, answer = post(cluster, route, {"Content-Type": body.media, **headers}, sent)
        assert (status, f"limit of {body.bytes_max} bytes".encode() in answer) == (413, True), answer


def test_a_body_at_its_limit_is_taken(cluster):
    line = b'{"ts": 1, "signal": "x"}'.ljust(OPERATIONS["POST /v1/events"].takes[0].bytes_max)
    assert cluster.ask("POST", "/v1/events", line)[0] == 200
    assert (
        cluster.ask("POST", "/v1/resume", b"{}".ljust(OPERATIONS["POST /v1/resume"].takes[0].bytes_max))[0]
        == 200
    )


def test_a_long_address_or_header_is_refused(cluster):
    assert cluster.ask("GET", "/v1/status?" + "a" * 8200)[0] == 400
    assert cluster.ask("GET", "/v1/status", headers={"X-Long": "a" * 8200})[0] == 400
    assert cluster.ask("GET", "/v1/status", headers={f"X-{number}": "a" for number in range(200)})[0] == 400
