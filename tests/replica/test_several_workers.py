"""Five real machines with two workers each, whose replicas ask a provider."""

import json
import os
import re
import signal
import threading

import psutil
import pytest

from galewatch.cluster.config import PROCESSES
from tests.cluster import running_cluster, samples, small_inventory
from tests.models.provider import running_provider, vote
from tests.operations.stage import ok
from tests.programs import eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(PROCESSES, "workers=2")
        with running_cluster(tmp_path_factory.mktemp("workers")) as running:
            eventually(lambda: all(is_at_work(running, name) for name in running.names), "every worker")
            yield running


def is_at_work(cluster, name):
    status = cluster.status(name)
    return status["ready"] and [bool(one["groups"]) for one in status["replicas"]["workers"]] == [
        False,
        True,
        True,
    ]


def worker_pid(cluster, name, number):
    children = psutil.Process(cluster.pid(name)).children()
    (pid,) = (one.pid for one in children if "replicas" in one.cmdline() and one.cmdline()[-1] == str(number))
    return pid


def joins(cluster):
    return sum(entry.get("type") == "join" for entry in cluster.lines("/v1/log?from=1&limit=100000"))


def test_a_service_that_changes_its_group_takes_its_past_along_and_ends_no_session(cluster):
    services, before = small_inventory()["services"], joins(cluster)
    cluster.send(samples("deploy", None, 1, service="s5", text="v2"))
    for group in sorted({one["group"] for one in services}):
        cluster.json("PATCH", "/v1/inventory", {"services": [services[5] | {"group": group}]})
    for host in services[5]["hosts"]:
        cluster.send(samples("error_rate", 0.5, service="s5", host=host))
    cluster.decided("rollback_deploy", "s5")
    assert joins(cluster) == before > 0


def test_status_and_metrics_name_a_worker_that_hangs(cluster):
    os.kill(pid := worker_pid(cluster, "n2", 2), signal.SIGSTOP)
    try:
        eventually(lambda: cluster.status("n2")["waiting_for"] == "its worker n2#2 to answer", "its name")
        wanted = [("n2", "1.0"), ("n2#1", "1.0"), ("n2#2", "0.0")]
        shown = re.compile(r'galewatch_worker_up{worker="(.*)"} (.*)').findall
        eventually(lambda: shown(cluster.ask("GET", "/metrics", on="n2")[1].decode()) == wanted, "the metric")
    finally:
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: is_at_work(cluster, "n2"), "its successor")


def test_a_machine_s_workers_share_its_bound_on_calls(cluster):
    """The provider holds each call until every machine has had several to make."""
    release, hosts = threading.Event(), [f"h{number}" for number in range(20, 60, 4)]

    def calls():
        return [cluster.status(name)["reasoner_calls"] for name in cluster.names]

    with running_provider() as provider:
        provider.answer = lambda body: release.wait() and vote()
        models, before = [{"url": provider.url, "name": "m", "calls_at_once": 1}], joins(cluster)
        ok(cluster, "settings", "set", "reasoner", json.dumps({"calls": "eager", "models": models}))
        eventually(lambda: joins(cluster) >= before + 15, "new sessions")
        eventually(lambda: all(is_at_work(cluster, name) for name in cluster.names), "every worker")
        earlier = calls()
        try:
            cluster.send([event for host in hosts for event in samples("hw_errors", 50, host=host)])
            eventually(
                lambda: all(b - a >= len(hosts) for a, b in zip(earlier, calls(), strict=True)), "calls"
            )
            eventually(lambda: provider.at_once >= 5, "a call from each machine")
        finally:
            release.set()
        # Racks' budgets block some, and any may come first.
        eventually(
            lambda: any(d["outcome"] == "act" for d in cluster.decisions() if d["subject"] in hosts),
            "a drain",
        )
        assert provider.most_at_once == 5


SMALL_LIMITS = """
import sys
if "replicas" in sys.orig_argv:
    from galewatch.cluster import sizing
    from galewatch.replica.server import worker_pool, worker
    sizing.UNDIVIDED_SERIES_MAX, sizing.SERIES_PER_WORKER, sizing.usable_cores = 8000, 1, lambda _: 4
    worker_pool.OUTAGE_S = worker.OUTAGE_S = worker.RESIZE_TURN_S = 1
"""


def test_a_machine_adds_workers_as_the_fleet_grows_and_names_one_that_stays_silent(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SMALL_LIMITS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.delenv(PROCESSES, raising=False)
    with running_cluster(tmp_path) as cluster:
        assert len(cluster.status("n1")["replicas"]["workers"]) == 1
        cluster.send(samples("deploy", None, 1, service="s5", text="v2"))
        more = [{"id": f"more-{number}", "rack": "more"} for number in range(5000)]
        cluster.json("PATCH", "/v1/inventory", {"hosts": more})
        eventually(lambda: all(is_at_work(cluster, name) for name in cluster.names), "two workers on each")
        for host in small_inventory()["services"][5]["hosts"]:
            cluster.send(samples("error_rate", 0.5, service="s5", host=host))
        cluster.decided("rollback_deploy", "s5")
        os.kill(worker_pid(cluster, "n3", 1), signal.SIGSTOP)
        wanted = {"key": "worker_silent", "summary": "Its worker n3#1 does not answer."}
        eventually(lambda: wanted in cluster.status("n3")["troubles"], "the trouble")
