"""What one kind of rollback finds of a version decides nothing for another condition, or another share."""

import pytest

from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from tests.gate.deploys.test_version_cohorts import V2_AGAIN, once_settled
from tests.gate.deploys.test_versions import V2, V3, hold, with_pods_on_v2
from tests.gate.orders.test_shadows import OUTCOME_CHECKS
from tests.gate.pods import Web


def report(web, good=(), bad=(), times=1):
    for _ in range(times):
        web.scrape(good, bad, times=1)
        for name in *good, *bad:
            web.send("latency_ms", 50, service="web", instance=name)


@pytest.mark.parametrize("policy", [None, OUTCOME_CHECKS], ids=["one kind", "two kinds"])
def test_healthy_latency_does_not_let_new_instances_outweigh_a_failing_version(policy):
    web = with_pods_on_v2(policy)
    report(web, bad=V2, times=5)
    web.update(remove=V2[1:])
    web.update(V2_AGAIN[1:])
    report(web, V2_AGAIN[1:], V2[:1])
    web.deploy("v3")
    web.update(V3, V2[:1] + V2_AGAIN[1:], version="v3")
    assert once_settled(web, V3) == ("v3", "v1")


@pytest.mark.parametrize("policy", [None, OUTCOME_CHECKS], ids=["one kind", "two kinds"])
def test_healthy_latency_does_not_vouch_for_a_version_whose_errors_were_all_bad(policy):
    web = Web(4, policy=policy)
    web.scrape(range(4))
    hold(web)
    web.deploy("v2")
    for _ in range(5):
        web.scrape(bad=[0], times=1)
        web.send("latency_ms", 50, service="web", host="h0")
    web.deploy("v3")
    assert once_settled(web, range(4)) is None
    assert "deploy cannot tell" in web.paged


def with_a_outcome_check(share, own=0.5):
    kind = (
        "rollback_trial: {target: service, reverts_deploy_within_s: 900,"
        f" when: [{{condition: service_errors, is: firing, on_more_than: {share}}}]}}"
    )
    text = default_policy_text().decode()
    premise = "is: firing, on_more_than: 0.5}]\n    unless: [{failing"
    assert text.count(premise) == 1
    text = text.replace(premise, premise.replace("0.5", str(own)))
    return text.replace("\n  throttle_tenant:", f"\n  {kind}\n  throttle_tenant:").encode()


def after_two_deploys(hosts, failing, policy):
    web = Web(hosts)
    web.configure(policy)
    web.scrape(range(hosts))
    hold(web)
    web.deploy("v2")
    web.scrape(range(failing, hosts), range(failing), times=6)
    web.deploy("v3")
    return web


VERDICTS = pytest.mark.parametrize(("hosts", "failing", "last_good"), [(4, 3, "v1"), (8, 2, "v2")])


@VERDICTS
@pytest.mark.parametrize("share", [0.1, 0.5, 0.9])
@pytest.mark.parametrize("mode", ["shadow", "live"])
def test_a_kind_judges_versions_by_its_own_share(mode, share, hosts, failing, last_good):
    web = after_two_deploys(hosts, failing, with_a_outcome_check(share))
    web.record(records.SetMode("rollback_trial", mode))
    assert once_settled(web, range(hosts)) == ("v3", last_good)


@VERDICTS
@pytest.mark.parametrize("share", [0.1, 0.9])
@pytest.mark.parametrize(
    "then", [default_policy_text(), with_a_outcome_check(0.5, own=0.2), with_a_outcome_check(0.6)]
)
def test_a_kind_keeps_its_own_verdicts_through_an_edit(then, share, hosts, failing, last_good):
    web = after_two_deploys(hosts, failing, with_a_outcome_check(share))
    web.scrape(range(hosts), times=160)
    web.configure(then)
    assert once_settled(web, range(hosts)) == ("v3", last_good)
