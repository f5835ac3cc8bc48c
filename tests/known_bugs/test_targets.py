"""What discovery from Prometheus's targets still gets wrong."""

import pytest

from tests.discovery.test_partial_targets import Following, apps
from tests.discovery.test_successors_and_namesakes import ids, pods, web, webs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 368: a new follower knows no old job")
def test_368_replaced_instances_give_way_across_a_change_of_follower(monkeypatch):
    following = Following(monkeypatch)
    following.read([*apps(), *pods(1)])
    following.fail_over()
    for _ in range(24):
        now = following.read([*apps(), *pods(2, "down")])
    assert now.instances["shop/web"].keys() == ids(pods(2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 371: a new follower knows no namespace")
def test_371_a_namesake_on_the_same_hosts_renames_nothing_across_a_change_of_follower(monkeypatch):
    following = Following(monkeypatch)
    first, second = (web(namespace, [0, 1], tenant="acme") for namespace in ("prod", "beta"))
    following.read([*apps(), *first])
    following.fail_over()
    assert webs(following.read([*apps(), *first, *second])).keys() == {"web", "beta/web"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 375: the last ready pods stay ready")
def test_375_pods_that_kubernetes_says_are_no_longer_ready_are_not(monkeypatch):
    following = Following(monkeypatch)
    following.read([*apps(), *pods(2, ready="true")])
    following.read([*apps(), *pods(2, "down", "false")])
    assert following.ready("shop/web") == set()
