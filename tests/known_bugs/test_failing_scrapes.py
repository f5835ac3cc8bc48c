"""An open bug of scraped versions in an outage."""

import pytest

from galewatch.gate.shard.watches import Watch
from tests.gate.deploys.test_failing_scrapes import calls_for_ten_repeats


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 462: the ration charges for no reading")
def test_462_a_repeat_of_a_service_that_is_still_failing_does_not_have_its_need_read_again(monkeypatch):
    assert calls_for_ten_repeats(monkeypatch, Watch, "read") == 0
