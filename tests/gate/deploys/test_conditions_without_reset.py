"""A condition that no deploy resets goes on firing through a version, even with no sample from then."""

import pytest

from galewatch.evidence.frames.variants import Origin, variant
from galewatch.policy.parse import default_policy_text
from tests.gate.pods import Web

NO_RESET = default_policy_text().replace(b", reset_by_deploy: true", b"")


@pytest.mark.parametrize(
    ("policy", "recovers", "expected"),
    [(NO_RESET, False, None), (NO_RESET, True, ("v3", "v2")), (None, False, ("v3", "v2"))],
    ids=["still fires", "recovered", "reset"],
)
def test_a_healthy_series_does_not_hide_one_that_fired_before_a_version(policy, recovers, expected):
    web, hosts, other = Web(5, policy=policy), range(5), variant(Origin.PLAIN, {"disk": "b"})
    web.scrape(bad=hosts[:3])
    web.deploy("v2")
    web.scrape(hosts, times=30, variant=other)
    if recovers:
        web.scrape(hosts)
    web.deploy("v3")
    web.scrape(hosts, variant=other)
    web.scrape(bad=hosts, times=5)
    assert web.proposed == expected
