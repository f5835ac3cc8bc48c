"""What goes wrong while machines of 0.8.0 and of this release share one log."""

import math
from unittest import mock

import pytest

from tests.runbooks.site import DRAINS
from tests.runbooks.test_query_evidence import Asking

QUERIED = """
signals: {faults: {of: host, query: faults}}
conditions: {bad: {signal: faults, fires: {above: 0.5}, clears: {below: 0.5}}}
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2290")
def test_2290_a_scrape_that_both_releases_ask_for_counts_once():
    site = Asking(QUERIED + DRAINS)
    for value in 0, 1, 1, 0:
        site.answer("faults", ({"host": "h0"}, value))
        site.wait(7)
        with mock.patch("galewatch.ingest.queries.ANSWERED", math.nan):  # So 0.8.0 ends its answers.
            site.answer("faults", ({"host": "h0"}, value))
        site.wait(8)
    assert not site.acted()
