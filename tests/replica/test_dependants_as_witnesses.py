"""When what depends on a deployed service is a witness for another cause, and when it is only a victim."""

import pytest

from galewatch.evidence.causes import Culprit
from tests.replica.outages import Scene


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
