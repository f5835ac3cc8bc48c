"""An open bug of scraped versions in an outage."""

import pytest

from galewatch.evidence.verdicts import Judge
from tests.gate.rig import Rig


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 462: a failing service's repeats are all judged again"
)
def test_462_a_failing_services_repeat_takes_at_most_one_verdict(monkeypatch):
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
    assert len(judged) <= 10
