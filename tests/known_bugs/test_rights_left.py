"""A login that outlasts its group, and what the console and the list of orders get wrong for a team."""

import json
import time

import pytest

from tests.cluster import running_cluster, small_inventory
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_disagreements import bug
from tests.operations.browser import browser, console  # noqa: F401
from tests.operations.issuer import running_issuer
from tests.programs import eventually

# ruff: noqa: F811


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("rights"), inventory=small_inventory(10)) as running:
        yield running


def once_members_keep_rights(cluster, path, body):
    def answer():
        status, text = cluster.ask("POST", path, body)
        return status == 200 and json.loads(text)["token"]

    return eventually(answer, "a token")


@with_control("signs_in_again", True, False, "5041: the issuer is asked only when a person signs in")
def test_5041_a_login_ends_once_the_issuer_no_longer_vouches_for_its_group(cluster, signs_in_again):
    with running_issuer() as issuer:
        setting = {"issuer": issuer.url, "client_id": "galewatch", "groups": {"pay": {"role": "operate"}}}
        cluster.json("POST", "/v1/settings", {"name": "oidc", "value": json.dumps(setting)})
        token = once_members_keep_rights(cluster, "/v1/login", {"id_token": issuer.sign(exp=time.time() + 2)})
        issuer.person["groups"] = []
        time.sleep(2)
        if signs_in_again:
            given(cluster.ask("POST", "/v1/login", {"id_token": issuer.sign()})[0] == 403)
        assert cluster.ask("GET", "/v1/whoami", token=token)[0] == 401


@with_control("host", "h1", "h2", "5044: the console does not compare a target with the token's scope")
def test_5044_the_console_offers_a_release_only_if_it_would_be_obeyed(cluster, console, host):
    order = {"name": f"ada-{host}", "roles": ["operate"], "select": ["id=h1"]}
    token = once_members_keep_rights(cluster, "/v1/tokens", order)
    cluster.json("POST", "/v1/hold", {"target": host}, **({"token": token} if host == "h1" else {}))
    console.sign_in(token)
    console.click("nav a", "Controls")
    console.shows(".row", host)
    is_offered = bool(console.all(f'button[aria-label^="Release the hold on"][aria-label*="{host}"]'))
    release = {"target": host, "prefix": cluster.status()["head"]}
    status, answer = cluster.ask("POST", "/v1/release", release, token=token)
    assert is_offered == (status == 200), answer


@bug("5044: a hold's row has its kind and its selector, but not its length")
def test_5044_the_list_of_orders_says_how_long_a_hold_lasts(cluster):
    for lifetime_s in 3600, 7200:
        cluster.json("POST", "/v1/hold", {"target": "h3", "expires_s": lifetime_s})
    rows = cluster.lines("/v1/orders?target=h3")
    given(len(rows) == 2)
    first, second = ({name: row[name] for name in row.keys() - {"position", "time"}} for row in rows)
    assert first != second
