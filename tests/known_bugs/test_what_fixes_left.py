"""The narrower cases that fixes left open. Each varies the test of its fix."""

import pytest

from galewatch.evidence.upgrade_debts import await_labels
from galewatch.evidence.variants import ENDED, scoped
from galewatch.policy.world import Need
from tests.evidence.stage import Stage
from tests.evidence.test_debts import SDA, scrape
from tests.evidence.test_fact_successors import is_held
from tests.evidence.test_facts import state, under
from tests.evidence.test_successors import BAD, GOOD


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@still_open("bug 365: a new series has no earlier turn by which to tell two servers from one sender")
def test_365_servers_off_the_whole_second_make_no_run_of_their_first_two_scrapes():
    stage, readings = Stage(), [(50.1, 1), (50.7, 0.4), (50.3, 5.9), (50.9, 0.4)]
    assert "firing" not in [scrape(stage, {SDA: value}, gap_s=gap_s) for value, gap_s in readings]


@still_open("bug 363: an exporter that begins as another stops, or after its marker, has the log of a move")
@pytest.mark.parametrize(("marker", "after_s"), [({}, 115), ({BAD | ENDED: None}, 1000)])
def test_363_an_exporter_that_starts_after_another_has_died_does_not_pay_for_it(marker, after_s):
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    scrape(stage, marker, times=len(marker))
    stage.expire(after_s=after_s)
    assert "clear" not in [scrape(stage, {GOOD: 0}) for _ in range(10)]


@still_open("bug 359: an exporter that takes up another's value just as that stops has the log of a move")
def test_359_a_new_exporters_own_test_does_not_end_that_of_one_that_is_away_for_minutes():
    stage, (away, other) = Stage(), (under("any", address=one) for one in "ab")
    state(stage, 1, away)
    state(stage, 1, away)
    state(stage, 1, other, after_s=15)
    state(stage, 0, other, after_s=200)
    assert is_held(stage)


@still_open("bug 372: 0.6.0 stored no OTLP scopes, so the first that reads bad takes their shared row")
def test_372_a_scope_that_recovers_does_not_pay_for_a_silent_one_that_shared_its_row_under_0_6_0():
    stage, other = Stage(), scoped(SDA, b"other")
    scrape(stage, {SDA: 50}, times=3)  # These are of another scope, which 0.6.0 ignored.
    await_labels(stage.seen, stage.time, [Need("undrain_host", "h0")])
    scrape(stage, {other: 50})
    assert "clear" not in [scrape(stage, {other: 0}) for _ in range(5)]


@still_open("bug 494: samples older than the silence limit are dropped, so a successor seems to begin late")
def test_494_an_exporter_that_restarts_during_a_backlog_is_followed():
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    stage.expire(after_s=300)
    for ago_s in range(290, 0, -10):
        scrape(stage, {GOOD: 0}, gap_s=0, ago_s=ago_s)
    assert scrape(stage, {GOOD: 0}, times=5, gap_s=10) == "clear"
