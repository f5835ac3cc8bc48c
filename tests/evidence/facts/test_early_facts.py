"""A look-alike that comes before its host is never dropped in silence."""

import random

import pytest

from galewatch.evidence.facts import early
from galewatch.evidence.facts.facts import VARIANTS_MAX
from galewatch.evidence.premises import explaining_fact
from galewatch.policy.world import Need
from tests.evidence.facts.test_facts import under
from tests.evidence.rationing import limit
from tests.evidence.stage import Stage, fleet


@pytest.fixture
def stage(monkeypatch):
    limit(monkeypatch, "awaited", 5)
    return Stage()


def say(stage, value, test="memory", host="h4"):
    stage.send("burn_in", value, host=host, variant=under(test, address=host))


def crowd(stage, value, test="memory"):
    for number in range(20):
        say(stage, value, test, f"elsewhere-{number}")


def is_held(stage, host="h4"):
    return explaining_fact(Need("drain_host", host), stage.observations)[0] is not None


def test_facts_that_hold_nothing_push_out_no_look_alike_and_leave_no_doubt(stage):
    say(stage, 1)
    crowd(stage, 0)
    stage.edit(inventory=fleet(hosts=6))
    assert (stage.observations.fact(stage.series("burn_in", "h4")), is_held(stage, "h5")) == (1, False)


def test_a_hosts_other_series_do_not_push_out_its_look_alike(stage):
    say(stage, 1)
    for number in range(2 * early.EVENTS_MAX):
        say(stage, 0, f"disk {number}")
    stage.edit(inventory=fleet(hosts=5))
    assert stage.observations.fact_says(stage.series("burn_in", "h4"), 1)


def test_a_host_whose_look_alike_may_have_been_dropped_joins_in_doubt_until_that_test_is_heard_of(stage):
    say(stage, 1)
    crowd(stage, 1)
    stage.restart()
    stage.edit(inventory=fleet(hosts=5))
    say(stage, 0, "disk")
    stage.expire(after_s=121)
    assert (is_held(stage), is_held(stage, "h0")) == (True, False)
    assert stage.observations.outlived_facts(stage.time) == [stage.series("burn_in", "h4")]
    say(stage, 0)
    assert not is_held(stage)


def test_a_host_that_joins_over_15_minutes_later_is_in_no_doubt(stage):
    crowd(stage, 1)
    stage.expire(after_s=early.EARLY_S_MAX)
    stage.edit(inventory=fleet(hosts=5))
    assert not is_held(stage)


@pytest.mark.parametrize("seed", range(30))
def test_no_host_joins_free_while_a_test_runs_on_it(stage, seed):
    draw, said, unbroken = random.Random(seed), {}, Stage()
    hosts, tests = [f"h{number}" for number in range(4, 24)], range(draw.choice([1, 3, 20]))
    for _ in range(100):
        host, test = draw.choice(hosts), str(draw.choice(tests))
        said[host, test] = draw.randrange(2)
        for one in stage, unbroken:
            say(one, said[host, test], test, host)
        if draw.random() < 0.1:
            stage.restart()
    assert stage.saved() == unbroken.saved()
    assert len(stage.observations.save().dropped) <= early.FAMILIES_MAX + 1
    stage.edit(inventory=fleet(hosts=24))
    assert all(is_held(stage, host) for (host, _), value in said.items() if value)
    stage.retract([stage.series("burn_in", host) for host in hosts], 1, stage.head)
    assert not any(is_held(stage, host) for host in hosts)


@pytest.mark.parametrize("count", [early.EVENTS_MAX + 1, VARIANTS_MAX, VARIANTS_MAX + 1])
def test_a_host_that_joins_with_many_tests_running_is_held_as_a_listed_one_would_be(count):
    stage, tests = Stage(), [f"disk {number}" for number in range(count)]
    for test in tests:
        say(stage, 1, test)
    stage.restart()
    stage.edit(inventory=fleet(hosts=5))
    for test in tests[1:]:
        say(stage, 0, test)
    assert is_held(stage)
    say(stage, 0, tests[0])
    assert is_held(stage) == (count > VARIANTS_MAX)
