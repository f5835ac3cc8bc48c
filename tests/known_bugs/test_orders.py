"""Open bugs of operators' orders. Each test asserts what is promised."""

import pytest

from tests.cluster import running_cluster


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
