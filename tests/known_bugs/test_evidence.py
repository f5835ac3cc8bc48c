"""Open bugs of the evidence. Each test asserts what is promised."""

import pytest

from galewatch.evidence.variants import Origin, variant
from tests.evidence.stage import Stage


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 230: evenly spaced copies of a reading look like a faster scrape of a steady value",
)
@pytest.mark.parametrize(("copies", "gap_s"), [(2, 15), (3, 5)], ids=["pair half a scrape apart", "rule"])
def test_230_copies_of_under_three_readings_do_not_fire(copies, gap_s):
    stage, scraped = Stage(), variant(Origin.SCRAPE, {"job": "node"}, scraper={"instance": "a"})
    stage.hardware(*[0] * 4 * copies, *[50] * (4 // copies * copies), gap_s=gap_s, variant=scraped)
    assert stage.state() == "clear"
