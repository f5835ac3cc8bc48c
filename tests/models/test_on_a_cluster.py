"""A cluster whose replicas ask a provider."""

import json
import os
import re
import shutil
from pathlib import Path

import pytest

from galewatch.replica.models.budget import TOKENS_MIN
from tests.cluster import running_cluster, samples, small_inventory
from tests.executor import planted
from tests.executor.receiver import running_receiver
from tests.models.provider import running_provider, vote
from tests.models.scene import KEY, setting_for
from tests.operations.stage import ok
from tests.programs import eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("models")
    shutil.copy(planted.__file__, folder / "sitecustomize.py")  # Troubles page sooner.
    with pytest.MonkeyPatch.context() as patch, running_receiver() as pager, running_provider() as provider:
        patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        options = ["--pager", pager.url, "--reasoner", provider.url.replace("//", f"//:{KEY}@")]
        options += [word for zone in range(5) for word in ("--reasoner-model", f"model-{zone}")]
        with running_cluster(folder, extra=options) as running:
            running.pager, running.provider = pager, provider
            yield running


def test_models_decide_and_their_key_is_nowhere_but_in_its_file(cluster):
    cluster.send(samples("hw_errors", 50, host="h1"))
    why = cluster.json("GET", f"/v1/decisions/{cluster.decided('drain_host', 'h1')['number']}/why")
    for one in why["votes"]:
        assert one["summary"].startswith("model-") and "Yes to drain_host" in one["summary"]
    assert len({one["summary"] for one in why["votes"]}) > 1
    assert {request["key"] for request in cluster.provider.requests} == {KEY}
    metrics = b"".join(cluster.ask("GET", "/metrics", on=name)[1] for name in cluster.names).decode()
    answered = sum(map(float, re.findall(r'model_calls_total{outcome="answered"} (\S+)', metrics)))
    tokens = sum(map(float, re.findall(r'model_tokens_total{type="input"} (\S+)', metrics)))
    assert tokens >= 100 * answered >= 200
    files = [path for path in Path(cluster.folder).parent.rglob("*") if path.is_file()]
    assert [path.parent.name for path in files if KEY.encode() in path.read_bytes()] == ["secrets"]
    assert [cluster.status(name)["warnings"] for name in cluster.names] == [[]] * 5


def test_models_that_blame_a_dependency_hold_a_rollback_back(cluster):
    def blame_it(body):
        suspects = json.loads(body["messages"][1]["content"])["suspects"]
        return vote(False, next(one["cause"] for one in suspects if one["is"] == "the dependency s30"))

    def errors(number, **more):
        hosts = (f"h{number + step}" for step in range(3))
        return [
            e for host in hosts for e in samples("error_rate", 0.5, service=f"s{number}", host=host, **more)
        ]

    cluster.provider.answer, service = blame_it, small_inventory()["services"][25] | {"depends_on": ["s30"]}
    cluster.json("PATCH", "/v1/inventory", {"services": [service]})
    cluster.send(samples("deploy", None, 1, service="s25", text="v2"))
    cluster.send(errors(30) + errors(25, text="s30 refused the connection") + errors(30))
    decision = cluster.decided("rollback_deploy", "s25", "no_action")
    assert decision["cause"] == {"kind": "dependency", "name": "s30"}
    shown = json.loads(cluster.provider.requests[-1]["messages"][1]["content"])
    assert "s30 refused the connection" in shown["recent_text"][0]
    assert 0.5 in shown["samples"][0]["values"]


def test_an_outage_pages_harms_nothing_else_and_ends_by_itself(cluster):
    cluster.provider.answer = lambda body: (500, {"error": {"message": KEY}})
    cluster.send(samples("hw_errors", 50, host="h11"))
    page = eventually(
        lambda: next((p for p in cluster.pager.taken if "reasoner_failing" in p["key"]), None), "a page"
    )
    assert "answers 500" in page["summary"] and KEY not in json.dumps(cluster.pager.taken)
    assert all(cluster.status(name)["ready"] for name in cluster.names)
    own = {"key": "k", "kind": "drain_host", "target": "h21", "prefix": cluster.status()["head"]}
    assert cluster.json("POST", "/v1/actions", own)["outcome"] == "act"
    assert not [one for one in cluster.decisions() if (one["subject"], one["outcome"]) == ("h11", "act")]
    cluster.provider.answer = lambda body: vote()
    cluster.decided("drain_host", "h11")
    eventually(
        lambda: not any(cluster.status(name)["troubles"] for name in cluster.names), "the trouble to go"
    )


def test_the_cluster_decides_while_the_models_of_two_zones_are_down(cluster):
    cluster.provider.answer = lambda body: (500, b"") if body["model"] in ("model-0", "model-1") else vote()
    services = [f"s{number}" for number in range(8, 12)]  # Their needs start in different zones.
    cluster.send(
        [event for name in services for event in samples("deploy", None, 1, service=name, text="v2")]
    )
    for number, name in enumerate(services, 8):
        hosts = f"h{number}", f"h{number + 1}"
        cluster.send([e for host in hosts for e in samples("error_rate", 0.5, service=name, host=host)])
    for name in services:
        cluster.decided("rollback_deploy", name)
    assert [one["outcome"] for one in cluster.decisions() if one["subject"] in services] == ["act"] * 4


def test_another_model_is_set_on_the_running_cluster(cluster):
    with running_provider() as other:
        other.answer = lambda body: vote(False)
        ok(
            cluster,
            "settings",
            "set",
            "reasoner",
            other.url.replace("//", "//:second-key@"),
            "--model",
            "next",
        )
        assert "second-key" not in json.dumps(cluster.json("GET", "/v1/settings"))
        cluster.wait_ready()
        cluster.send(samples("hw_errors", 50, host="h31"))
        cluster.decided("drain_host", "h31", "no_action")
        assert {(request["model"], request["key"]) for request in other.requests} == {("next", "second-key")}


def test_the_default_budget_follows_the_fleet_and_the_end_of_a_users_own_is_forecast(cluster):
    def drain(host):
        cluster.send(samples("hw_errors", 50, host=host))
        cluster.decided("drain_host", host)

    def forecasts():
        return [page for page in cluster.pager.taken if "reasoner_budget_low" in page["key"]]

    def spent():
        return [cluster.status(name)["replicas"]["model_tokens"].get("output", 0) for name in cluster.names]

    hosts = [{"id": f"new{number}", "rack": f"new{number}"} for number in range(30_000)]
    cluster.json("PATCH", "/v1/inventory", {"hosts": hosts})
    usage = {"prompt_tokens": 100, "completion_tokens": TOKENS_MIN}
    cluster.provider.answer = lambda body: (200, vote()[1] | {"usage": usage})
    ok(cluster, "settings", "set", "reasoner", setting_for(cluster.provider.url))
    cluster.wait_ready()
    for number in range(30):  # No machine could pay for a second answer out of a small fleet's budget.
        drain(f"new{number}")
        if max(spent()) >= 2 * TOKENS_MIN:
            break
    budget = max(spent()) + TOKENS_MIN
    ok(cluster, "settings", "set", "reasoner", setting_for(cluster.provider.url, tokens_per_hour=budget))
    told = f"of its {budget:,} tokens"
    eventually(lambda: told in json.dumps(cluster.json("GET", "/v1/doctor")), "doctor's forecast")
    eventually(forecasts, "a page")
