"""People stay in charge."""

import asyncio
import json

import pytest

from galewatch.client import Client
from tests.cluster import samples
from tests.operations.stage import faulty, galewatch, ok
from tests.programs import eventually


def records_since(cluster, position, type_):
    lines = cluster.lines(f"/v1/log?from={position + 1}&limit=100000")
    return [line for line in lines if line["type"] == type_]


def state_of(cluster, decision):
    return cluster.json("GET", f"/v1/actions/{decision['action']['id']}")


@pytest.fixture
def needs_approval(cluster):
    ok(cluster, "mode", "drain_host", "approve")
    yield
    ok(cluster, "mode", "drain_host", "live")


def test_the_stop_switch_cancels_what_is_unclaimed_and_blocks_everyone(cluster, target):
    start = cluster.status()["head"]
    with cluster.paused("executor", *cluster.running):
        cluster.send(faulty("h0"))
        unclaimed = cluster.decided("drain_host", "h0")
        ok(cluster, "stop", "-m", "[red]network\x1b[2J work")
    assert cluster.ended(unclaimed) == "cancelled"
    assert cluster.decided("drain_host", "h0", "blocked")["rule"] == "stop"
    assert galewatch(cluster, "act", "drain_host", "h5").code == 1
    assert r"Stopped by admin: [red]network\x1b[2J work" in ok(cluster, "status")
    assert target.kinds("h0") == []

    ok(cluster, "resume")
    assert eventually(lambda: target.kinds("h0"), "the drain") == ["drain_host"]
    orders = [(line["author"], line["stopped"]) for line in records_since(cluster, start, "stop")]
    assert orders == [("admin", True), ("admin", False)]


def test_a_hold_keeps_actions_off_one_target(cluster, target):
    assert "host h10" in ok(cluster, "hold", "h10", "-m", "forensics")
    cluster.send(faulty("h10") + faulty("h15"))
    assert cluster.decided("drain_host", "h10", "blocked")["rule"] == "hold"
    assert cluster.ended(cluster.decided("drain_host", "h15")) == "done"
    (hold,) = cluster.json("GET", "/v1/controls", on="n5")["holds"]
    assert (hold["target"], hold["author"], hold["reason"], target.kinds("h10")) == (
        "h10",
        "admin",
        "forensics",
        [],
    )
    ok(cluster, "release", "h10")
    assert cluster.ended(cluster.decided("drain_host", "h10")) == "done"


def test_a_selector_holds_whatever_matches_until_it_expires(cluster):
    def listed():
        return cluster.json("GET", "/v1/controls", on="n5")["holds"]

    rack = cluster.json("GET", "/v1/why?target=h293")["labels"]["rack"]
    assert "are on hold" in ok(cluster, "hold", "--rack", rack, "--select", "id=~h29.", "-m", "switch swap")
    select = ["id=~h29.", f"rack={rack}"]
    assert [(one["target"], one["select"], one["expires"]) for one in listed()] == [(None, select, None)]
    cluster.send(faulty("h293"))
    assert cluster.decided("drain_host", "h293", "blocked")["rule"] == "hold"
    shown = cluster.json("GET", "/v1/why?target=h293")["actions"]["drain_host"]
    assert shown["state"] == "held" and "switch swap" in shown["reason"]
    assert "id=~h29." in ok(cluster, "status")
    assert "still covers it" in galewatch(cluster, "release", "h293").err

    again = cluster.json("POST", "/v1/hold", {"select": [f'rack = "{rack}"', "id=~h29."], "expires_s": 1})
    decision = cluster.decided("drain_host", "h293")
    assert (decision["time"] >= again["expires"], cluster.ended(decision), listed()) == (True, "done", [])


