"""An open bug of scraped versions in an outage."""

import pytest

from tests.gate.test_failing_scrapes import verdicts_for_ten_repeats


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 462: the ration charges for no verdict")
def test_462_a_repeat_of_a_service_that_is_still_failing_is_only_noted(monkeypatch):
    assert verdicts_for_ten_repeats(monkeypatch) == 0
