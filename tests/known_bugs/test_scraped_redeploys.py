"""A scraper goes on naming a version that was rolled back, because it was put straight back."""

from tests.gate.deploys.test_scraped_redeploys import HOSTS, after_bad_v3, rolled_back
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 501: a span of merged repeats has lost the moment of the return")
def test_501_a_version_is_gone_back_to_if_all_its_healthy_samples_lie_among_merged_repeats():
    web = rolled_back()
    for _ in range(3):
        web.deploy("v2")
        web.scrape(HOSTS, times=1)
    for _ in range(25):
        web.deploy("v2")
        web.wait(2.1)
    assert after_bad_v3(web) == ("v3", "v2")
