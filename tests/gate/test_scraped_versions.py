"""A scraper repeats each service's version for ever, which must cost the gates little."""

from galewatch.evidence.verdicts import Judge
from tests.gate.rig import Rig


def test_a_healthy_services_repeats_are_not_judged_until_it_fails(monkeypatch):
    judged, verdict = [], Judge.verdict
    monkeypatch.setattr(Judge, "verdict", lambda *its: judged.append(its) or verdict(*its))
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
