"""Bug 2331: the fix of 2270 lets too much through."""

import pytest

from tests.runbooks.asking import serving, states


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2331")
def test_the_last_scrape_of_an_ended_series_does_not_pass_for_a_constant(tmp_path):
    text = 'label_replace(sum(irate(errs[10m])) or vector(0), "host", "h0", "", "")'
    with serving(tmp_path, {"errs": [0, 0, 0, 5000]}) as ask:
        assert "firing" not in states(ask, text, 600)
