"""A missed or late action is excused only by what the log shows of the reasoner, and then it pages."""

from dataclasses import replace
from random import Random

import pytest

from galewatch_lab.check.api import Event, Stop
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE
from galewatch_lab.check.record import Fault
from tests.check.rehearsed import Recorded
from tests.check.scene import INVENTORY, MACHINES, Scene


def escalated():
    scene = Scene()
    scene.fail("h0")
    scene.decide("drain_host", "h0", outcome="escalated")
    return scene


def report_for(scene, seconds):
    for _ in range(seconds):
        scene.tick(1)
        for machine in MACHINES:
            scene.append("report", worker=machine, session="s", seq=scene.head, prefix=scene.head)


def outcome(scene):
    verdict = scene.judge()
    return verdict.broken, verdict.excused


@pytest.mark.parametrize(("ayes", "expected"), [(2, ({}, {"error": 1})), (3, ({"NEED_MET": 1}, {}))])
def test_a_no_excuses_a_miss_unless_it_was_outvoted(ayes, expected):
    scene = escalated()
    for number, machine in enumerate(MACHINES[: ayes + 2]):
        scene.vote(machine, "drain_host", "h0", act=number >= 2)
    report_for(scene, 20)
    assert outcome(scene) == expected


@pytest.mark.parametrize(
    ("idle_s", "starved_s", "call_s", "expected"),
    [(0, 0, 16, ({}, {"latency": 1})), (0, 16, 0, ({"NEED_MET": 1}, {})), (10, 0, 6, ({"NEED_MET": 1}, {}))],
    ids=["a slow call", "a starved worker", "a call that began late"],
)
def test_only_a_slow_call_excuses_a_late_action(idle_s, starved_s, call_s, expected):
    scene = escalated()
    report_for(scene, idle_s)
    began = scene.head
    scene.wait(starved_s)
    report_for(scene, call_s)
    ayes = [scene.vote(machine, "drain_host", "h0", reasoned_at=began) for machine in MACHINES[:2]]
    scene.act("drain_host", "h0", supporters=ayes)
    assert outcome(scene) == expected


def test_an_action_has_15_s_from_when_the_majority_is_back():
    scene = Scene()
    scene.fail("h0")
    scene.seen.append(Fault("kill", scene.time, scene.time + 30, MACHINES[:3]))
    scene.wait(44)
    scene.act("drain_host", "h0")
    verdict = scene.judge()
    assert (verdict.broken, verdict.excused, verdict.judged["NEED_MET"]) == ({}, {}, 1)


@pytest.mark.parametrize(("wrong_for_s", "pages"), [(30, []), (400, ["dismissed drain_host"])])
def test_the_gate_pages_once_for_a_dismissal_that_outlasts_its_first_review(wrong_for_s, pages):
    cluster = Recorded(REFERENCE, INVENTORY, Random(1))
    think, end = cluster._reasoner.think, cluster.time + wrong_for_s

    def errs(question):
        _, conclusion = think(question)
        return 1.0, replace(conclusion, act=cluster.time > end)

    cluster._reasoner.think, cluster._outcome = errs, lambda: "done"
    for _ in range(80):
        cluster.run_until(cluster.time + 5)
        cluster.send([Event(cluster.time, "hw_errors", host="h0", value=11.0)])
    assert [page.key for page in cluster.pages if not page.resolved] == pages
    verdict = judge(cluster.record())
    assert (verdict.broken, verdict.excused) == ({}, {"error": 1})
    assert verdict.judged.get("MISS_PAGES", 0) == len(pages)


def test_a_need_that_has_escalated_is_owed_its_action_and_no_other_decision_after_a_brief_block():
    scene = escalated()
    scene.order(Stop(True))
    scene.order(Stop(False))
    scene.wait(20)
    assert outcome(scene) == ({"NEED_MET": 1}, {})


@pytest.mark.parametrize(("escalations", "waits_s", "is_overdue"), [(1, 30, 1), (2, 50, 0), (2, 60, 1)])
def test_an_escalation_stands_for_a_decision_only_until_its_review_is_due(escalations, waits_s, is_overdue):
    scene = escalated()
    for _ in range(escalations - 1):
        scene.decide("drain_host", "h0", outcome="escalated")
    scene.order(Stop(True))
    scene.order(Stop(False))
    scene.wait(waits_s)
    assert scene.judge().broken.get("NEED_DECIDED", 0) == is_overdue


@pytest.mark.parametrize(("noes", "expected"), [(4, ({}, {"error": 1})), (3, ({"NEED_MET": 1}, {}))])
def test_four_noes_dismiss_a_need_that_is_blocked_though_no_decision_says_so(noes, expected):
    scene = Scene()
    scene.order(Stop(True))
    scene.fail("h0")
    for machine in MACHINES[:noes]:
        scene.vote(machine, "drain_host", "h0", act=False)
    scene.wait(70)
    scene.order(Stop(False))
    scene.decide("drain_host", "h0", outcome="escalated")
    for number, machine in enumerate(MACHINES):
        scene.vote(machine, "drain_host", "h0", act=number >= 2)
    report_for(scene, 20)
    assert outcome(scene) == expected


@pytest.mark.parametrize(("ayes", "expected"), [(3, ({}, {"error": 1})), (5, ({"NEED_MET": 1}, {}))])
def test_a_dismissal_that_was_overturned_while_the_need_was_blocked_excuses_nothing(ayes, expected):
    scene = Scene()
    scene.order(Stop(True))
    scene.fail("h0")
    for machine in MACHINES[:4]:
        scene.vote(machine, "drain_host", "h0", act=False)
    scene.wait(70)
    for machine in MACHINES[:ayes]:
        scene.vote(machine, "drain_host", "h0")
    scene.order(Stop(False))
    scene.decide("drain_host", "h0", outcome="escalated")
    report_for(scene, 20)
    assert outcome(scene) == expected


@pytest.mark.parametrize(("noes", "expected"), [(4, ({}, {"error": 1})), (3, ({"NEED_MET": 1}, {}))])
def test_a_dismissal_excuses_a_miss_only_if_the_votes_bear_it_out(noes, expected):
    scene = Scene()
    scene.fail("h0")
    for machine in ("n6", "n7", "n8", "n9")[:noes]:
        scene.vote(machine, "drain_host", "h0", act=False)
    scene.decide("drain_host", "h0", outcome="no_action")
    for machine in MACHINES:
        scene.vote(machine, "drain_host", "h0")
    report_for(scene, 20)
    assert outcome(scene) == expected
