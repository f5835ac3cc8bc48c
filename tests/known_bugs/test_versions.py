"""What is still wrong in the verdicts on versions, and in what discovery tells them."""

import pytest

from tests.discovery.test_partial_targets import Following, apps
from tests.discovery.test_successors_and_namesakes import ids, pods
from tests.evidence.histories import outcome


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@known("368: a new follower takes listed successors for another job's")
def test_368_replaced_instances_give_way_to_successors_that_an_earlier_follower_listed(monkeypatch):
    following = Following(monkeypatch)
    following.read([*apps(), *pods(1)])
    following.read([*apps(), *pods(1), *pods(2, "down")])
    following.fail_over()
    for _ in range(24):
        now = following.read([*apps(), *pods(2, "down")])
    assert now.instances["shop/web"].keys() == ids(pods(2))


@known("375: without Kubernetes's word, the scrapes are taken for the fault")
def test_375_successors_that_never_answer_a_scrape_are_not_ready(monkeypatch):
    following = Following(monkeypatch)
    following.read([*apps(), *pods(1)])
    for _ in range(24):
        following.read([*apps(), *pods(2, "down")])
    assert following.ready("shop/web") == set()


@known("157: merged samples leave a version unknown, so a person is paged in place of the rollback")
@pytest.mark.parametrize("seed", [818322, 846750])
def test_157_a_rollback_passes_over_a_version_whose_failure_has_blurred(seed):
    assert outcome(seed) == "right"
