"""Every route, given each of many wrong values in each of its places, answers with a clear error."""

import json
import re
from urllib.parse import quote

import pytest
import yaml

from tests.cluster import running_cluster, small_inventory

NOT_TEXT = [None, True, -1, 0.5, 2**63, 10**30, 10**400, 1e308, [], [[]], {}, {"": None}]
TEXTS = ["", "\0", "\ud800", "é" * 5000, "²", "1e999", "nan", "-1", "9" * 30, "9" * 5000, "../%"]
BODIES = [b"", b"\xff", b"null", b"[]", b"{}", b'{"a":' * 9000, b"[" * 60_000, b"a: &a [*a]", b"? [1]\n: 2"]
BODIES += [around % (b"[" * 20_000 + b"]" * 20_000) for around in (b'{"x": %b}', b'{"hosts": [{"x": %b}]}')]

ATTRIBUTES = [{"key": "host", "value": {"stringValue": "h1"}}]
POINT = {"timeUnixNano": 1, "asInt": 1, "flags": 0, "attributes": ATTRIBUTES}
METRIC = {
    "name": "hw_errors",
    "sum": {"aggregationTemporality": 1, "isMonotonic": True, "dataPoints": [POINT]},
}
RECORD = {"timeUnixNano": 1, "eventName": "burn_in", "body": {"intValue": 1}, "attributes": ATTRIBUTES}
ALERT = {"status": "firing", "labels": {"alertname": "a"}, "startsAt": "2027-01-01T00:00:00Z"}
EVENT = {"ts": 1, "signal": "hw_errors", "host": "h1", "value": 1, "text": "", "labels": {"a": "b"}}
ACTION = {"key": "k", "kind": "drain_host", "target": "h1", "prefix": 1, "params": {"a": 1}, "reason": ""}
SOUND = {
    "POST /v1/events": EVENT,
    "POST /v1/series": [{"signal": "hw_errors", "host": "h1"}],
    "POST /v1/metrics": {"resourceMetrics": [{"scopeMetrics": [{"metrics": [METRIC]}]}]},
    "POST /v1/logs": {"resourceLogs": [{"scopeLogs": [{"logRecords": [RECORD]}]}]},
    "POST /v1/alerts": {"version": "4", "truncatedAlerts": 0, "alerts": [ALERT]},
    "POST /v1/actions": ACTION,
    "POST /v1/stop": {"reason": "", "prefix": 1},
    "POST /v1/hold": {"target": "h1", "of": "host", "reason": "", "prefix": 1},
    "POST /v1/mode": {"kind": "drain_host", "mode": "approve", "expires_s": 1},
    "POST /v1/tokens": {"name": "ada", "roles": ["read"]},
    "POST /v1/tokens/revoke": {"name": "ada"},
    "POST /v1/retractions": {"signal": "hw_errors", "host": "h1", "first": 1, "last": 2, "reason": ""},
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("wrong")) as running:
        yield running


def spoiled(value, wrong):
    """Copies of a JSON value, each with one part replaced."""
    yield from wrong
    if isinstance(value, dict):
        for key, inner in value.items():
            yield from (value | {key: part} for part in spoiled(inner, wrong))
    elif isinstance(value, list) and value:
        yield from ([part, *value[1:]] for part in spoiled(value[0], wrong))


def unclear(cluster, requests):
    """Examples of the requests that got a 500, or an error that is not the documented JSON."""
    found = {}
    for method, path, body in requests:
        status, text = cluster.ask(method, path, body, headers={"Content-Type": "application/json"})
        if status >= 500 or (status >= 400 and not text.startswith(b'{"error"')):
            found.setdefault(
                (method, path.partition("?")[0][:40], text[-100:-60]), (path[:80], (body or b"")[:80], text)
            )
    return "\n".join(f"{key[0]} {example}" for key, example in found.items())


def test_wrong_paths_queries_and_bodies(cluster):
    def requests():
        texts = [quote(text[:2000], safe="", errors="surrogatepass")[:6000] for text in TEXTS]
        for route, methods in cluster.json("GET", "/v1/openapi.json")["paths"].items():
            for method, operation in methods.items():
                method, path = method.upper(), re.sub("{.*?}", "1", route)
                names = [one["name"] for one in operation.get("parameters", []) if one["in"] == "query"]
                yield from ((method, f"{path}?{name}={text}", None) for name in names for text in texts)
                if path != route:
                    yield from ((method, re.sub("{.*?}", text, route), None) for text in texts)
                if "requestBody" in operation:
                    yield from ((method, f"{path}?replaces=1", body) for body in BODIES)

    assert not (found := unclear(cluster, requests())), found


@pytest.mark.parametrize("route", SOUND)
def test_one_wrong_field(cluster, route):
    bodies = spoiled(SOUND[route], NOT_TEXT + TEXTS)
    requests = ((*route.split(), json.dumps(body).encode()) for body in bodies)
    assert not (found := unclear(cluster, requests)), found


def test_one_wrong_field_of_a_policy_or_an_inventory(cluster):
    current = cluster.json("GET", "/v1/policy")
    files = {"policy": yaml.safe_load(current["text"]), "inventory": small_inventory(3)}
    replaces = current["version"] + 1  # Not the current one, so whatever is valid is still not applied.
    requests = (
        ("PUT", f"/v1/{name}?replaces={replaces}", json.dumps(body).encode())
        for name, file in files.items()
        for body in spoiled(file, [None, 10**30, "\ud800"])
    )
    assert not (found := unclear(cluster, requests)), found


@pytest.mark.parametrize("path", ["/v1/events", "/v1/metrics", "/v1/logs"])
def test_a_broken_parameter_of_the_content_type_is_ignored(cluster, path):
    body = json.dumps(EVENT if path == "/v1/events" else {}).encode()
    for rest in "; a*", "; charset*0*=", "; =", '; a="':
        assert cluster.ask("POST", path, body, headers={"Content-Type": "application/json" + rest})[0] == 200
