"""An inventory that shows another version for a moment."""

import pytest

from tests.gate.pods import Web, listed, pods
from tests.gate.test_version_cohorts import once_settled

PODS = pods("web", range(3))


def is_rolled_back_or_paged(meanwhile):
    def show(version):
        instances = [listed(name) | {"version": version} for name in PODS]
        web.patch(updates=[{"service": "web", "version": version, "instances": instances}])

    web = Web(3, [])
    show("v1")
    web.scrape(PODS, times=10)
    web.deploy("v2")
    show("v2")
    web.scrape(PODS)
    show(meanwhile)
    web.wait(4)
    show("v2")
    return bool(once_settled(web, PODS) or [key for key in web.pages if "deploy" in str(key)])


def test_a_deploy_that_the_inventory_shows_steadily_is_rolled_back():
    assert is_rolled_back_or_paged("v2")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 476: the deploy loses its date")
@pytest.mark.parametrize("meanwhile", ["v1", "v3"])
def test_476_a_deploy_that_the_inventory_hid_for_a_moment_is_rolled_back_or_paged(meanwhile):
    assert is_rolled_back_or_paged(meanwhile)
