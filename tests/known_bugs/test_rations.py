"""Open bugs of the ration of facts and deploy notices. Each test asserts what is promised."""

import pytest

from galewatch.gateway.statements import WORK_S
from galewatch.log.ration import Ration
from galewatch.log.requests import Declined


def keeps_up(per_s, burst=0):
    """Whether ten minutes of requests of 1,000 notices, which are too large to be modest, are all taken."""
    book, work_s = Ration().book, {"deploy": 1000 * WORK_S["deploy"]}
    times = [0.0] * (burst // 1000) + [n * 1000 / per_s for n in range(round(600 * per_s / 1000))]
    return not any(isinstance(book(work_s, time), Declined) for time in times)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 433: a repeat is rationed as any notice")
def test_433_a_scrape_of_40_000_versions_every_15_s_keeps_up():
    if not keeps_up(1900):
        pytest.fail("not even the ration is taken")
    assert keeps_up(40_000 / 15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 434: the ration is below promise A8's")
def test_434_3000_notices_a_second_are_taken_after_a_burst_of_50_000():
    assert keeps_up(3000, burst=50_000)
