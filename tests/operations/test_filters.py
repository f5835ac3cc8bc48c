"""Searching decisions and counting outcomes, by HTTP, the command line and the client."""

import asyncio
import json
from datetime import datetime, timedelta, timezone

import pytest

from galewatch.cli.connection import connect
from galewatch.client import client
from tests.operations.stage import faulty, galewatch, healthy, ok


@pytest.fixture(scope="module")
def failed(cluster, target):
    """The agent's drain of h135, which fails and so is judged at once. A person's two actions follow."""
    target.refuses.add("h135")
    cluster.send(faulty("h135"))
    decision = cluster.decided("drain_host", "h135")
    assert cluster.ended(decision) == "failed"
    cluster.send(healthy("h135"))
    for words in ("drain_host", "h136"), ("undrain_host", "h136", "--override-hold-down", "-m", "over"):
        assert cluster.ended(json.loads(ok(cluster, "act", *words, "--json"))) == "done"
    return decision


def listed(cluster, *words):
    lines = map(json.loads, ok(cluster, "decisions", "--json", *words).splitlines())
    return [(one["kind"], one["subject"], one["action_state"], one["action_outcome"]) for one in lines]


DRAIN, UNDRAIN = ("drain_host", "h136", "done", None), ("undrain_host", "h136", "done", None)


def test_all_filters_must_hold(cluster, failed):
    its = ("drain_host", "h135", "failed", "did_not_help")
    assert listed(cluster, "--target", "h135", "--outcome", "did_not_help") == [its]
    assert its in listed(cluster, "--outcome", "act") and its in listed(cluster, "--all")
    assert listed(cluster, "--target", "h136") == [DRAIN, UNDRAIN]
    assert listed(cluster, "--target", "h136", "--newest-first") == [UNDRAIN, DRAIN]
    assert listed(cluster, "--target", "h136", "-n", 1) == [UNDRAIN]
    assert listed(cluster, "--target", "h136", "-n", 1, "--after", 0) == [DRAIN]
    assert listed(cluster, "--target", "h136", "--kind", "drain_host") == [DRAIN]
    assert ", did_not_help" in ok(cluster, "decisions", "--target", "h135")
    assert "no such decision" in ok(cluster, "decisions", "--target", "h135", "--outcome", "helped")


def test_a_time_is_a_duration_ago_or_rfc_3339(cluster, failed):
    then = datetime.fromtimestamp(failed["time"], timezone(timedelta(hours=5.5))).isoformat()
    for time in then, "1h", "3600", "2016-12-31t23:59:60z":
        assert listed(cluster, "--target", "h136", "--since", time) == [DRAIN, UNDRAIN]
        assert listed(cluster, "--target", "h136", "--until", time) == []
    assert failed in cluster.lines(f"/v1/decisions?since={failed['time']}&until={failed['time']}")
    for wrong in "yesterday", "2027-01-08T03:00:00", "2027-02-30T03:00:00Z":
        assert galewatch(cluster, "decisions", "--since", wrong).code == 2


@pytest.mark.parametrize(
    ("query", "cause"),
    [
        ("host=h7", "no parameter 'host'"),
        ("kind=a&kind=b", "only once"),
        ("outcome=done", "did_not_help"),
        ("since=2w", "a duration like 2h"),
        ("until=nan", "until: 'nan'"),
        ("order=up", "oldest or newest"),
        ("order=newest&wait=1", "not both"),
        ("outcome=helped&wait=1", "cannot wait"),
    ],
)
def test_what_cannot_be_heeded_is_refused(cluster, query, cause):
    status, body = cluster.http("GET", f"/v1/decisions?{query}")
    assert status == 400 and cause in json.loads(body)["message"]


def test_the_client_pages_both_ways_and_follows_a_filter(cluster, failed, monkeypatch):
    monkeypatch.setattr(client, "PAGE_ROWS", 1)
    wanted, both = {"target": "h136"}, cluster.lines("/v1/decisions?target=h136")

    async def ask():
        async with connect(cluster.folder, None) as its:
            assert [one async for one in its.search(wanted)] == both
            assert [one async for one in its.search(wanted, newest_first=True)] == both[::-1]
            following = its.follow(0, wanted)
            assert [await anext(following), await anext(following)] == both

    asyncio.run(ask())


def test_counts_agree_with_the_decisions_that_they_count(cluster, failed):
    def drains():
        lines = cluster.lines("/v1/decisions?kind=drain_host&outcome=act&actions=1")
        ran = sum(one["action_state"] in ("done", "failed") for one in lines)
        return ran, sum(one["action_outcome"] == "did_not_help" for one in lines)

    # Other tests' drains may be judged at any moment.
    before, counts = drains(), json.loads(ok(cluster, "outcomes", "--json"))["kinds"]["drain_host"]
    series = 'galewatch_action_outcomes_total{kind="drain_host",outcome="did_not_help"} '
    metric, after = float(cluster.http("GET", "/metrics")[1].decode().split(series)[1].split()[0]), drains()
    assert 2 <= before[0] <= counts["ran"] <= after[0]
    assert 1 <= before[1] <= counts["did_not_help"] <= metric <= after[1]
    assert "rollback_deploy" in ok(cluster, "outcomes")
