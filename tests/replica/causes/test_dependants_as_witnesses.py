"""When what depends on a deployed service is a witness for another cause, and when it is only a victim."""

import pytest

from galewatch.evidence.causes import Culprit
from tests.replica.outages import BAD, Scene


def test_a_racks_outage_excuses_a_service_that_its_neighbours_depend_on():
    scene = Scene({n: [0] for n in range(1, 40)}, noise=0, on={0: [0, 1, 10]})
    scene.deploy(0)
    scene.run(10)
    scene.fail_hosts(0, 1, 2, 3, 4)
    assert scene.verdict(0) != "the deploy"


def test_a_dependency_is_a_cause_if_the_rest_of_its_cycle_is_well():
    scene = Scene({1: [2], 2: [0]} | {n: [1] for n in (0, 3, 4, 5)}, noise=0)
    scene.deploy(0)
    scene.run(10)
    scene.fail(0, 1, 3, 4, 5)
    assert scene.verdict(0) == "the dependency s1"


def test_dependants_that_fail_before_the_first_scrape_excuse_no_deploy():
    scene = Scene({0: [1], 2: [0, 1], 3: [0, 1]}, noise=0)
    scene.deploy(0)
    scene.summaries.forget(scene._series[scene.service == 0])
    scene._due[scene.service == 0] = scene.time + 4
    scene.fail(0, 2, 3)
    assert scene.verdict(0) == "the deploy"


def test_an_outage_is_over_though_a_bad_deploy_still_breaks_a_dependant():
    scene = Scene({0: [1], 2: [0, 1]}, noise=0)
    scene.deploy(0, 1)
    scene.fail(0, 1, 2)
    scene.run(5)
    since = scene.time
    scene.run(5)
    scene.fail(1, errors=0)
    scene.run(30)
    assert scene.surveyor.revisit(Culprit("dependency", "s1"), since, scene.time).is_over


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("period", [1, 5])
def test_dependants_that_fail_everywhere_accuse_no_place_however_their_samples_fall(seed, period):
    depends_on = {n: [0] for n in range(1, 40)}
    scene = Scene(depends_on, periods=[1] + [period] * 39, noise=0, seed=seed, on={0: [0, 1, 10]})
    scene.deploy(0)
    scene.fail(*range(40))
    assert scene.verdict(0) == "the deploy"


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("lead_s", "blamed"), [(3, "the deploy"), (20, "the whole fleet")])
def test_a_fleet_that_failed_well_before_what_it_all_depends_on_is_the_cause(seed, lead_s, blamed):
    scene = Scene({n: [0] for n in range(1, 40)}, noise=0, seed=seed)
    scene.deploy(0)
    scene.fail(*range(1, 40))
    scene.run(lead_s, step_s=0.5)
    scene.fail(0)
    assert scene.verdict(0) == blamed


def test_dependants_that_failed_with_a_rollouts_first_instance_did_not_come_first():
    scene = Scene({0: [1]} | {n: [0, 1] for n in range(2, 40)}, noise=0)
    scene.deploy(0)
    scene.errors[(scene.service == 0).argmax()] = BAD
    scene.fail(*range(2, 40))
    scene.run(30, step_s=0.5)
    scene.fail(0)
    assert scene.verdict(0) == "the deploy"


@pytest.mark.parametrize("apart_s", [0, 10])
def test_two_bad_deploys_are_not_excused_by_each_others_dependants(apart_s):
    depends_on = {0: [2], 1: [2]} | {n: [[0, 2], [1, 2], [0, 1, 2]][n % 3] for n in range(3, 40)}
    scene = Scene(depends_on, noise=0)
    scene.deploy(0, 1)
    for bad in 0, 1:
        scene.fail(bad, *(n for n, its in depends_on.items() if bad in its))
        scene.run(apart_s, step_s=0.5)
    assert [scene.verdict(0), scene.verdict(1)] == ["the deploy"] * 2


@pytest.mark.parametrize("cause", ["the dependency s1", "the rack r0", "the whole fleet"])
def test_an_outage_between_a_deploy_and_its_first_scrape_is_the_cause(cause):
    scene = Scene({0: [1], 2: [1]}, noise=0, on={0: [0, 1, 10]})
    scene.deploy(0)
    scene.summaries.forget(scene._series[scene.service == 0])
    scene._due[scene.service == 0] = scene.time + 6
    scene.run(2)
    if "rack" in cause:
        scene.fail_hosts(*range(5))
    else:
        scene.fail(*range(40 if "fleet" in cause else 3))
    assert scene.verdict(0) == cause
