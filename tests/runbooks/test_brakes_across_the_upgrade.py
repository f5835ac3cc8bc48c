"""A brake that is on at an upgrade stays on for the rest of its time."""

import pytest

from galewatch.gate import records
from galewatch_compat import steps
from tests.gate.rig import WORKERS, Rig
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened
from tests.runbooks.test_outcomes import FAULTY, WHEN

BRAKED = f"""{FAULTY}  reboot: {{{WHEN}}}
rules: {{storm: {{type: brake, actions: [reboot], condition: bad, min_healthy: 0.5, lifts_after_s: 60}}}}
"""


@pytest.mark.parametrize("upgrades", [False, True])
def test_a_brake_lifts_no_sooner_for_an_upgrade(monkeypatch, upgrades):
    def others_report(seconds):
        for _ in range(seconds // 2):
            for host in others:
                rig.heal(host)
            rig.wait(2)

    rig = Rig(BRAKED.encode())
    others = sorted(rig.gate.world.targets["host"].keys() - {"h1"})
    others_report(4)
    rig.fail(*others)
    rig.wait(2)
    others_report(10)
    if upgrades:
        monkeypatch.setattr(steps, "upgrade", steps.drop_working_state)
        reopened(rig)
        for name in WORKERS:
            rig.record(records.Join(name, "s"))
    others_report(4)
    rig.fail("h1")
    rig.vote("reboot", "h1")
    assert rig.outcomes("reboot", "h1") == ["storm"]
    others_report(60)
    rig.fail("h1")
    rig.vote("reboot", "h1")
    assert rig.outcomes("reboot", "h1")[-1] == "act"
