"""An instance that sent no sample does not make a failing version look well."""

import pytest

from galewatch.evidence.deploys.releases import current_release
from galewatch.gate.gate import Gate
from galewatch_lab.check.judge import judge
from tests.check.rehearsed import rehearse
from tests.gate.deploys.test_version_cohorts import deploy, on_v1, once_settled, swap
from tests.gate.deploys.test_versions import V1, V2, V3, hold
from tests.gate.pods import Web, listed, pods

CANNOT_TELL = "deploy cannot tell"


def has_paged(web, key):
    return any(one.startswith(key) for one in web.paged)


@pytest.mark.parametrize("shape", ["versioned", "unversioned", "hosts"])
@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize(
    ("failing", "well", "silent", "verdict"),
    [
        (2, 1, 1, "unknown"),
        (2, 2, 1, "unknown"),
        (1, 1, 3, "unknown"),
        (2, 0, 2, "unknown"),
        (3, 1, 1, "failing"),
        (1, 2, 1, "well"),
        (0, 1, 3, "well"),
    ],
)
def test_a_version_is_unknown_if_its_silent_instances_would_decide(
    shape, is_first, failing, well, silent, verdict
):
    width = failing + well + silent
    web, running = Web(width, None if shape == "hosts" else []), []

    def roll_out(version):
        new = list(range(width)) if shape == "hosts" else pods(version, range(width))
        if version != "v1":
            web.deploy(version)
        if shape != "hosts":
            swap(web, running, new, are_versioned=shape == "versioned", version=version)
        return new

    running = roll_out("v1")
    hold(web)
    if not is_first:
        web.scrape(running, times=10)
        running = roll_out("v2")
    web.scrape(running[:well], running[well : well + failing], times=80)
    running = roll_out("v3")
    hold(web, False)
    web.gate = Gate(web.gate.checkpoint())
    to = {"well": "v1" if is_first else "v2", "failing": None if is_first else "v1"}.get(verdict)
    rollback = once_settled(web, running)
    release = current_release(web.gate.observations.notices("web"), [], 900)
    if verdict == "failing" and is_first:
        assert (release.failing_before, release.in_doubt) == (("service_errors",), None)
    else:
        assert rollback == (to and ("v3", to))
        assert has_paged(web, CANNOT_TELL) == (verdict == "unknown")


@pytest.mark.parametrize("hosts", [3, 6])
@pytest.mark.parametrize(("failing", "was_failing"), [(1, False), (2, True)])
def test_hosts_that_gave_way_to_pods_before_they_reported_do_not_count(hosts, failing, was_failing):
    web = Web(hosts)
    service = {"id": "web", "group": "g", "tenant": "t", "version": "v1"}
    web.patch(services=[service | {"instances": list(map(listed, V1))}])
    web.scrape(V1)
    web.scrape(V1[failing:], V1[:failing])
    deploy(web, "v2", V1, V2)
    web.scrape(bad=V2)
    release = current_release(web.gate.observations.notices("web"), [], 900)
    assert (release.last_good, bool(release.failing_before), release.in_doubt) == ("v1", was_failing, None)


def test_a_pod_that_passes_to_the_next_version_and_back_in_place_counts_once():
    web = on_v1()
    hold(web)
    deploy(web, "v2", V1, V2)
    web.scrape(V2[:1], V2[1:], times=10)
    web.deploy("v3")
    for version in "v3", "v2":
        web.wait(1)
        web.patch(updates=[{"service": "web", "instances": [listed(V2[0]) | {"version": version}]}])
    swap(web, V2, V3, version="v3")
    hold(web, False)
    assert once_settled(web, V3) == ("v3", "v1")


def test_the_random_history_that_showed_it():
    assert judge(rehearse(302, instances=True).record()).violations == []
