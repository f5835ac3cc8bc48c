"""Open bugs of operators' orders. Each test asserts what is promised."""

import pytest

from tests.cluster import running_cluster
from tests.gate.rig import Rig
from tests.gate.test_budgets import bare_hosts, budget, policy


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 138: between two stops alike, a late resume with no prefix looks like a fresh one",
)
def test_138_a_delayed_resume_never_lifts_a_stop_that_followed_its_retry(tmp_path):
    with running_cluster(tmp_path) as cluster:
        cluster.json("POST", "/v1/stop", {})
        held_by_a_proxy = "POST", "/v1/resume", {}
        cluster.json("POST", "/v1/resume", {"prefix": cluster.json("GET", "/v1/head")["position"]})
        cluster.json("POST", "/v1/stop", {})
        cluster.http(*held_by_a_proxy)
        assert cluster.json("GET", "/v1/controls")["stop"], "the second stop was lifted"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 425: a new need is in no queue")
def test_425_a_new_need_does_not_take_the_room_that_was_freed_for_an_older_one():
    rig = Rig(policy(budget("fleet", 0)), bare_hosts())
    rig.fail("h9")
    rig.wait(0.1)
    rig.configure(policy(budget("fleet", 1)))
    rig.fail("h3")
    for host in "h3", "h9":
        rig.vote("drain_host", host)
    assert [act.target for act in rig.live.values()] == ["h9"]
