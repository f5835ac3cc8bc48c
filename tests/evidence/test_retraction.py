"""Facts, and what a retraction leaves of them, of conditions and of a failure before a deploy."""

import random
from itertools import permutations

import pytest

from galewatch.evidence.facts.facts import STATEMENTS_MAX
from tests.evidence.stage import Stage


def test_facts_take_their_order_from_their_ts():
    stage = Stage()
    (stated,) = stage.send("burn_in", 1, host="h0")
    stage.send("burn_in", 0, host="h0", ago_s=86400)
    stage.send("burn_in", None, 1, host="h0")
    series = stage.series("burn_in")
    assert (stage.observations.fact(series), stage.observations.changed_at(series)) == (1, stated)


def test_a_fact_from_a_wrong_clock_is_not_the_latest_for_ever():
    stage = Stage()
    stage.send("burn_in", 1, host="h0", ago_s=-86400)
    stage.send("burn_in", 0, host="h0")
    assert stage.observations.fact(stage.series("burn_in")) == 0


def test_a_fact_comes_back_however_often_the_false_one_was_repeated():
    stage = Stage()
    _, first, *_ = stage.send("burn_in", 0, *[1] * 50, host="h0")
    stage.retract([stage.series("burn_in")], first, stage.head)
    assert stage.observations.fact(stage.series("burn_in")) == 0


@pytest.mark.parametrize("seed", range(40))
def test_a_fact_is_what_the_log_says_without_the_retracted_events_or_else_in_doubt(seed):
    stage, draw, standing, stated = Stage(), random.Random(seed), {}, 0
    series = stage.series("burn_in")
    for _ in range(60):
        if standing and draw.random() < 0.15:
            first = draw.randint(max(1, stage.head - 14), stage.head)
            last = draw.choice([stage.head, draw.randint(first, stage.head)])
            stage.retract([series], first, last)
            standing = {at: value for at, value in standing.items() if not first <= at <= last}
        else:
            value, stated = int(draw.random() < 0.75), stated + 1
            standing[stage.send("burn_in", value, host="h0")[0]] = value
        assert len(stage.observations.facts[series][0].statements) <= STATEMENTS_MAX
        if stage.observations.fact_in_doubt(series):
            assert stated > STATEMENTS_MAX
        else:
            assert stage.observations.fact(series) == next(reversed(standing.values()), None)


@pytest.mark.parametrize(
    ("values", "retracted", "expected"),
    [
        ([50, 50, 50], (0, 2), "unknown"),
        ([50, 50, 50], (0, 0), "unknown"),
        ([50, 50, 50, 50], (0, 0), "firing"),
        ([50, 50, 50, 50, 50], (3, 4), "firing"),
        ([50] * 12, (0, 8), "firing"),
        ([50] * 12, (0, 9), "unknown"),
        ([50] * 12, (3, 11), "firing"),
        ([50, 50, 50, 5, 5, 5, 5, 5], (1, 1), "unknown"),
        ([50] * 6 + [5] * 9, (0, 1), "firing"),
        ([0, 50, 50, 50], (0, 0), "firing"),
        ([0, 0, 0], (0, 2), "unknown"),
        ([0] * 6 + [50] * 3, (6, 8), "clear"),
        ([50, 50, 50, 0, 0, 0], (3, 5), "firing"),
        ([50, 50, 50, 0, 0, 0], (0, 2), "clear"),
        ([50, 50, 50] + [0] * 9, (3, 11), "unknown"),
        ([50, 50, 50] + [0] * 9, (3, 5), "clear"),
    ],
)
def test_a_condition_stands_only_on_a_whole_run(values, retracted, expected):
    stage = Stage()
    positions = stage.hardware(*values)
    stage.hardware(50, 50, 50, host="h1")
    stage.retract([stage.series()], positions[retracted[0]], positions[retracted[1]])
    assert (stage.state(), stage.state("h1")) == (expected, "firing")


def test_retracted_samples_leave_a_run_that_is_under_way():
    stage = Stage()
    first, _ = stage.hardware(50, 50)
    stage.retract([stage.series()], first, first)
    stage.hardware(50)
    assert stage.state() == "clear"
    stage.hardware(50)
    assert stage.state() == "firing"


def test_a_failure_before_a_deploy_falls_with_the_majority_that_it_rests_on():
    stage = Stage()
    stage.errors(*[0.5] * 9, hosts=["h0", "h1", "h2"])
    last = stage.deploy("v2") - 1
    instances = [stage.series("error_rate", host) for host in ("h0", "h1", "h2")]
    stage.retract(instances, 1, 9)
    stage.retract(instances[:1], 1, last)
    assert stage.release().failing_before == ("service_errors",)
    stage.retract(instances[1:2], 1, last)
    assert (stage.release().failing_before, stage.observations.changed_at(stage.series("deploy"))) == (
        (),
        stage.head,
    )


@pytest.mark.parametrize("ranges", list(permutations([(3, 5), (6, 14)])))
@pytest.mark.parametrize(("was", "value", "state"), [(0, 50, "firing"), (50, 0, "clear")])
def test_no_state_outlasts_two_retractions_that_take_all_its_samples(ranges, was, value, state):
    stage = Stage()
    positions = stage.hardware(*[was] * 3, *[value] * 12)
    for first, last in ranges:
        assert stage.state() == state
        stage.retract([stage.series()], positions[first], positions[last])
    assert stage.state() == "unknown"
    stage.hardware(*[value] * 3)
    assert stage.state() == state


@pytest.mark.parametrize(
    ("last_host", "left", "last_good"),
    [(0, 0, "v2"), (0.5, 0, None), (0, 2, None)],
    ids=["well", "failing", "few"],
)
def test_retracted_samples_are_no_healthy_ones_in_a_verdict(last_host, left, last_good):
    stage = Stage()
    stage.deploy("v2")
    stage.errors(*[last_host] * 9, hosts=["h2"])
    stage.errors(*[0.5] * left)
    first = stage.head + 1
    stage.errors(*[0.5] * 9)
    last = stage.head
    stage.errors(last_host, hosts=["h2"])
    stage.deploy("v3")
    stage.errors(*[0.5] * 9, hosts=["h0", "h1", "h2"])
    stage.expire()
    stage.retract([stage.series("error_rate", host) for host in ("h0", "h1")], first, last)
    assert stage.release().last_good == last_good
