"""The log allows an action, and a person is paged or kept waiting instead."""

from tests.discovery.test_partial_targets import Following, apps
from tests.discovery.test_successors_and_namesakes import ids, pods
from tests.evidence.histories import outcome
from tests.gate.deploys.test_spikes_in_verdicts import rollout
from tests.gate.deploys.test_version_cohorts import after_a_bad_v2
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_disagreements import bug


@with_control("samples", 3, 2, "453: two bad samples may be a warm-up")
def test_453_a_rollback_passes_over_a_bad_version_that_had_two_samples(samples):
    assert after_a_bad_v2(samples=samples)[0] == ("v3", "v1")


@bug("157: merged samples leave a version unknown, so a person is paged in place of the rollback")
def test_157_a_rollback_passes_over_a_version_whose_failure_has_blurred():
    given((found := outcome(818322)) in ("right", "paged"))
    assert found == "right"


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


@with_control("spikes", [], [0.12], "1140: samples after the next notice count only once two minutes old")
def test_1140_a_later_healthy_sample_ends_an_instances_doubt(spikes):
    assert rollout(0.12, spikes)[0] == ["act"]
