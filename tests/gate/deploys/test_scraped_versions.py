"""A scraper repeats each service's version for ever, which must cost the gates little."""

import pytest

from galewatch.evidence.deploys.judging.unanimous import Review
from galewatch.evidence.deploys.storage.ledger import BLANK
from galewatch.evidence.deploys.updates.deploys import Deploys
from tests.evidence import histories
from tests.gate.rig import Rig


def test_a_healthy_services_repeats_are_not_judged_until_it_fails(monkeypatch):
    judged, verdict = [], Review.verdict
    monkeypatch.setattr(Review, "verdict", lambda *its: judged.append(its) or verdict(*its))
    rig = Rig()
    service = min(rig.gate.world.topology)
    version = rig.gate.world.topology.version_of(service)
    for _ in range(16):
        rig.errors(service, 0)
        rig.send("deploy", None, text=version, service=service)
        rig.wait(15)
    assert not judged
    rig.errors(service)
    rig.send("deploy", None, text=version, service=service)
    rig.wait(1)
    assert judged


@pytest.mark.parametrize("past", ["none", "deploy", "errors", "silence"])
def test_whatever_its_past_a_service_that_is_well_has_its_repeats_only_noted(past, monkeypatch):
    rig, work, derive, verdict = Rig(), [], Deploys.derive, Review.verdict
    service = min(rig.gate.world.topology)
    version = "v2" if past == "deploy" else rig.gate.world.topology.version_of(service)

    def scrape(times, value=0):
        for _ in range(times):
            rig.errors(service, value, instances=3)
            rig.send("deploy", None, text=version, service=service)
            rig.wait(15)

    scrape(3, 0.5 * (past == "errors"))
    scrape(3)
    monkeypatch.setattr(Review, "verdict", lambda *its: work.append("verdict") or verdict(*its))
    monkeypatch.setattr(Deploys, "derive", lambda *its: work.append("timeline") or derive(*its))
    rig.wait(150 * (past == "silence"))
    scrape(16)
    assert not work
    assert rig.gate.observations.notices(service)[-1].ts == pytest.approx(rig.time - 15)


@pytest.mark.parametrize(("value", "is_judged"), [(0, False), (0.5, True)])
def test_an_instance_that_moves_has_the_repeats_judged_only_if_it_was_failing(value, is_judged, monkeypatch):
    rig, judged, verdict = Rig(), [], Review.verdict
    service = min(topology := rig.gate.world.topology)
    for _ in range(14):
        rig.errors(service, 0, instances=3)
        rig.send("deploy", None, text=topology.version_of(service), service=service)
        rig.wait(15)
    rig.errors(service, value, instances=1)
    rig.wait(1)
    monkeypatch.setattr(Review, "verdict", lambda *its: judged.append(its) or verdict(*its))
    hosts = topology[service].hosts
    rig.move(service, *hosts[1:], min({host.id for host in topology.inventory().hosts} - set(hosts)))
    rig.wait(1)
    assert bool(judged) == is_judged


@pytest.mark.parametrize(
    "seed", [seed for seed in range(80) if "repeat" in str(histories.story(seed).events)]
)
def test_a_repeat_that_is_only_noted_leaves_the_timeline_and_the_rollback_as_they_would_be(seed, monkeypatch):
    take_if_idle = Deploys.take_if_idle

    def checked(deploys, series, new, position):
        observations = deploys._observations
        if not take_if_idle(deploys, series, new, position):
            return False
        noted, ledger = (
            observations.histories.by_series[series],
            observations.histories.ledgers.get(series, BLANK),
        )
        observations.deploys.derive(series, noted, noted, ledger, position)
        assert observations.histories.by_series[series] == noted
        return True

    monkeypatch.setattr(Deploys, "take_if_idle", checked)
    outcome = histories.outcome(seed)
    monkeypatch.setattr(Deploys, "take_if_idle", lambda *_: False)
    assert outcome == histories.outcome(seed)
