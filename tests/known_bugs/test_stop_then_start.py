"""Healthy instances that stop, with no stale marker, some scrapes before they are replaced."""

import pytest

from tests.gate.deploys.test_version_cohorts import deploy, on_v1, once_settled
from tests.gate.deploys.test_versions import V1, V2
from tests.gate.pods import listed


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 355: a leaver's aliases are forgotten, so the wait has no end",
)
def test_355_a_stop_then_start_deploy_of_instances_with_aliases_is_rolled_back():
    web, instances = on_v1(), [listed(one) | {"aliases": [f"{one}:80"]} for one in V1]
    web.patch(updates=[{"service": "web", "instances": instances}])
    web.wait(10)
    deploy(web, "v2", V1, V2)
    assert once_settled(web, V2) == ("v2", "v1")
