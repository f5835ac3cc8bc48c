"""Open bugs of witnesses and votes. Each test asserts what is promised."""

import pytest

from galewatch.evidence.causes import Culprit
from galewatch.replica.summaries import Summaries
from galewatch.replica.suspects import Surveyor
from tests.gate.rig import Rig
from tests.gate.test_missing_voters import answer_each_round
from tests.replica.outages import Scene


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("bug 376: a neighbour that depends on the service is no witness, wherever it fails")
def test_376_a_racks_outage_excuses_a_service_that_its_neighbours_depend_on():
    scene = Scene({n: [0] for n in range(1, 40)}, noise=0, on={0: [0, 1, 10]})
    scene.deploy(0)
    scene.run(10)
    scene.fail_hosts(0, 1, 2, 3, 4)
    assert scene.verdict(0) != "the deploy"


@open_bug("bug 377: a dependency in a cycle is no witness, though the service between them is well")
def test_377_a_dependency_is_a_cause_if_the_rest_of_its_cycle_is_well():
    scene = Scene({1: [2], 2: [0]} | {n: [1] for n in (0, 3, 4, 5)}, noise=0)
    scene.deploy(0)
    scene.run(10)
    scene.fail(0, 1, 3, 4, 5)
    assert scene.verdict(0) == "the dependency s1"


@open_bug("bug 378: new instances are taken to have been well just before their first sample")
def test_378_dependants_that_fail_before_the_first_scrape_excuse_no_deploy():
    scene = Scene({0: [1], 2: [0, 1], 3: [0, 1]}, noise=0)
    scene.deploy(0)
    scene.summaries.forget(scene._series[scene.service == 0])
    scene._due[scene.service == 0] = scene.time + 4
    scene.fail(0, 2, 3)
    assert scene.verdict(0) == "the deploy"


@open_bug("bug 379: what the excused deploy breaks goes on accusing the dependency")
def test_379_an_outage_is_over_though_a_bad_deploy_still_breaks_a_dependant():
    scene = Scene({0: [1], 2: [0, 1]}, noise=0)
    scene.deploy(0, 1)
    scene.fail(0, 1, 2)
    scene.run(5)
    since = scene.time
    scene.run(5)
    scene.fail(1, errors=0)
    scene.run(30)
    assert scene.surveyor.revisit(Culprit("dependency", "s1"), since, scene.time).is_over


@open_bug("bug 383: summaries that start from four samples take an outage under the threshold for usual")
def test_383_a_restart_of_every_worker_blames_no_excused_deploy():
    scene = Scene({0: [1]}, noise=0)
    scene.fail(1, errors=0.001)
    scene.run(200, step_s=1)
    scene.deploy(0)
    scene.fail(0)
    scene.fail(1, errors=0.018)
    scene.run(6)
    if scene.verdict(0) != "the dependency s1":
        pytest.fail("the deploy was not excused")
    scene.summaries = Summaries(scene.world, 0)
    scene.summaries.seed_from(scene.seen)
    scene.surveyor = Surveyor(scene.seen, scene.summaries, 0)
    assert scene.verdict(0) == "the dependency s1"


@open_bug("bug 384: three noes dismiss, and four ayes are needed to overturn that")
def test_384_three_replicas_can_overturn_their_own_dismissal():
    rig = Rig()
    rig.fail("h5")
    answer_each_round(rig, 10, "nnn..")
    for _ in range(8):
        rig.fail("h5")
        outcomes = answer_each_round(rig, 10, "yyy..")
    assert "act" in outcomes
