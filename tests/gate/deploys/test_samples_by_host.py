"""Samples that name a service and a host, and no instance, while the instances are replaced."""

import pytest

from galewatch.evidence.frames.variants import Origin, variant
from galewatch.policy.parse import default_policy_text
from tests.gate.deploys.test_newcomers import runs_on
from tests.gate.deploys.test_version_cohorts import once_settled, swap
from tests.gate.deploys.test_versions import hold
from tests.gate.pods import ROLLBACK, Web, pods

RULE, HOSTS, OTHERS = variant(Origin.RULE, {"job": "web"}), range(3), range(3, 6)


class BehindAGateway(Web):
    def index(self):
        """It knows who has left, so a service and a host name one pod."""
        index, world = super().index(), self.gate.world
        index.follow(world.catalog.version, [], world.present)
        return index


def after_a_hotfix(by_host, order="at once", hosts=HOSTS, are_versioned=True):
    web = BehindAGateway(6, [], default_policy_text() + b"scrape_interval_s: 2\n")
    v1, v2, v3 = pods("v1", HOSTS), pods("v2", HOSTS), pods("v3", hosts)
    swap(web, [], v1, are_versioned=are_versioned)
    web.scrape(HOSTS if by_host else v1, variant=RULE)
    hold(web)
    web.deploy("v2")
    swap(web, v1, v2, are_versioned=are_versioned)
    web.scrape(bad=HOSTS if by_host else v2, times=5, variant=RULE)
    web.deploy("v3")
    steps = {"at once": [(v2, v3)], "stop first": [(v2, []), ([], v3)], "start first": [([], v3), (v2, [])]}
    for old, new in steps[order]:
        swap(web, old, new, are_versioned=are_versioned)
    hold(web, False)
    web.scrape(bad=hosts if by_host else v3, times=10, variant=RULE)
    return web


@pytest.mark.parametrize("are_versioned", [False, True])
@pytest.mark.parametrize("order", ["at once", "stop first", "start first"])
def test_a_rule_by_host_condemns_a_hotfix_only_once_the_old_errors_have_passed(order, are_versioned):
    web = after_a_hotfix(True, order, are_versioned=are_versioned)
    web.scrape(bad=HOSTS, times=130, variant=RULE)
    assert web.proposed is None
    assert "deploy too soon" in web.paged
    web.scrape(bad=HOSTS, times=15, variant=RULE)
    assert web.vote(*ROLLBACK, params={"from": "v3", "to": "v1"})[-1] == "act"


@pytest.mark.parametrize(("by_host", "hosts"), [(False, HOSTS), (True, OTHERS)])
def test_no_errors_linger_in_a_rule_by_pod_or_on_other_hosts(by_host, hosts):
    assert after_a_hotfix(by_host, hosts=hosts).proposed == ("v3", "v1")


@pytest.mark.parametrize(("lists_pods", "expected"), [(False, ("v3", "v1")), (True, None)])
def test_errors_that_come_after_their_hosts_were_left_do_not_pass_for_health(lists_pods, expected):
    web, v1, v2 = BehindAGateway(6, [] if lists_pods else None), pods("v1", HOSTS), pods("v2", HOSTS)
    swap(web, [], v1) if lists_pods else runs_on(web, HOSTS)
    web.scrape(HOSTS)
    hold(web)
    web.deploy("v2")
    if lists_pods:
        swap(web, v1, v2)
    web.scrape(HOSTS, times=5)
    web.wait(20)
    web.deploy("v3")
    swap(web, v2, pods("v3", OTHERS)) if lists_pods else runs_on(web, OTHERS, "v3")
    web.scrape(bad=HOSTS, times=5, age_s=15)
    assert once_settled(web, OTHERS) == expected
    assert expected or "deploy cannot tell" in web.paged
