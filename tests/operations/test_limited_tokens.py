"""Tokens that may only approve, and tokens that expire."""

import pytest
import typer

from galewatch.cli.durations import seconds_in
from tests.cluster import running_cluster, samples, webhook
from tests.programs import eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with (
        webhook() as target,
        running_cluster(tmp_path_factory.mktemp("tokens"), actuator=target.url) as running,
    ):
        yield running


def create(cluster, name, role, **more):
    return cluster.json("POST", "/v1/tokens", {"name": name, "roles": [role], **more})["token"]


def test_an_approver_may_read_and_rule_on_what_awaits_approval_and_nothing_else(cluster):
    token = create(cluster, "ann", "approve")

    def status(method, path, body=None):
        return cluster.ask(method, path, body, token=token)[0]

    cluster.json("POST", "/v1/mode", {"kind": "drain_host", "mode": "approve"})
    cluster.send(samples("hw_errors", 50, host="h0") + samples("hw_errors", 50, host="h20"))
    wanted, unwanted = (cluster.decided("drain_host", host) for host in ("h0", "h20"))
    first, second = (f"/v1/actions/{one['action']['id']}" for one in (wanted, unwanted))
    assert [status("GET", first), status("POST", f"{first}/approve"), status("POST", f"{second}/cancel")] == [
        200
    ] * 3
    assert (cluster.ended(wanted), cluster.ended(unwanted)) == ("done", "cancelled")
    too_late, text = cluster.ask("POST", f"{first}/cancel", token=token)
    assert (too_late, b"Its state is done: it ran" in text) == (409, True)
    refused = [f"{first}/resolve", "/v1/stop", "/v1/mode", "/v1/tokens", "/v1/events"]
    assert {status("GET", "/v1/tokens"), *(status("POST", path, {}) for path in refused)} == {403}


def test_an_expired_token_is_let_in_nowhere(cluster):
    token = create(cluster, "brief", "send", expires_s=0.5)

    def statuses():
        events = samples("hw_errors", 0, host="h1")
        return {cluster.ask("POST", "/v1/events", events, token=token, on=one)[0] for one in cluster.names}

    eventually(lambda: statuses() == {401}, "the token to expire")


def test_a_token_that_expires_does_not_stand_in_for_the_last_admin(cluster):
    token = create(cluster, "temp", "admin", expires_s=86400)
    listed = {one["name"]: one["expires"] for one in cluster.json("GET", "/v1/tokens", token=token)}
    assert listed["admin"] is None and listed["temp"] > 1e9
    assert cluster.ask("POST", "/v1/tokens/revoke", {"name": "admin"}, token=token)[0] == 400


@pytest.mark.parametrize("expires_s", [0, -1, 4e8, "1h"])
def test_a_bad_lifetime_is_refused(cluster, expires_s):
    assert (
        cluster.ask("POST", "/v1/tokens", {"name": "x", "roles": ["read"], "expires_s": expires_s})[0] == 400
    )


def test_durations():
    assert list(map(seconds_in, ["90", "90s", "1.5m", "2h", "30d"])) == [90, 90, 90, 7200, 2_592_000]
    assert list(map(seconds_in, ["1e9", "2.592e+06", "5E-1"])) == [10**9, 2_592_000, 0.5]
    for text in "", "h", "1w", "-5", "1h30m", "nan":
        with pytest.raises(typer.BadParameter):
            seconds_in(text)
