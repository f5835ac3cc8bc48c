"""How the checker counts the votes of machines that have several workers."""

import pytest

from galewatch_lab.check.api import Culprit
from galewatch_lab.check.promises import Findings
from galewatch_lab.check.reading.log import Log
from tests.check.scene import MACHINES, Scene


@pytest.fixture
def scene():
    scene = Scene()
    scene.add_machines(n6=0)
    for machine in MACHINES:
        scene.append("join", worker=machine, session="with a crew", crew=3)
        for number in 1, 2, 3:
            scene.append("join", worker=f"{machine}#{number}", session="s")
    scene.fail("h0")
    return scene


def vote(scene, worker, **fields):
    return scene.vote(worker, "drain_host", "h0", **fields)


def broken_by_a_drain(scene, *backers):
    scene.act("drain_host", "h0", supporters=[*backers])
    return set(scene.judge().broken)


def test_workers_of_two_machines_second_an_action(scene):
    assert not broken_by_a_drain(scene, vote(scene, "n1#1"), vote(scene, "n2#2"))


@pytest.mark.parametrize(
    ("other", "group"),
    [
        pytest.param("n1#2", "g2", id="the same machine, for a second group"),
        pytest.param("n6", "", id="the same zone and group"),
        pytest.param("n2#3", "", id="beyond its machine's crew"),
    ],
)
def test_a_vote_that_seconds_nothing(scene, other, group):
    assert "SUPPORTED" in broken_by_a_drain(scene, vote(scene, "n1#1"), vote(scene, other, second=group))


@pytest.mark.parametrize(("crew", "broken"), [(0, set()), (3, set()), (2, {"SUPPORTED"})])
def test_a_vote_ends_with_its_workers_place_in_the_crew(scene, crew, broken):
    backers = vote(scene, "n1#1"), vote(scene, "n2#2")
    scene.append("join", worker="n2", session="again", crew=crew)
    assert broken_by_a_drain(scene, *backers) == broken


def test_a_removed_machine_takes_all_its_workers_votes_with_it(scene):
    backers = vote(scene, "n1#1"), vote(scene, "n2#2")
    scene.append("enlist", without=["n2"])
    assert broken_by_a_drain(scene, *backers) == {"SUPPORTED"}


def test_a_groups_new_worker_replaces_the_no_of_its_old_one(scene):
    for worker in "n1#1", "n2#1":
        vote(scene, worker, act=False)
    assert not broken_by_a_drain(scene, vote(scene, "n1#2"), vote(scene, "n2#2"))


def test_a_cause_is_over_when_a_second_machine_says_so(scene):
    culprit = Culprit("dependency", "pair")
    for worker in "n1#1", "n1#2", "n2#1":
        scene.tick(1)
        scene.append("report", worker=worker, session="s", seq=1, prefix=1, recoveries=[{"culprit": culprit}])
    seconded = scene.time
    assert Log(scene.record(), 1, Findings()).recovered_at(culprit, 0) == seconded


def withdraw(scene, worker, session):
    gone = [{"need": ["drain_host", "h0"]}]
    scene.append("report", worker=worker, session=session, seq=1, prefix=scene.head, withdrawals=gone)


def test_a_groups_old_worker_cannot_withdraw_the_vote_of_its_new_one(scene):
    backers = vote(scene, "n1#2"), vote(scene, "n2#2")
    withdraw(scene, "n1#1", "s")
    assert not broken_by_a_drain(scene, *backers)


@pytest.mark.parametrize(("reads_on", "broken"), [(True, set()), (False, {"SUPPORTED"})])
def test_a_later_session_takes_a_seat_only_if_the_voters_may_have_ended(scene, reads_on, broken):
    backers = vote(scene, "n1#2"), vote(scene, "n2#2")
    scene.append("join", worker="n1#1", session="next")
    withdraw(scene, "n1#1", "next")
    if reads_on:
        scene.append("report", worker="n1#2", session="s", seq=scene.head, prefix=scene.head)
    assert broken_by_a_drain(scene, *backers) == broken
