"""What a scraper's repeats of a failing service's version cost the gate."""

from galewatch.evidence.verdicts import Judge
from tests.gate.rig import Rig


def verdicts_for_ten_repeats(monkeypatch):
    rig, judged, verdict = Rig(), [], Judge.verdict
    service = min(rig.gate.world.topology)

    def scrape(times):
        for _ in range(times):
            rig.errors(service, 0.5, instances=3)
            rig.send("deploy", None, text=rig.gate.world.topology.version_of(service), service=service)
            rig.wait(15)

    scrape(12)
    monkeypatch.setattr(Judge, "verdict", lambda *its: judged.append(its) or verdict(*its))
    scrape(10)
    return len(judged)


def test_a_failing_services_repeat_takes_at_most_one_verdict(monkeypatch):
    assert verdicts_for_ten_repeats(monkeypatch) <= 10
