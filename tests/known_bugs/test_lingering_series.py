"""A series that ends with no stale marker stays in Prometheus's answers for five minutes."""

import pytest

from tests.runbooks.asking import serving, states


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2271: its value still counts in a sum")
def test_2271_the_last_scrape_of_an_ended_series_makes_no_run_in_a_sum(tmp_path):
    history = {'load{host="h0",id="a"}': [0] * 20, 'load{host="h0",id="b"}': [0, 0, 50]}
    with serving(tmp_path, history) as ask:
        assert "firing" not in states(ask, "sum by (host) (load)", 300)