@pytest.mark.parametrize(
    ("of", "select", "matches"),
    [
        ("host", ["rakc=r1"], False),
        ("host", ["rack=nowhere"], False),
        ("host", ["id=h292", "id=h291"], False),
        ("service", ["group=~none.*"], False),
        ("host", ["id=~h292|h0292"], True),
    ],
)
def test_a_hold_that_matches_nothing_says_so(cluster, of, select, matches):
    said = ok(cluster, "hold", "--of", of, "--select", *select)
    assert (f", but no {of} matches now" in said, "It covers 1 now" in said) == (not matches, matches)
    assert "note" not in cluster.json("POST", "/v1/release", {"of": of, "select": select})


def test_a_selector_is_released_by_the_same_matchers_in_any_order(cluster):
    assert "until 20" in ok(cluster, "hold", "--of", "tenant", "--select", "a=b", "c!=d", "--expires", "2h")
    assert "there is no hold" in galewatch(cluster, "release", "--of", "tenant", "--select", "a=b").err
    ok(cluster, "release", "--of", "tenant", "--select", "c!=d", "--select", "a=b")


@pytest.mark.parametrize(
    ("order", "place"),
    [
        ({}, "target"),
        ({"target": "h1", "select": ["a=b"]}, "select"),
        ({"select": []}, "select"),
        ({"select": ["a=b", "a=~("]}, "select[1]"),
        ({"select": ["a=b", "role=db,rack=r1"]}, "select[1]"),
        ({"target": "h1", "expires_s": 0}, "expires_s"),
    ],
)
def test_a_bad_hold_is_refused_with_its_place(cluster, order, place):
    status, body = cluster.http("POST", "/v1/hold", order)
    assert status == 400 and place in str(body)


def test_an_action_waits_for_approval(cluster, target, needs_approval):
    cluster.send(faulty("h20") + faulty("h25"))
    wanted, unwanted = cluster.decided("drain_host", "h20"), cluster.decided("drain_host", "h25")
    assert ok(cluster, "status").count("awaits approval") == 2
    assert "admin cancelled it" in ok(cluster, "cancel", unwanted["action"]["id"])
    assert cluster.decided("drain_host", "h25", "blocked")["rule"] == "operator"
    assert target.kinds("h20") == []
    ok(cluster, "approve", wanted["action"]["id"])
    assert cluster.ended(wanted) == "done"
    assert (target.kinds("h20"), target.kinds("h25")) == (["drain_host"], [])
    assert "is not under way" in galewatch(cluster, "approve", unwanted["action"]["id"]).err


def test_a_veto_is_listed_and_released_as_a_hold_on_one_kind(cluster, needs_approval):
    cluster.send(faulty("h290"))
    ok(cluster, "cancel", cluster.decided("drain_host", "h290")["action"]["id"])
    (veto,) = [hold for hold in cluster.json("GET", "/v1/controls")["holds"] if hold["target"] == "h290"]
    assert (veto["kind"], veto["author"]) == ("drain_host", "admin")
    assert "--kind drain_host" in galewatch(cluster, "release", "h290").err
    assert "still held" not in ok(cluster, "release", "h290", "--kind", "drain_host")
    assert "on hold for undrain_host" in ok(cluster, "hold", "h290", "--kind", "undrain_host")
    ok(cluster, "release", "h290", "--kind", "undrain_host")


def test_an_approval_expires(cluster, target, needs_approval):
    ok(cluster, "mode", "drain_host", "approve", "--expires", 1)
    cluster.send(faulty("h30"))
    decision = cluster.decided("drain_host", "h30")
    assert cluster.ended(decision) == "cancelled"
    assert (state_of(cluster, decision)["note"], target.kinds("h30")) == ("nobody approved it in time", [])


def test_one_kind_can_be_a_shadow_and_then_go_live(cluster, target):
    ok(cluster, "mode", "throttle_tenant", "shadow")
    cluster.send(samples("quota_used", 2, tenant="t0") + faulty("h40"))
    assert cluster.ended(cluster.decided("throttle_tenant", "t0")) == "shadow"
    assert cluster.ended(cluster.decided("drain_host", "h40")) == "done"
    assert target.kinds("t0") == []
    assert "is in live mode" in ok(cluster, "mode", "throttle_tenant", "live")
    assert "t0" not in [force["target"] for force in cluster.json("GET", "/v1/overview")["in_force"]]


