"""Open bugs of witnesses and votes. Each test asserts what is promised."""

import pytest

from galewatch.replica.summaries import Summaries
from galewatch.replica.suspects import Surveyor
from tests.gate.rig import Rig
from tests.gate.test_missing_voters import answer_each_round
from tests.replica.outages import Scene


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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
