"""The narrower cases that fixes left open. Each varies the test of its fix."""

import random

import pytest

from galewatch.evidence.upgrade_debts import await_labels
from tests.evidence.stage import Stage
from tests.evidence.test_debts import SDA, labelled, scrape
from tests.evidence.test_fact_successors import is_held
from tests.evidence.test_facts import state, under
from tests.evidence.test_successors import BAD, GOOD
from tests.gate.pods import Web
from tests.gate.test_version_cohorts import once_settled


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@still_open("bug 365: servers are told from one sender only by samples that are whole seconds apart")
@pytest.mark.parametrize(("interval_s", "jitter_s"), [(6, 0.3), (6.3, 0)])
def test_365_servers_off_the_whole_second_make_no_run_of_two_scrapes(interval_s, jitter_s):
    draw, stage = random.Random(0), Stage()
    began, states = stage.time, []
    for number, value in enumerate([0, 0, 0, 50, 50, 0, 0]):
        for server in range(2):
            stage.time = began + interval_s * number + 0.4 * server + jitter_s * (number % 2)
            states.append(scrape(stage, {SDA: value + draw.random()}, gap_s=0))
    assert "firing" not in states


@still_open("bug 355: late samples that name only a host that the service has left are lost")
def test_355_a_version_whose_bad_samples_come_after_it_left_its_hosts_is_passed_over():
    def run_on(numbers, version):
        hosts = [f"h{number}" for number in numbers]
        web.patch(services=[{"id": "web", "group": "g", "tenant": "t", "version": version, "hosts": hosts}])

    web, before, elsewhere = Web(6), range(3), range(3, 6)
    run_on(before, "v1")
    web.scrape(before, times=10)
    web.deploy("v2")
    web.scrape(before, times=10)
    web.wait(14)
    web.deploy("v3")
    run_on(elsewhere, "v3")
    web.scrape(bad=before, times=6, age_s=15)
    assert once_settled(web, elsewhere) in [("v3", "v1"), None]


@still_open("bug 363: an exporter that was never heard beside a silent one has the log of a move")
def test_363_an_exporter_that_starts_after_another_has_died_does_not_pay_for_it():
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    stage.expire(after_s=1000)
    assert "clear" not in [scrape(stage, {GOOD: 0}) for _ in range(10)]


@still_open("bug 359: an exporter that was never heard beside a silent one has the log of a move")
def test_359_a_new_exporter_does_not_end_the_fact_of_one_that_is_away_for_minutes():
    stage, (busy, idle) = Stage(), (under("any", address=one) for one in "ab")
    state(stage, 1, busy)
    state(stage, 0, idle, after_s=200)
    assert is_held(stage)


@still_open("bug 372: the first labelled series to report takes the state of the row that they shared")
def test_372_a_healthy_disk_does_not_pay_for_a_silent_one_that_shared_its_row_under_0_6_0():
    stage = Stage()
    stage.hardware(50, 50, 50)  # These are sda's, whose labels 0.6.0 ignored.
    await_labels(stage.seen, stage.time)
    assert "clear" not in [labelled(stage, sdb=0) for _ in range(5)]
