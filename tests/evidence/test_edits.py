"""What an edit of the policy or the inventory leaves known."""

import pytest

from galewatch.evidence import early
from tests.evidence.stage import Stage, edited, fleet


def test_a_renamed_condition_keeps_its_state_and_its_run():
    stage = Stage()
    stage.hardware(50, 50, 50, 5, 5, 5, 5, 0)
    before = stage.reading()
    stage.edit(edited(("host_faulty", "host_sick")))
    assert stage.reading(condition="host_sick") == before
    assert (before.state, before.run) == ("firing", 1)


@pytest.mark.parametrize(
    ("values", "threshold", "state"),
    [
        ([50] * 9, 20, "firing"),
        ([50] * 9, 60, "unknown"),
        ([50] * 3 + [5] * 4, 20, "unknown"),
        ([50] * 3 + [0] * 3, 20, "clear"),
        ([5] * 9, 4, "firing"),
        ([0] * 9, 4, "clear"),
        ([], 4, "clear"),
    ],
)
def test_a_new_threshold_is_settled_from_the_buffer_or_else_by_the_next_run(values, threshold, state):
    stage = Stage()
    stage.hardware(*values)
    stage.edit(edited(("above: 10", f"above: {threshold}")))
    assert stage.state() == state
    assert (stage.series() in stage.seen.notable()) == (state != "clear")
    stage.hardware(70, 70, 70)
    assert stage.state() == "firing"


def test_a_removed_condition_leaves_nothing_behind():
    stage = Stage()
    stage.send("latency_ms", *[900] * 9, service="cart", host="h0")
    stage.edit(edited(("  service_slow:", "  # service_slow:")))
    assert (stage.seen.tracks.by_series, stage.seen.tracks.firing) == ({}, set())


def test_what_was_failing_before_a_deploy_outlasts_a_new_name_and_threshold():
    stage = Stage()
    stage.errors(0.5, 0.5, 0.5)
    stage.deploy("v2")
    stage.edit(edited(("service_errors", "errors"), ("above: 0.05", "above: 0.9")))
    assert stage.release().failing_before == ("errors",)


@pytest.mark.parametrize(
    ("values", "state"), [([0.5] * 3, "firing"), ([0] * 3, "clear"), ([0.5, 0.03, 0.5], "clear")]
)
def test_an_instance_that_leaves_while_firing_fails_in_its_successors_place_for_three_samples(values, state):
    stage = Stage()
    stage.errors(0, 0, 0, hosts=["h1", "h2"])
    stage.errors(0.5, 0.5, 0.5, hosts=["h0"])
    before = stage.reading("h0", "service_errors")
    stage.edit(inventory=fleet(on=["h1", "h2", "h3"]))
    stage.restart()
    assert stage.reading("h3", "service_errors") == before
    assert stage.seen.silent_hosts(stage.time + 200) == {"h1", "h2"}
    stage.errors(*values[:2], hosts=["h3"])
    assert stage.state("h3", "service_errors") == "firing"
    stage.errors(values[2], hosts=["h3"])
    after = stage.reading("h3", "service_errors")
    assert (after.state, after.since) == (state, before.since if state == "firing" else stage.head)
    stage.errors(*[0.03] * 9, hosts=["h3"])
    assert stage.state("h3", "service_errors") == state


def test_a_failure_is_passed_on_again_and_never_to_an_established_instance():
    stage = Stage(inventory=fleet(hosts=5))
    stage.errors(0, 0, 0, hosts=["h1", "h2"])
    stage.errors(0.5, 0.5, 0.5, hosts=["h0"])
    for hosts, firing in (["h3"], ["h3"]), (["h4"], ["h4"]), ([], []):
        stage.edit(inventory=fleet(hosts=5, on=["h1", "h2", *hosts]))
        assert stage.seen.tracks.firing == {stage.series("error_rate", host) for host in firing}


def test_a_subject_that_is_removed_and_added_again_is_new():
    stage = Stage()
    stage.hardware(50, 50, 50, host="h3")
    stage.send("burn_in", 1, host="h3")
    stage.deploy("v2")
    stage.edit(inventory=fleet(hosts=3, services=()))
    stage.hardware(50, 50, 50, host="h3")
    stage.edit(inventory=fleet(version="v7"))
    assert (stage.state("h3"), stage.seen.fact(stage.series("burn_in", "h3"))) == ("clear", None)
    assert [notice.version for notice in stage.seen.notices("cart")] == ["v7"]


@pytest.mark.parametrize("was_known", [False, True])
@pytest.mark.parametrize(("wait_s", "fact", "version"), [(890, 1, "v2"), (901, None, "v1")])
def test_a_fact_or_a_deploy_counts_if_its_subject_joins_within_15_minutes(wait_s, fact, version, was_known):
    larger = fleet(hosts=5, services=("cart", "shop"))
    stage = Stage(inventory=larger if was_known else None)
    stage.edit(inventory=fleet())
    stage.send("burn_in", 0, 1, host="h4")
    stage.deploy("v2", "shop")
    stage.edit()
    stage.restart()
    stage.time += wait_s
    stage.edit(inventory=larger)
    assert (stage.seen.fact(stage.series("burn_in", "h4")), stage.release(service="shop").version) == (
        fact,
        version,
    )


def test_subjects_that_never_join_take_bounded_room(monkeypatch):
    monkeypatch.setattr(early, "SUBJECTS_MAX", 5)
    stage = Stage()
    for number in range(20):
        stage.send("burn_in", *range(9), host=f"nowhere-{number}")
    stage.send("burn_in", 1, host="x" * 2000)
    assert [len(one.events) for one in stage.seen.save().awaited] == [early.EACH_MAX] * 5
    assert len(stage.saved()) < 2000
