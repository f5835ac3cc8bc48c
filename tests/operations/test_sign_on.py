"""Single sign-on against an issuer on loopback: the route, the command and the console."""

import json
import time

import pytest

from tests.operations.browser import browser, console  # noqa: F401
from tests.operations.issuer import new_key, running_issuer
from tests.operations.stage import galewatch, ok
from tests.programs import eventually

# ruff: noqa: F811

PIA = "pia+oncall@example.com"
GROUPS = {
    "pay": {"role": "operate", "select": ["id=h285"]},
    "web": {"role": "approve", "select": ["id=h286"]},
}


@pytest.fixture
def issuer(cluster):
    with running_issuer() as issuer:
        setting = {"issuer": issuer.url, "client_id": "galewatch", "groups": GROUPS}
        ok(cluster, "settings", "set", "oidc", json.dumps(setting, indent=2))
        yield issuer
        ok(cluster, "settings", "unset", "oidc")


def log_in(cluster, id_token):
    status, answer = cluster.ask("POST", "/v1/login", {"id_token": id_token}, token="none")
    return json.loads(answer)["token"] if status == 200 else status


def test_only_a_valid_id_token_of_a_listed_group_logs_in(cluster, issuer):
    wrong = [
        *(issuer.sign(new_key()), issuer.sign(algorithm="none"), issuer.sign("s" * 32, "HS256"), "", "a.b.c"),
        *(issuer.sign(aud="wiki"), issuer.sign(iss=f"{issuer.url}/other"), issuer.sign(azp="wiki")),
        *(issuer.sign(exp=time.time() - 3600), issuer.sign(exp=None), issuer.sign(email="admin")),
        *(issuer.sign(email=None), issuer.sign(email_verified=False), issuer.sign(email_verified="false")),
    ]
    wrong += None, 5
    assert [log_in(cluster, id_token) for id_token in wrong] == [401] * len(wrong)
    assert [log_in(cluster, issuer.sign(groups=groups)) for groups in (["sales"], None, "payroll")] == [
        403
    ] * 3
    issuer.key, issuer.key_id = new_key(), "second"
    eventually(lambda: log_in(cluster, issuer.sign()) != 401, "the issuer's new key to be fetched")


def test_each_group_gives_its_role_only_for_its_targets_until_the_person_is_revoked(cluster, issuer):
    tokens = [log_in(cluster, issuer.sign(groups=["pay", "web"])), ok(cluster, "login").strip()]
    issuer.is_up = False

    def status(path, body=None):
        return cluster.ask("POST", path, body, token=tokens[0])[0]

    decision = json.loads(ok(cluster, "act", "drain_host", "h286", "--json"))
    status(f"/v1/actions/{decision['action']['id']}/cancel")
    logged = cluster.lines(f"/v1/log?from={decision['position']}&events=0")
    (cancel,) = (line for line in logged if line["type"] == "approve")
    assert (cancel["only_if_awaited"], cancel["operates_on"]) == (True, [["id=h285"]])
    assert status("/v1/hold", {"target": "h286"}) == 403
    assert ok(cluster, "token", "list").count("operate for id=h285") >= 2
    assert "login" in {order["order"] for order in cluster.lines("/v1/orders?by=pia%2Boncall@example.com")}

    ok(cluster, "token", "revoke", PIA)
    assert [cluster.ask("GET", "/v1/whoami", token=token)[0] for token in tokens] == [401, 401]


def test_the_console_signs_in_by_the_code_flow(issuer, console, cluster):
    console.browser.refresh()
    console.click("#sign-on", "single sign-on")
    console.shows("#me", f"{PIA} may operate")
    assert "code=" not in console.browser.current_url
    console.click("#sign-out", "Sign out")
    console.browser.get(f"{cluster.access['urls']['n2']}/?code=c&state=anothers")
    console.shows("#sign-in-error", "this tab did not begin that sign-in")


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"issuer": "http://sso.example"}, "Only loopback may use http"),
        (
            {"groups": {"sre": {"role": "admin", "select": ["team=pay"]}}},
            "only the roles approve and operate",
        ),
        ({"groups": {"pay": {"role": "operate", "select": []}}}, "length >= 1"),
        ({"client_secret": "hunter2"}, "unknown field"),
    ],
)
def test_an_unsafe_setting_is_refused(cluster, changes, cause):
    setting = {"issuer": "https://sso.example", "client_id": "galewatch", "groups": GROUPS} | changes
    assert cause in galewatch(cluster, "settings", "set", "oidc", json.dumps(setting)).err
