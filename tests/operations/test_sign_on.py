"""Single sign-on against an issuer on loopback: the route, the command and the console."""

import json
import time
import uuid

import pytest

from tests.operations.browser import browser, console  # noqa: F401
from tests.operations.issuer import new_key, running_issuer
from tests.operations.stage import galewatch, ok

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


def log_in(cluster, id_token, **options):
    status, answer = cluster.ask("POST", "/v1/login", {"id_token": id_token}, token="none", **options)
    return json.loads(answer)["token"] if status == 200 else status


def standing(cluster, *tokens):
    return [cluster.ask("GET", "/v1/whoami", token=token)[0] == 200 for token in tokens]


def test_only_a_valid_id_token_of_a_listed_group_logs_in(cluster, issuer):
    wrong = [
        *(issuer.sign(new_key()), issuer.sign(algorithm="none"), issuer.sign("s" * 32, "HS256"), "", "a.b.c"),
        *(issuer.sign(aud="wiki"), issuer.sign(iss=f"{issuer.url}/other"), issuer.sign(azp="wiki")),
        *(issuer.sign(exp=time.time() - 3600), issuer.sign(exp=None), issuer.sign(email="admin")),
        *(issuer.sign(email=None), issuer.sign(email_verified=False), issuer.sign(email_verified="false")),
    ]
    wrong += None, 5, issuer.sign(iat=None), issuer.sign(iat=[]), issuer.sign(iat=time.time() + 3600)
    assert [log_in(cluster, id_token) for id_token in wrong] == [401] * len(wrong)
    assert [log_in(cluster, issuer.sign(groups=groups)) for groups in (["sales"], None, "payroll")] == [
        403
    ] * 3


@pytest.mark.parametrize("key_id", ["first", "second"])
def test_a_withdrawn_key_signs_nobody_in_and_a_new_one_does_at_once(cluster, issuer, key_id):
    assert standing(cluster, log_in(cluster, withdrawn := issuer.sign())) == [True]
    issuer.key, issuer.key_id = new_key(), key_id
    assert log_in(cluster, withdrawn) == 401
    assert isinstance(log_in(cluster, issuer.sign()), str)


def test_an_issuer_may_list_one_key_for_several_algorithms(cluster, issuer):
    issuer.algorithms = ["PS256", "RSA-OAEP", "RS384", "RS256"]
    assert isinstance(log_in(cluster, issuer.sign()), str)


def test_copies_of_a_request_make_one_login(cluster, issuer):
    id_token, key = issuer.sign(email="ida@example.com"), {"Idempotency-Key": uuid.uuid4().hex}
    (token,) = {log_in(cluster, id_token, headers=key, on=name) for name in ("n1", "n2", "n1")}
    assert standing(cluster, token) == [True]
    assert [one["name"] for one in cluster.json("GET", "/v1/tokens")].count("ida@example.com") == 1


def test_a_revocation_ends_every_spelling_and_every_id_token_from_before_it(cluster, issuer):
    id_tokens = [
        issuer.sign(email=name) for name in ("Uma@example.com", "UMA@example.com", "eve@example.com")
    ]
    tokens = [log_in(cluster, id_token) for id_token in id_tokens]
    unused = issuer.sign(email="uma@Example.com", iat=time.time() + 20)
    for name in "n1", "n2":
        order = {"name": "uma@example.com", "key": "leaves"}
        assert cluster.ask("POST", "/v1/tokens/revoke", order, on=name)[0] == 200
    assert standing(cluster, *tokens) == [False, False, True]
    assert [log_in(cluster, id_token) == 401 for id_token in (*id_tokens, unused)] == [
        True,
        True,
        False,
        True,
    ]


def test_a_newer_id_token_ends_the_rights_of_a_group_that_the_person_has_left(cluster, issuer):
    def signed(*groups):
        return issuer.sign(email="leo@example.com", groups=groups)

    of_web, of_both = log_in(cluster, signed("web")), log_in(cluster, earlier := signed("pay", "web"))
    assert standing(cluster, of_both, of_web, log_in(cluster, signed("web"))) == [False, True, True]
    assert [log_in(cluster, earlier), log_in(cluster, signed("sales"))] == [401, 403]
    assert standing(cluster, of_web) == [False]


def test_a_change_of_the_setting_ends_the_logins_whose_rights_it_takes_away(cluster, issuer):
    def change(groups, client_id="galewatch", **options):
        value = json.dumps({"issuer": issuer.url, "client_id": client_id, "groups": groups})
        cluster.json("POST", "/v1/settings", {"name": "oidc", "value": value}, **options)

    change(more := GROUPS | {"sre": {"role": "admin"}})
    tokens = [log_in(cluster, issuer.sign(email=f"{name}@example.com", groups=name)) for name in more]
    change(more | {"sales": {"role": "read"}}, token=tokens[2])
    assert standing(cluster, *tokens) == [True, True, True]
    change({"pay": {"role": "operate", "select": ["id=h1"]}, "web": GROUPS["web"]}, token=tokens[2])
    assert standing(cluster, *tokens) == [False, True, False]
    change(more)
    assert standing(cluster, *tokens) == [False, True, False]
    change(more, "wiki")
    assert standing(cluster, *tokens) == [False, False, False]


def test_each_group_gives_its_role_only_for_its_targets_until_the_person_is_revoked(cluster, issuer):
    issuer.person["email"] = "ola+oncall@example.com"
    tokens = [ok(cluster, "login").strip(), log_in(cluster, issuer.sign(groups=["pay", "web"]))]
    issuer.is_up = False

    def status(path, body=None):
        return cluster.ask("POST", path, body, token=tokens[1])[0]

    decision = json.loads(ok(cluster, "act", "drain_host", "h286", "--json"))
    status(f"/v1/actions/{decision['action']['id']}/cancel")
    logged = cluster.lines(f"/v1/log?from={decision['position']}&events=0")
    (cancel,) = (line for line in logged if line["type"] == "approve")
    assert (cancel["only_if_awaited"], cancel["operates_on"]) == (True, [["id=h285"]])
    assert status("/v1/hold", {"target": "h286"}) == 403
    assert ok(cluster, "token", "list").count("operate for id=h285") >= 2
    assert "login" in {order["order"] for order in cluster.lines("/v1/orders?by=ola%2Boncall@example.com")}

    ok(cluster, "token", "revoke", issuer.person["email"])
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


def test_the_setting_has_room_for_hundreds_of_teams(cluster, issuer):
    groups = {
        str(uuid.UUID(int=n)): {"role": "operate", "select": [f"team=payments-{n}"]} for n in range(400)
    }
    setting = {"issuer": issuer.url, "client_id": "galewatch", "groups": groups}
    ok(cluster, "settings", "set", "oidc", json.dumps(setting))
    assert standing(cluster, log_in(cluster, issuer.sign(groups=[*groups][-1:]))) == [True]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        (
            "oidc",
            '{"issuer": "https://a", "client_id": "g", "groups": {"a": {"role":"read","role":"admin"}}}',
        ),
        ("reasoner", '{"median_s": 1, "median_s": 2}'),
        ("site.east", '{"match": ["cluster=first"], "match": ["env=second"]}'),
    ],
)
def test_a_repeated_key_is_refused(cluster, name, value):
    assert "twice" in galewatch(cluster, "settings", "set", name, value).err
