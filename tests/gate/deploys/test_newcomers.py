"""A service that lists only hosts, which change after a deploy. The old ones may or may not run it."""

from itertools import product

import pytest

from tests.gate.deploys.test_version_cohorts import once_settled
from tests.gate.deploys.test_versions import hold
from tests.gate.pods import Web

OLD = [0, 1, 2, 3, 4]


def runs_on(web, hosts, version="v1"):
    service = {"id": "web", "group": "g", "tenant": "t", "version": version}
    assert web.patch(services=[service | {"hosts": [f"h{one}" for one in hosts]}]).error is None


def on_v2():
    web = Web(10)
    runs_on(web, OLD)
    web.scrape(OLD, times=10)
    web.deploy("v2")
    return web


ROLLOUTS = pytest.mark.parametrize(("new", "version"), list(product([[5], [5, 6]], ["v1", "v2"])))


@ROLLOUTS
@pytest.mark.parametrize("well_for_s", [0, 400])
@pytest.mark.parametrize("report", [True, False])
def test_errors_that_spare_the_new_hosts_are_paged(new, version, well_for_s, report):
    web, old = on_v2(), OLD[len(new) :]
    runs_on(web, old + new, version)
    web.scrape(old + new * report, times=well_for_s // 2)
    for _ in range(40):
        web.scrape(new * report, old, times=1)
        assert web.proposed is None
    assert "deploy cannot tell" in web.paged
    web.scrape(bad=old + new)
    assert web.proposed == ("v2", "v1")


@ROLLOUTS
def test_errors_that_reach_the_new_hosts_are_rolled_back_at_once(new, version):
    web, old = on_v2(), OLD[len(new) :]
    web.scrape(bad=OLD, times=2)
    runs_on(web, old + new, version)
    web.scrape(bad=old + new, times=1)
    assert web.proposed == ("v2", "v1")


def test_errors_before_any_host_has_changed_are_those_of_a_deploy_in_place():
    """A hotfix whose rollout has yet to begin gives the same log. The manual states that limit."""
    web = on_v2()
    web.scrape(bad=OLD)
    assert web.proposed == ("v2", "v1")


def test_new_hosts_that_stand_in_for_failing_ones_do_not_condemn_a_hotfix():
    web = on_v2()
    runs_on(web, [1, 2, 3, 4, 5], "v2")
    web.scrape([5], [1, 2, 3, 4], times=4)
    runs_on(web, [4, 5, 6, 7, 8], "v2")
    for _ in range(5):
        assert web.proposed is None
        web.scrape([5, 6, 7, 8], [4], times=1)


def test_a_new_hosts_first_bad_sample_ends_the_wait():
    web = on_v2()
    runs_on(web, [1, 2, 3, 4, 5], "v2")
    web.scrape(bad=[1, 2, 3, 4])
    assert web.proposed is None
    web.scrape(bad=[1, 2, 3, 4, 5], times=1)
    web.wait(1.1)
    assert web.proposed == ("v2", "v1")


@pytest.mark.parametrize("lasts_s", [20, 400])
@pytest.mark.parametrize(
    ("well", "bad", "last_good"),
    [
        pytest.param(OLD, [], None, id="the new never report"),
        pytest.param(OLD, [5, 6], None, id="only the new fail"),
        pytest.param([5, 6], OLD, None, id="only the old fail"),
        pytest.param([], OLD, "v1", id="the old fail and the new never report"),
        pytest.param([], [*OLD, 5, 6], "v1", id="all fail"),
        pytest.param([*OLD, 5, 6], [], "v2", id="all are well"),
    ],
)
def test_a_version_is_unknown_if_its_new_hosts_disagree_with_the_rest(well, bad, last_good, lasts_s):
    web = on_v2()
    hold(web)
    runs_on(web, [*OLD, 5, 6], "v2")
    web.scrape(well, bad, times=lasts_s // 2)
    web.deploy("v3")
    runs_on(web, [7, 8, 9], "v3")
    assert once_settled(web, [7, 8, 9]) == (last_good and ("v3", last_good))
    assert last_good or "deploy cannot tell" in web.paged


def test_a_host_that_replaces_one_which_had_not_fired_is_heard_before_the_rollback():
    web = on_v2()
    web.scrape(bad=OLD, times=2)
    runs_on(web, [1, 2, 3, 4, 5], "v2")
    web.scrape(bad=[1, 2, 3, 4], times=1)
    assert web.proposed is None
    web.scrape([5], [1, 2, 3, 4], times=1)
    assert web.proposed is None


@pytest.mark.parametrize(
    ("replaced", "version", "is_a_move"), [(0, "v1", True), (0, "v2", False), (1, "v1", False)]
)
def test_a_well_host_that_is_moved_after_the_errors_began_holds_nothing_back(replaced, version, is_a_move):
    web, failing = on_v2(), [one for one in OLD[1:] if one != replaced]
    web.scrape([0], OLD[1:], times=1)
    staying = [one for one in OLD if one != replaced]
    runs_on(web, [*staying, 5], version)
    web.scrape([one for one in staying if one not in failing], failing, times=2)
    for _ in range(5):  # Within one slot.
        assert web.proposed == (("v2", "v1") if is_a_move else None)
        web.scrape([5, *(one for one in staying if one not in failing)], failing, times=1)


@pytest.mark.parametrize("signal", [None, "latency_ms", "error_rate"])
def test_a_host_that_came_just_before_the_next_notice_does_not_clear_a_version_that_was_failing(signal):
    web = Web(10)
    for host in (0, 4):
        runs_on(web, [host])
        web.scrape([host], times=10)
    web.deploy("v2")
    web.scrape([4])
    web.scrape(bad=[4])
    runs_on(web, [5])
    if signal:
        web.wait(0.1)
        web.send(signal, 0, service="web", host="h5")
    web.deploy("v3")
    web.send("error_rate", 0, service="web", host="h5")
    web.wait(1.3)
    web.send("error_rate", 0.1, 0.1, 0.1, service="web", host="h5")
    web.wait(0.1)
    assert web.proposed == ("v3", "v1")
