"""Orders that come late: after a newer one, after a recovery, or after their own refusal."""

import asyncio
import json

import pytest

from galewatch.client import Client, Rejected
from galewatch.client.client import GENERATION_HEADER
from galewatch_lab.bench.ports import free_ports
from tests.cluster import eventually, running_cluster, small_inventory

OTHER_GENERATION = {GENERATION_HEADER: "7"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("late")) as cluster:
        yield cluster


def ask(cluster, path, body=None, *, key=None, method="POST", headers=None, **options):
    headers = (headers or {}) | ({"Idempotency-Key": key} if key else {})
    status, answer = cluster.ask(method, path, body, headers=headers, **options)
    return status, json.loads(answer)


def head(cluster):
    return cluster.json("GET", "/v1/head")["position"]


def test_a_delayed_resume_never_lifts_a_stop_that_followed_its_retry(cluster):
    cluster.json("POST", "/v1/stop", {})
    cluster.json("POST", "/v1/resume", {"prefix": head(cluster)})
    cluster.json("POST", "/v1/stop", {})
    status, answer = ask(cluster, "/v1/resume", {})
    assert (status, answer["prefix"]) == (409, cluster.json("GET", "/v1/controls")["stop"]["prefix"])
    cluster.json("POST", "/v1/resume", {"prefix": answer["prefix"]})
    assert cluster.json("GET", "/v1/controls")["stop"] is None


def test_a_prefix_past_the_head_is_stale_and_stays_so_when_the_log_gets_there(cluster):
    cluster.json("POST", "/v1/hold", {"target": "h1"})
    release = {"target": "h1", "prefix": head(cluster) + 200}
    assert (first := ask(cluster, "/v1/release", release, key="lost"))[0] == 409
    cluster.json("POST", "/v1/events", b'{"ts": 1, "signal": "other", "value": 0}\n' * 200)
    assert ask(cluster, "/v1/release", release, key="lost", on="n2") == first
    assert [hold["target"] for hold in cluster.json("GET", "/v1/controls")["holds"]] == ["h1"]


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/resume", {}),
        ("/v1/release", {"target": "h1"}),
        ("/v1/mode", {"kind": "drain_host", "mode": "live"}),
        ("/v1/actions", {"key": "k", "kind": "drain_host", "target": "h2", "prefix": 1}),
        ("/v1/settings", {"name": "pager", "value": None}),
        ("/v1/retractions", {"signal": "hw_errors", "host": "h2", "first": 1}),
        ("/v1/tokens", {"name": "late", "roles": ["operate"]}),
    ],
)
def test_an_order_of_another_generation_is_stale(cluster, path, body):
    status, answer = ask(cluster, path, body, headers=OTHER_GENERATION)
    assert (status, answer["error"], "generation 7" in answer["message"]) == (409, "stale", True)


def test_an_order_that_only_restrains_is_obeyed_from_any_generation(cluster):
    shadow = {"kind": "throttle_tenant", "mode": "shadow"}
    for path, body in ("/v1/hold", {"target": "h1"}), ("/v1/mode", shadow):
        assert ask(cluster, path, body, headers=OTHER_GENERATION)[0] == 200


def test_the_client_names_the_generation_of_the_head_that_it_read(cluster):
    class Recovered(Client):
        """It reads the head of a log that is then lost."""

        async def call(self, method, path, json=None, **options):
            answer = await super().call(method, path, json, **options)
            return answer | {"generation": 7} if path == "/v1/head" else answer

    async def order():
        async with Recovered(cluster.client) as client:
            for method, path, body in [
                ("POST", "/v1/resume", None),
                ("POST", "/v1/actions", {"key": "own", "kind": "drain_host", "target": "h2"}),
                ("POST", "/v1/tokens", {"name": "late", "roles": ["operate"]}),
                ("POST", "/v1/machines", {"machine": f"w9=127.0.0.1:{free_ports(20)}", "zone": 0}),
                ("POST", "/v1/machines/n5/successor", {"machine": "n5=127.0.0.1:1"}),
                ("DELETE", "/v1/machines/w9", None),
            ]:
                with pytest.raises(Rejected, match="generation 7"):
                    await client.call(method, path, body)
            with pytest.raises(Rejected, match="generation 7"):
                await client.act("drain_host", "h2")

    asyncio.run(order())


