"""The narrower cases that fixes left open. Each varies the test of its fix."""

import pytest

from tests.evidence.stage import Stage
from tests.evidence.test_debts import scrape
from tests.evidence.test_successors import BAD, GOOD


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@still_open("bug 494: samples older than the silence limit are dropped, so a successor seems to begin late")
def test_494_an_exporter_that_restarts_during_a_backlog_is_followed():
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    stage.expire(after_s=300)
    for ago_s in range(290, 0, -10):
        scrape(stage, {GOOD: 0}, gap_s=0, ago_s=ago_s)
    assert scrape(stage, {GOOD: 0}, times=5, gap_s=10) == "clear"
