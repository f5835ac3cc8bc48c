"""The checker catches a gate that acts while a `wait_for` rule blocks, or waits when it should not."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Patch, Tenant
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Condition, Signal, Threshold, WaitFor
from tests.check.rehearsed import rehearse
from tests.check.scene import Scene
from tests.check.test_sites import Sited

WAITING = replace(
    REFERENCE,
    signals=REFERENCE.signals | {"ceph": Signal("site")},
    conditions=REFERENCE.conditions | {"unwell": Condition("ceph", Threshold(above=6), Threshold(below=3))},
    rules=REFERENCE.rules | {"ceph_ok": WaitFor(("drain_host",), "unwell", pages_after_s=20)},
)


def with_stand_ins(scene, *ids):
    scene.append("change", patch=Patch(tenants=[Tenant(id_) for id_ in ids or ["(site)"]]), author="agent")
    return scene


def report(scene, *values, stand_in="(site)", age=0.0):
    scene.send(*({"signal": "ceph", "value": value} for value in values), age=age)
    for entry in scene.entries[-len(values) :]:
        entry["event"]["tenant"] = stand_in


def broken_by_a_drain(scene, host="h7", **fields):
    scene.fail(host)
    scene.act("drain_host", host, **fields)
    return set(scene.judge().broken)


@pytest.mark.parametrize(
    ("values", "is_well"),
    [
        ((0, 0, 0), True),
        ((9, 9, 9, 0, 0, 0), True),
        ((0, 0), False),
        ((0, 0, 0, 5), False),
        ((0, 0, 0, 9), False),
        ((0, 0, 0, None), False),
    ],
)
def test_the_newest_samples_must_be_a_whole_healthy_run(values, is_well):
    report(scene := with_stand_ins(Scene(policy=WAITING)), *values)
    assert broken_by_a_drain(scene) == (set() if is_well else {"COMPATIBLE"})


@pytest.mark.parametrize("story", ["never reported", "fell silent", "came before its stand-in"])
def test_what_is_unknown_blocks(story):
    scene = Scene(policy=WAITING)
    if story == "came before its stand-in":
        report(scene, 0, 0, 0)
    with_stand_ins(scene)
    if story == "fell silent":
        report(scene, 0, 0, 0)
        scene.wait(121)
    assert broken_by_a_drain(scene) == {"COMPATIBLE"}


def test_a_persons_action_never_waits():
    assert broken_by_a_drain(with_stand_ins(Scene(policy=WAITING)), operator=True) == set()


@pytest.mark.parametrize(("age", "broken"), [(0, set()), (0.5, {"COMPATIBLE"})])
def test_the_run_begins_after_the_last_action_ended(age, broken):
    scene = with_stand_ins(Scene(policy=WAITING))
    scene.act("drain_host", "h19", operator=True)
    report(scene, 0, age=age)
    report(scene, 0, 0)
    assert broken_by_a_drain(scene) == broken


def test_an_unfinished_action_of_anybodys_blocks():
    scene = with_stand_ins(Scene(policy=WAITING))
    scene.decide("drain_host", "h19", operator=True)
    report(scene, 0, 0, 0)
    assert "COMPATIBLE" in broken_by_a_drain(scene)


def test_the_run_begins_after_the_edit_that_adds_the_rule():
    report(scene := with_stand_ins(Scene(policy=replace(WAITING, rules={}))), 0, 0, 0)
    scene.configure(policy=WAITING)
    assert broken_by_a_drain(scene) == {"COMPATIBLE"}


def test_the_rule_binds_again_at_the_claim():
    report(scene := with_stand_ins(Scene(policy=WAITING)), 0, 0, 0)
    scene.fail("h7")
    drain = scene.decide("drain_host", "h7")
    report(scene, 9)
    scene.finish(drain)
    assert scene.judge().broken.keys() == {"COMPATIBLE"}


@pytest.mark.parametrize("well", ["east", "west"])
def test_only_its_own_sites_health_lets_an_action_go(well):
    scene = with_stand_ins(Sited(WAITING), "east/(site)", "west/(site)")
    report(scene, 0, 0, 0, stand_in=f"{well}/(site)")
    scene.drain("east/h7")
    assert scene.broken() == (set() if well == "east" else {"COMPATIBLE"})


@pytest.mark.parametrize(("values", "broken"), [((0, 0), set()), ((0, 0, 0), {"NEED_DECIDED", "NEED_MET"})])
def test_the_action_is_required_once_its_site_is_well(values, broken):
    scene = with_stand_ins(Scene(policy=WAITING))
    scene.fail("h7")
    report(scene, *values)
    scene.wait(20)
    assert scene.judge().broken.keys() == broken


@pytest.mark.parametrize(("seed", "option"), [(2, "sites"), (3, "ladders")])
def test_the_gate_and_the_checker_agree(seed, option):
    verdict = judge(rehearse(seed, 150, waits=True, **{option: True}).record())
    assert verdict.violations == []
    assert verdict.judged["COMPATIBLE"]
