"""Two rollback kinds rest on one condition, each with its own `on_more_than`."""

import pytest

from galewatch.policy.parse import default_policy_text
from tests.gate.pods import Web
from tests.gate.test_version_cohorts import once_settled
from tests.gate.test_versions import hold


def rollback_beside_a_shadow(share, hosts, failing):
    kind = (
        "rollback_trial: {target: service, reverts_deploy_within_s: 900,"
        f" when: [{{condition: service_errors, is: firing, on_more_than: {share}}}]}}"
    )
    web = Web(hosts)
    web.configure(
        default_policy_text().replace(b"\n  throttle_tenant:", f"\n  {kind}\n  throttle_tenant:".encode())
    )
    web.scrape(range(hosts))
    hold(web)
    web.deploy("v2")
    web.scrape(range(failing, hosts), range(failing), times=6)
    web.deploy("v3")
    return once_settled(web, range(hosts))


@pytest.mark.parametrize(("hosts", "failing", "last_good"), [(4, 3, "v1"), (8, 2, "v2")])
def test_a_shadow_with_the_same_share_changes_nothing(hosts, failing, last_good):
    assert rollback_beside_a_shadow(0.5, hosts, failing) == ("v3", last_good)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 428: verdicts use the last kind's share")
@pytest.mark.parametrize(("share", "hosts", "failing", "last_good"), [(0.9, 4, 3, "v1"), (0.1, 8, 2, "v2")])
def test_428_a_shadow_with_another_share_changes_nothing(share, hosts, failing, last_good):
    assert rollback_beside_a_shadow(share, hosts, failing) == ("v3", last_good)
