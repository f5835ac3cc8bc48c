"""A deploy notice with no time is dated at its arrival, and only a prompt copy is suspected of being one."""

from tests.gate.deploys.test_resent_notices import HOSTS, after, notice
from tests.known_bugs.staging import with_control


@with_control("minutes", 13, 16, "2073: a copy that is over 15 minutes late passes for a deploy")
def test_2073_a_late_copy_of_a_notice_sends_no_rollback_to_the_failing_version(minutes):
    web = after("v2", "v3")
    for _ in range(minutes):
        web.wait(60)
        web.scrape(HOSTS)
    for version in "v4", "v2":  # v4 is deployed, and then the copy arrives.
        notice(web, version)
        web.scrape(HOSTS)
    web.scrape(bad=HOSTS)
    assert web.proposed in (None, ("v4", "v3"))
