"""Prometheus's list of targets does not say whether a job that it lacks is late or gone."""

from tests.discovery.test_partial_targets import Following, apps
from tests.discovery.test_successors_and_namesakes import ids, pods
from tests.known_bugs.staging import given, with_control


@with_control("job", "pods", "green", "368: dead successors in another job leave the old instances listed")
def test_368_replaced_instances_give_way_to_dead_successors_within_a_minute(monkeypatch, job):
    following, successors = Following(monkeypatch), pods(2, "down")
    for one in successors:
        one["labels"]["job"] = job
    following.read([*apps(), *pods(1)])
    for _ in range(12):
        listed = following.read([*apps(), *successors], after_s=5).instances["shop/web"].keys()
    given(listed >= ids(successors))
    assert not listed & ids(pods(1))
