"""What discovery from Prometheus's targets still gets wrong."""

import pytest

from tests.discovery.test_partial_targets import Following, apps
from tests.discovery.test_successors_and_namesakes import web, webs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 371: a new follower knows no namespace")
def test_371_a_namesake_on_the_same_hosts_renames_nothing_across_a_change_of_follower(monkeypatch):
    following = Following(monkeypatch)
    first, second = (web(namespace, [0, 1], tenant="acme") for namespace in ("prod", "beta"))
    following.read([*apps(), *first])
    following.fail_over()
    assert webs(following.read([*apps(), *first, *second])).keys() == {"web", "beta/web"}
