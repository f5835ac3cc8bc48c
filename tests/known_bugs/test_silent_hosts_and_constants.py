"""Bugs 2330 and 2331: the fixes of 2302 and 2270 each let too much through."""

import pytest

from tests.gate.rig import Rig
from tests.runbooks.asking import serving, states
from tests.runbooks.test_episodes import UNDRAIN
from tests.runbooks.test_outcomes import FAULTY, WHEN


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2330")
def test_a_host_that_never_came_back_from_its_reboot_stays_drained():
    text = FAULTY.replace("busy: {of: host}", "busy: {of: instance}")
    reboot = f"reboot: {{{WHEN.replace('bad', 'busy')}, settles_s: 1800}}"
    rig = Rig(f"{text}  drain: {{{WHEN}}}\n  {UNDRAIN}\n  {reboot}\n".encode())
    rig.patch(hosts=[{"id": "new", "rack": "r0"}])
    service = min(rig.gate.world.targets["service"])
    rig.move(service, "new", "h1")
    rig.fail("new")
    rig.do("drain", "new")
    rig.send("busy", 50, 50, 50, service=service, host="new")
    rig.do("reboot", "new")
    rig.wait(300)
    rig.heal("new")
    assert "act" not in rig.vote("undrain", "new")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2331")
def test_the_last_scrape_of_an_ended_series_does_not_pass_for_a_constant(tmp_path):
    text = 'label_replace(sum(irate(errs[10m])) or vector(0), "host", "h0", "", "")'
    with serving(tmp_path, {"errs": [0, 0, 0, 5000]}) as ask:
        assert "firing" not in states(ask, text, 600)
