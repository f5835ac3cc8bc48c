"""What a scraper's repeats of a failing service's version cost the gate."""

import random

import pytest

from galewatch.evidence.deploys.judging.unanimous import Review
from galewatch.evidence.deploys.updates.deploys import Deploys
from galewatch.gate.shard.watches import NeedWatch
from tests.evidence.rationing import limit
from tests.gate.pods import ROLLBACK, Web
from tests.gate.rig import Rig


def calls_for_ten_repeats(monkeypatch, owner, method, values=(0.5,)):
    rig, calls, real = Rig(), [], getattr(owner, method)
    service = min(rig.gate.world.topology)

    def scrape(times):
        for turn in range(times):
            rig.errors(service, values[turn % len(values)], instances=3)
            rig.send("deploy", None, text=rig.gate.world.topology.version_of(service), service=service)
            rig.wait(15)

    scrape(12)
    monkeypatch.setattr(owner, method, lambda *its: calls.append(its) or real(*its))
    scrape(10)
    return len(calls)


def test_a_repeat_of_a_service_that_is_still_failing_is_only_noted(monkeypatch):
    assert calls_for_ten_repeats(monkeypatch, Review, "verdict") == 0


def test_a_repeat_of_a_service_whose_errors_come_and_go_takes_at_most_one_verdict(monkeypatch):
    assert 0 < calls_for_ten_repeats(monkeypatch, Review, "verdict", (0.5, 0)) <= 10


def test_repeats_of_a_failing_service_have_its_need_read_only_as_often_as_their_ration_allows(monkeypatch):
    limit(monkeypatch, "repeats", 1, per_s=1 / 50)
    assert 0 < calls_for_ten_repeats(monkeypatch, NeedWatch, "read") <= 8


def test_a_repeat_that_waits_for_its_turn_is_still_a_deploy_if_it_follows_a_rollback(monkeypatch):
    limit(monkeypatch, "repeats", 1, per_s=1 / 50)
    web = Web(3)

    def scrape(times):
        for _ in range(times):
            web.deploy("v2")
            web.scrape(bad=range(3))

    web.scrape(range(3))
    scrape(5)
    web.roll_back(("v2", "v1"))
    scrape(1)
    assert web.outcomes(*ROLLBACK)[-1] == "act"
    web.scrape(bad=range(3), times=30)
    assert web.outcomes(*ROLLBACK)[-2:] == ["act", "unless"]  # Since v1 was failing too.


@pytest.mark.parametrize("by_person", [False, True])
def test_a_redeploy_does_not_wait_behind_the_repeats_of_an_outage(by_person, monkeypatch):
    limit(monkeypatch, "repeats", 1, per_s=1 / 250)
    web = Web(3)
    web.scrape(range(3))
    for _ in range(5):
        web.deploy("v2")
        web.scrape(bad=range(3))
    if by_person:
        assert web.request(*ROLLBACK, params={"from": "v2", "to": "v1"}).action
        web.finish()
    else:
        web.roll_back(("v2", "v1"))
    web.scrape(bad=range(3))
    web.deploy("v2")
    web.scrape(bad=range(3), times=6)
    assert web.outcomes(*ROLLBACK)[-1] == "unless"  # Since v1 was failing too.


@pytest.mark.parametrize("seed", range(60))
def test_a_repeat_that_is_only_noted_has_the_failures_that_judging_it_would_find(seed, monkeypatch):
    def failures():
        r, web, found = random.Random(seed), Web(3), []
        is_bad, age_s = [True] * 3, r.choice([0, 0, 7, 30])
        web.scrape(range(3), times=20)
        for _ in range(25):
            is_bad = [one if r.random() < 0.8 else r.random() < 0.7 for one in is_bad]
            good, bad = ([host for host in range(3) if is_bad[host] == its] for its in (False, True))
            web.scrape(good, bad, times=r.choice([1, 3, 4]))
            web.deploy("v1", age_s)
            web.wait(0.1)
            found.append([one.failing for one in web.gate.observations.notices("web")])
        return found

    noted = failures()
    monkeypatch.setattr(Deploys, "take_if_idle", lambda *_: False)
    assert noted == failures()
