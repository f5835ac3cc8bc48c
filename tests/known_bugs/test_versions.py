"""What is still wrong in the verdicts on versions, and in what discovery tells them."""

import pytest

from galewatch.evidence.variants import Origin, variant
from galewatch.policy.parse import default_policy_text
from tests.discovery.test_partial_targets import Following, apps
from tests.discovery.test_successors_and_namesakes import ids, pods
from tests.gate.pods import Web
from tests.gate.pods import pods as pods_on
from tests.gate.test_rollouts import hold, rolled_out


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@known("368: a new follower takes listed successors for another job's")
def test_368_replaced_instances_give_way_to_successors_that_an_earlier_follower_listed(monkeypatch):
    following = Following(monkeypatch)
    following.read([*apps(), *pods(1)])
    following.read([*apps(), *pods(1), *pods(2, "down")])
    following.fail_over()
    for _ in range(24):
        now = following.read([*apps(), *pods(2, "down")])
    assert now.instances["shop/web"].keys() == ids(pods(2))


@known("375: without Kubernetes's word, the scrapes are taken for the fault")
def test_375_successors_that_never_answer_a_scrape_are_not_ready(monkeypatch):
    following = Following(monkeypatch)
    following.read([*apps(), *pods(1)])
    for _ in range(24):
        following.read([*apps(), *pods(2, "down")])
    assert following.ready("shop/web") == set()


class BehindAGateway(Web):
    def index(self):
        """It knows who has left, so a service and a host name one pod."""
        index, world = super().index(), self.gate.world
        index.follow(world.catalog.version, [], world.present)
        return index


@known("406: a rule by host carries a pod's errors over to a successor of another name")
def test_406_a_rule_by_host_does_not_condemn_a_hotfix():
    hosts = range(6)
    old, new = pods_on("v2", hosts), pods_on("v3", hosts)
    web = BehindAGateway(6, pods_on("v1", hosts), default_policy_text() + b"scrape_interval_s: 2\n")
    rule = variant(Origin.RULE, {"job": "web"})
    web.scrape(hosts, variant=rule)
    hold(web)
    rolled_out(web, "v2", pods_on("v1", hosts), old)
    web.scrape(bad=hosts, times=5, variant=rule)
    rolled_out(web, "v3", old, new)
    hold(web, False)
    web.scrape(bad=hosts, times=10, variant=rule)
    assert web.proposed is None