def test_an_unknown_outcome_blocks_until_a_person_resolves_it(cluster, target):
    target.loses.add("h50")
    decision = json.loads(ok(cluster, "act", "drain_host", "h50", "--json"))
    assert cluster.ended(decision) == "unknown"
    target.loses.clear()
    undo = "act", "undrain_host", "h50", "--override-hold-down", "-m", "repaired"
    assert "is still unknown" in galewatch(cluster, *undo).out
    assert "resolved by admin" in ok(cluster, "resolve", decision["action"]["id"], "done")
    assert cluster.ended(json.loads(ok(cluster, *undo, "--json"))) == "done"
    assert target.kinds("h50") == ["drain_host", "undrain_host"]


def test_a_hold_down_is_overridden_only_on_request_and_on_the_record(cluster):
    start = cluster.status()["head"]
    assert cluster.ended(json.loads(ok(cluster, "act", "drain_host", "h60", "--json"))) == "done"
    refused = galewatch(cluster, "act", "undrain_host", "h60", "--json")
    assert (refused.code, json.loads(refused.out)["rule"]) == (1, "hold_down")
    assert "needs a --reason" in galewatch(cluster, "act", "undrain_host", "h60", "--override-hold-down").err
    assert "wrong host (hold-down overridden)" in ok(
        cluster, "act", "undrain_host", "h60", "--override-hold-down", "-m", "wrong host"
    )
    last = records_since(cluster, start, "request")[-1]
    assert (last["author"], last["override_hold_down"], last["reason"]) == ("admin", True, "wrong host")


def test_tokens_have_roles_and_can_be_revoked(cluster):
    def statuses(token, on):
        requests = ("POST", "/v1/events", faulty("nowhere")), ("GET", "/v1/decisions"), ("GET", "/v1/tokens")
        return [cluster.ask(*request, token=token, on=on)[0] for request in requests]

    start = cluster.status()["head"]
    expected = {"send": [200, 403, 403], "read": [403, 200, 403], "operate": [403, 200, 403]}
    expected["admin"] = [403, 200, 200]
    made = {role: ok(cluster, "token", "create", f"{role}-1", "--role", role).strip() for role in expected}
    for role, token in made.items():
        eventually(lambda token=token: 401 not in statuses(token, "n4"), "the token to reach n4")
        assert statuses(token, "n4") == expected[role]
    cluster.json("POST", "/v1/hold", {"target": "h70"}, token=made["operate"], on="n4")
    assert records_since(cluster, start, "hold")[0]["author"] == "operate-1"
    ok(cluster, "release", "h70", "--placed-by", "operate-1")
    assert made["read"] not in json.dumps(records_since(cluster, start, "grant")) + ok(
        cluster, "token", "list"
    )

    for role, token in made.items():
        ok(cluster, "token", "revoke", f"{role}-1")
        for name in cluster.running:
            eventually(lambda token=token, name=name: statuses(token, name) == [401] * 3, "the revocation")
    assert "the last token that is an admin" in galewatch(cluster, "token", "revoke", "admin").err


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["hold", "*"], "no host, tenant or service '*'"),
        (["release", "h71"], "there is no hold"),
        (["mode", "reboot", "live"], "'reboot' is not one of drain_host"),
        (["mode", "drain_host", "approve", "--expires", "0"], "expires_s"),
        (["approve", "no/such-1"], "there is no action 'no/such-1'"),
        (["act", "drain_host", "h71", "--param", "force"], "is not NAME=VALUE"),
        (["act", "drain_host", "h71", "--param", "force=1"], "has no parameter 'force'"),
        (["token", "create", "agent", "--role", "read"], "is taken"),
        (["token", "create", "a b", "--role", "read"], "name"),
        (["status", "--token", "wrong"], "the token is wrong"),
    ],
)
def test_a_wrong_order_is_refused_with_its_cause(cluster, words, cause):
    ran = galewatch(cluster, *words)
    assert ran.code == 2
    assert cause in ran.err