def test_every_copy_of_a_setting_gets_the_first_answer_whatever_becomes_of_its_file(cluster, tmp_path):
    source = tmp_path / "source.json"
    order = "/v1/settings", {"name": "inventory", "value": str(source)}
    assert (refused := ask(cluster, *order, key="early"))[0] == 400
    source.write_text(json.dumps(small_inventory()))
    assert ask(cluster, *order, key="early", on="n2") == refused
    assert (accepted := ask(cluster, *order, key="in time"))[0] == 200
    cluster.json("POST", "/v1/settings", {"name": "inventory", "value": None})
    source.unlink()
    assert ask(cluster, *order, key="in time", on="n2") == accepted
    assert cluster.json("GET", "/v1/settings")["inventory"]["value"] is None


def test_a_refused_settings_password_is_not_logged(cluster):
    first = head(cluster)
    assert ask(cluster, "/v1/settings", {"name": "pager", "value": "http://a:hunter2@b/#c"})[0] == 400
    logged = cluster.ask("GET", f"/v1/log?from={first}")[1]
    assert b'"refused"' in logged and b"hunter2" not in logged


def test_a_retraction_past_the_head_stays_refused_when_the_log_gets_there(cluster):
    order = "/v1/retractions", {"signal": "hw_errors", "host": "h2", "first": 1, "last": head(cluster) + 200}
    assert (first := ask(cluster, *order, key="far"))[0] == 400
    cluster.json("POST", "/v1/events", b'{"ts": 1, "signal": "other", "value": 0}\n' * 200)
    assert ask(cluster, *order, key="far", on="n2") == first


def test_a_cancel_of_an_unknown_action_stays_refused_when_an_action_gets_that_id(cluster):
    def act(host):
        own = {"key": host, "kind": "drain_host", "target": host, "prefix": head(cluster)}
        return cluster.json("POST", "/v1/actions", own)["action"]["id"]

    era, _, number = act("h20").rpartition("-")
    cancel = f"/v1/actions/{era}-{int(number) + 1}/cancel"
    assert (first := ask(cluster, cancel, key="guess"))[0] == 404
    assert act("h21") in cancel
    assert ask(cluster, cancel, key="guess", on="n2") == first


def test_changes_of_the_machines_stay_refused_when_the_cause_has_gone(cluster):
    def listed():
        return {one["machine"]["name"] for one in cluster.json("GET", "/v1/machines")}

    address = f"127.0.0.1:{free_ports(20)}"
    cluster.json("POST", "/v1/machines", {"machine": f"w1={address}", "zone": 0})
    orders = [
        ("/v1/machines", {"machine": f"w2={address}", "zone": 0}),
        ("/v1/machines/n5/successor", {"machine": f"n6={address}"}),
    ]
    first = [ask(cluster, *order, key="taken") for order in orders]
    assert [status for status, _ in first] == [400, 400]
    cluster.json("DELETE", "/v1/machines/w1")
    assert [ask(cluster, *order, key="taken", on="n2") for order in orders] == first
    assert listed() == set(cluster.names)


def test_an_acceptance_that_was_refused_stays_refused_by_the_log(cluster):
    assert (first := ask(cluster, "/v1/inventory/accept", {}, key="early"))[0] == 400
    source = cluster.folder / "source.json"
    source.write_text(json.dumps(small_inventory()))
    cluster.json("POST", "/v1/settings", {"name": "inventory", "value": str(source)})
    eventually(lambda: cluster.json("GET", "/v1/controls")["follower"], "a follower")
    assert ask(cluster, "/v1/inventory/accept", {}, key="early", on="n2") == first
    assert ask(cluster, "/v1/inventory/accept", {}, key="later", on="n2") != first
