"""Which votes the checker counts, and when it lets fewer than four fifths overturn a dismissal."""

import pytest

from tests.check.scene import MACHINES, Scene


@pytest.mark.parametrize(
    ("ayes", "noes", "waits_s", "is_kept"),
    [(3, 0, 8, True), (3, 0, 7, False), (2, 0, 8, False), (3, 1, 8, False)],
)
def test_zones_that_live_must_have_had_their_time_to_answer(ayes, noes, waits_s, is_kept):
    def votes(machines, act):
        return [scene.vote(machine, "drain_host", "h0", act=act) for machine in machines]

    scene = Scene()
    scene.fail("h0")
    scene.decide("drain_host", "h0", outcome="no_action", supporters=votes(MACHINES[:ayes], False))
    votes(MACHINES[ayes : ayes + noes], False)
    backers = votes(MACHINES[:ayes], True)
    scene.wait(waits_s)
    for machine in MACHINES:
        scene.append("report", worker=machine, session="s", seq=scene.head, prefix=scene.head)
    scene.act("drain_host", "h0", supporters=backers)
    assert ("MAJORITY" not in scene.judge().broken) == is_kept


@pytest.mark.parametrize(("removed", "is_kept"), [([], False), (MACHINES[:1], True)])
def test_the_no_of_a_machine_that_was_removed_no_longer_stands(removed, is_kept):
    scene = Scene()
    scene.fail("h0")
    votes = [scene.vote(name, "drain_host", "h0", act=n > 1) for n, name in enumerate(MACHINES[:4])]
    scene.append("enlist", machines=[], without=list(removed))
    scene.act("drain_host", "h0", supporters=votes[2:])
    assert ("MAJORITY" not in scene.judge().broken) == is_kept


@pytest.mark.parametrize(("rule", "is_dismissed"), [(None, True), ("unless", False)])
def test_a_dismissal_by_votes_from_before_the_run_was_whole_counts_as_one(rule, is_dismissed):
    scene = Scene()
    scene.hardware("h0", 11, 11)
    noes = [scene.vote(machine, "drain_host", "h0", act=False) for machine in MACHINES[:4]]
    scene.hardware("h0", 11)
    scene.decide("drain_host", "h0", outcome="no_action", rule=rule, others=noes, premises=["host_faulty"])
    scene.act("drain_host", "h0", supporters=[scene.vote(one, "drain_host", "h0") for one in MACHINES[:2]])
    assert ("MAJORITY" in scene.judge().broken) == is_dismissed
