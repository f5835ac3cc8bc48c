"""A scraper goes on naming a version that was rolled back, because it was put straight back."""

import pytest

from tests.gate.pods import Web

MERGED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 501: merged repeats hide its return"
)


@pytest.mark.parametrize("repeats", [3, pytest.param(25, marks=MERGED)])
def test_501_a_version_that_has_been_well_since_it_came_again_is_gone_back_to(repeats):
    web = Web(3)
    web.scrape(range(3))
    web.deploy("v2")
    web.scrape(bad=range(3))
    web.deploy("v2")
    web.roll_back(("v2", "v1"))
    for _ in range(repeats):
        web.deploy("v2")
        web.scrape(range(3), times=8)
    web.deploy("v3")
    web.scrape(bad=range(3))
    assert web.proposed == ("v3", "v2")
