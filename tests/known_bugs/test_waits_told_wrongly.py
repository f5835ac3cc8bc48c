"""What `why` says of a `wait_for` rule, and what a trial in shadow shows of one."""

from galewatch.gate import records
from tests.gate.commons.test_waits import WaitRig
from tests.known_bugs.staging import given, with_control
from tests.runbooks.test_prospects import why


@with_control(
    "waits_early", False, True, "5093: `why` repeats the decision, and the same rule makes no new one"
)
def test_5093_why_gives_todays_reason_for_a_wait(waits_early):
    rig = WaitRig()
    rig.ceph(0, 0, 0)
    rig.request("drain", "h1")
    action = rig.last_act()
    if waits_early:
        rig.blocker("h2")
    rig.ceph(2, 2, 2)
    rig.finish(action)
    rig.wait(150)
    given(rig.blocker("h2") == "ceph_ok" and not rig.live)
    assert "unwell is firing" in why(rig, "drain", "h2")


@with_control("mode", "live", "shadow", "5093: a shadow is neither unfinished nor an end to wait after")
def test_5093_a_second_drain_awaits_a_healthy_run_after_the_first(mode):
    rig = WaitRig()
    rig.record(records.SetMode("drain", mode))
    rig.ceph(0, 0, 0)
    rig.fail("h1", "h12")
    given(rig.vote("drain", "h1")[-1] == "act")
    assert "act" not in rig.vote("drain", "h12")
