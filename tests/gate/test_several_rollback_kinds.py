"""What one condition says of a version does not decide which instances speak of it on another."""

import pytest

from tests.gate.test_shadows import TRIALS
from tests.gate.test_version_cohorts import V2_AGAIN, once_settled
from tests.gate.test_versions import V2, V3, with_pods_on_v2


def report(web, good=(), bad=(), times=1):
    for _ in range(times):
        web.scrape(good, bad, times=1)
        for name in *good, *bad:
            web.send("latency_ms", 50, service="web", instance=name)


@pytest.mark.parametrize("policy", [None, TRIALS], ids=["one kind", "two kinds"])
def test_healthy_latency_does_not_let_new_instances_outweigh_a_failing_version(policy):
    web = with_pods_on_v2(policy)
    report(web, bad=V2, times=5)
    web.update(remove=V2[1:])
    web.update(V2_AGAIN[1:])
    report(web, V2_AGAIN[1:], V2[:1])
    web.deploy("v3")
    web.update(V3, V2[:1] + V2_AGAIN[1:], version="v3")
    assert once_settled(web, V3) == ("v3", "v1")
