"""Processes that share the replay reach the verdict that one does."""

from random import Random

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Stop
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE
from galewatch_lab.check.promises import Findings
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.replay import shares
from galewatch_lab.check.replay.independence import Share
from galewatch_lab.fleet.random_events import random_events
from galewatch_lab.fleet.random_policy import random_inventory, random_patch
from tests.check.rehearsed import START, Recorded, meddle, retract, with_short_windows
from tests.check.scene import Scene, edited
from tests.check.test_checks_can_fail import CASES, honest


@pytest.fixture
def in_shares(monkeypatch):
    """Only the replay has several processes. Starting the log's readers would take seconds each time."""
    divide = shares.replayed_in_shares

    def three(run, log, _, meanwhile):
        return divide(run, log, 3, meanwhile)

    def verdict(record):
        with monkeypatch.context() as patched:
            patched.setattr("galewatch_lab.check.judge.replayed_in_shares", three)
            return judge(record)

    return verdict


def comparable(verdict):
    needs = sorted(verdict.needs, key=lambda need: (need.position, need.kind, need.target))
    return replace(verdict, needs=needs, violations=[each.check for each in verdict.violations])


@pytest.mark.parametrize(("check", "saying", "doctor"), CASES)
def test_every_doctored_run_is_judged_alike(in_shares, check, saying, doctor):
    doctor(scene := honest())
    record = scene.record()
    assert comparable(in_shares(record)) == comparable(judge(record))


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 4, 7])
def test_the_real_gate_with_churn_and_orders_is_judged_alike(in_shares, seed):
    random = Random(seed)
    policy, inventory = replace(with_short_windows(random), unknown_after_s=600), random_inventory(random)
    cluster = Recorded(policy, inventory, random)
    for time, event in random_events(random, policy, inventory, (START, START + 150)):
        cluster.run_until(time)
        cluster.send([event])
        if random.random() < 0.005:
            cluster.change(random_patch(random, cluster.fleet.inventory(), inventory))
        if seed % 2 and random.random() < 0.01:
            meddle(cluster, random)
        if seed % 4 == 3 and random.random() < 0.005:
            retract(cluster, random, [event])
    record = cluster.record()
    whole = judge(record)
    assert shares.is_divisible(Log(record, 1, Findings()))
    assert whole.needs
    assert comparable(in_shares(record)) == comparable(whole)


def test_a_silent_host_of_another_share_still_blocks_a_drain(in_shares):
    assert not any(Share(number, 3).has("h4") and Share(number, 3).has("h9") for number in range(3))
    scene = Scene()
    scene.hardware("h9", 0)
    scene.wait(130)
    scene.fail("h4")
    scene.wait(20)
    assert in_shares(scene.record()).needs == []


@pytest.mark.parametrize(
    ("policy", "order", "is_divisible"),
    [
        (REFERENCE, None, True),
        (REFERENCE, Stop(True), True),
        (edited("actions", "drain_host", when=REFERENCE.actions["rollback_deploy"].when), None, False),
        (edited("rules", "rollback_budget", within_s=None), None, False),
    ],
)
def test_one_process_replays_subjects_that_bear_on_each_other(policy, order, is_divisible):
    scene = Scene(policy=policy)
    if order:
        scene.order(order)
    assert shares.is_divisible(Log(scene.record(), 1, Findings())) == is_divisible