def test_status_and_decisions_as_json(cluster):
    cluster.send(faulty("h80") + faulty("h85"))
    numbers = sorted(cluster.decided("drain_host", host)["number"] for host in ("h80", "h85"))
    status = json.loads(ok(cluster, "status", "--json"))
    assert [machine["node"] for machine in status["machines"]] == cluster.names
    assert {"rule": "rack_budget", "scope": "rack r8", "used": 2, "limit": 2} in status["overview"]["budgets"]
    latest = [json.loads(line)["number"] for line in ok(cluster, "decisions", "-n", 2, "--json").splitlines()]
    assert latest[0] >= numbers[0] and latest[1] == latest[0] + 1
    assert "drain_host h8" in ok(cluster, "decisions", "--after", numbers[0] - 1, "-n", 1)


def test_an_abandoned_resume_does_not_lift_a_later_stop(cluster):
    cluster.json("POST", "/v1/stop", on="n2")
    with cluster.paused("gateway", "n1"):
        assert cluster.http("POST", "/v1/resume", on="n1", timeout=0.5)[0] != 200
        cluster.json(
            "POST", "/v1/resume", {"prefix": cluster.json("GET", "/v1/head", on="n2")["position"]}, on="n2"
        )
        cluster.json("POST", "/v1/stop", {"reason": "later"}, on="n2")
    for _ in range(5):
        assert cluster.json("GET", "/v1/controls", on="n1")["stop"]["reason"] == "later"
    ok(cluster, "resume")


@pytest.mark.parametrize(
    ("tighten", "loosen"),
    [
        (("/v1/stop", {}), ("/v1/resume", {})),
        (("/v1/hold", {"target": "h299"}), ("/v1/release", {"target": "h299"})),
        (
            ("/v1/mode", {"kind": "drain_host", "mode": "shadow"}),
            ("/v1/mode", {"kind": "drain_host", "mode": "live"}),
        ),
    ],
)
def test_an_order_that_was_overtaken_is_stale(cluster, tighten, loosen):
    before, (path, body) = cluster.json("GET", "/v1/head")["position"], loosen
    cluster.json("POST", *tighten)
    status, answer = cluster.http("POST", path, body | {"prefix": before})[:2]
    assert (status, json.loads(answer)["error"]) == (409, "stale")
    body = body | {"prefix": cluster.json("GET", "/v1/head")["position"]}
    for _ in range(1 if path == "/v1/release" else 2):
        cluster.json("POST", path, body)


@pytest.mark.parametrize(
    ("tighten", "loosen", "body"),
    [("/v1/stop", "/v1/resume", {}), ("/v1/hold", "/v1/release", {"target": "h297"})],
)
def test_a_lift_that_names_no_position_cannot_choose_between_two_orders(cluster, tighten, loosen, body):
    for reason in "first", "second":
        cluster.json("POST", tighten, body | {"reason": reason})
    status, answer = cluster.http("POST", loosen, body)[:2]
    assert (status, b"`prefix`" in answer) == (409, True)
    cluster.json("POST", loosen, body | {"prefix": cluster.json("GET", "/v1/head")["position"]})


@pytest.mark.parametrize(
    ("tighten", "loosen"),
    [
        (("/v1/stop", {}), ("/v1/resume", {})),
        (("/v1/hold", {"target": "h296"}), ("/v1/release", {"target": "h296"})),
        (
            ("/v1/mode", {"kind": "drain_host", "mode": "shadow"}),
            ("/v1/mode", {"kind": "drain_host", "mode": "live"}),
        ),
    ],
)
def test_a_late_lift_spares_the_order_that_followed_its_retry_and_the_client_lifts_it(
    cluster, tighten, loosen
):
    async def lift():
        async with Client(cluster.client) as client:
            await client.call("POST", *loosen, repeatable=True)

    path, body = tighten
    cluster.json("POST", path, body | {"reason": "first"})
    asyncio.run(lift())
    cluster.json("POST", path, body | {"reason": "second"})
    status, answer = cluster.ask("POST", *loosen)
    asyncio.run(lift())
    assert (status, b"`prefix`" in answer) == (409, True)


