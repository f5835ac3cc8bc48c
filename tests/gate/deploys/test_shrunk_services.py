"""One failing instance is enough to condemn a version if it is all that the service has."""

import pytest

from tests.gate.deploys.test_versions import V1, V2, V3, after_bad_v3, hold
from tests.gate.pods import Web


def with_one_failing_pod_on_v2():
    web = Web(3, V1)
    web.scrape(V1)
    hold(web)
    web.deploy("v2")
    web.wait(1)
    web.update(V2[:1], V1, version="v2")
    web.scrape(bad=V2[:1], times=5)
    return web


@pytest.mark.parametrize("is_recreated", [False, True])
def test_a_version_that_shrank_its_service_to_one_instance_and_failed_is_passed_over(is_recreated):
    web = with_one_failing_pod_on_v2()
    if is_recreated:
        web.update([], V2[:1])
        web.wait(1)
    web.deploy("v3")
    web.wait(1)
    web.update(V3[:1], [] if is_recreated else V2[:1], version="v3")
    assert after_bad_v3(web, V3[:1]) == ("v3", "v1")


@pytest.mark.parametrize("spoke", ["a", "b"])
def test_a_departed_pod_that_never_spoke_does_not_hide_the_only_sample_of_a_version(spoke):
    def named(names):
        return [{"id": f"pod-0-{name}", "host": "h0"} for name in names]

    def ids(names):
        return [one["id"] for one in named(names)]

    web = Web(1, [])
    web.patch(updates=[{"service": "web", "instances": named("abcd")}])
    web.scrape(ids(f"cd{spoke}"))
    hold(web)
    web.deploy("v2")
    web.scrape(bad=ids(spoke), times=1)
    web.patch(updates=[{"service": "web", "instances": named("e"), "remove": ids("ab")}])
    web.deploy("v3")
    assert after_bad_v3(web, ids("cde")) is None