def test_an_order_that_is_sent_again_under_its_key_takes_effect_once(cluster):
    orders = [("/v1/stop", {"key": "s"}), ("/v1/hold", {"target": "h298", "key": "h"})]
    first = [cluster.json("POST", *order, on="n1") for order in orders]
    seen = {"prefix": cluster.json("GET", "/v1/head")["position"]}
    lifts = [("/v1/resume", seen | {"key": "r"}), ("/v1/release", seen | {"target": "h298", "key": "l"})]
    for lift in lifts * 2:
        cluster.json("POST", *lift)
    assert [cluster.json("POST", *order, on="n2") for order in orders] == first
    controls = cluster.json("GET", "/v1/controls")
    assert (controls["stop"], [hold for hold in controls["holds"] if hold["target"] == "h298"]) == (None, [])


def test_a_token_that_is_ordered_twice_is_made_once(cluster):
    order, key = {"name": "twice", "roles": ["read"]}, {"Idempotency-Key": "some-key"}
    one, other = (cluster.json("POST", "/v1/tokens", order, headers=key, on=name) for name in ("n1", "n2"))
    assert one == other
    eventually(lambda: cluster.ask("GET", "/v1/head", token=one["token"])[0] == 200, "the token to work")
    ok(cluster, "token", "revoke", "twice")


@pytest.mark.parametrize("key", [{}, {"key": "abandoned"}])
def test_an_order_whose_sender_gave_up_does_not_come_back(cluster, key):
    with cluster.paused("gateway", "n1"):
        for path, body in ("/v1/stop", key), ("/v1/hold", {"target": "h297"} | key):
            assert cluster.http("POST", path, body, on="n1", timeout=0.3)[0] == 0
    for _ in range(5):
        controls = cluster.json("GET", "/v1/controls", on="n1")
        assert (controls["stop"], [h for h in controls["holds"] if h["target"] == "h297"]) == (None, [])


def test_a_stop_needs_no_gate(cluster):
    with cluster.paused("gate", *cluster.running):
        assert cluster.http("POST", "/v1/stop", {"reason": "no gate"})[0] == 200
    assert cluster.json("GET", "/v1/controls")["stop"]["reason"] == "no gate"
    ok(cluster, "resume")


@pytest.mark.parametrize(
    ("path", "body", "field"),
    [
        ("/v1/stop", {"reason": "x" * 1001}, "reason"),
        ("/v1/stop", {"key": "x" * 201}, "key"),
        ("/v1/resume", {"prefix": 10**30}, "prefix"),
        ("/v1/hold", {"target": "x" * 1025}, "target"),
        ("/v1/hold", {"target": "h1", "kind": "x" * 201}, "kind"),
        ("/v1/mode", {"kind": "x" * 201, "mode": "live"}, "kind"),
        ("/v1/settings", {"name": "pager", "value": "x" * 4097}, "value"),
        ("/v1/settings", {"name": "colour", "value": "x"}, "name"),
    ],
)
def test_every_field_of_an_order_is_bounded(cluster, path, body, field):
    status, answer = cluster.ask("POST", path, body)
    assert (status, field in json.loads(answer)["message"], len(answer) < 300) == (400, True, True)


def test_revoke_names_the_machines_that_may_not_know_yet(cluster):
    own, _ = (ok(cluster, "token", "create", name, "--role", "admin").strip() for name in ("own", "other"))
    with cluster.paused("gateway", "n5"):
        assert "Not confirmed by n5." in ok(cluster, "token", "revoke", "other")
    cluster.wait_ready()
    assert "Not confirmed" not in ok(cluster, "token", "revoke", "own", "--token", own)
