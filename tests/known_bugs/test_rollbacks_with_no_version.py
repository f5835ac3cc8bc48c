"""Bug 2410: before 0.9.0, neither a rollback nor its service's departure recorded the version."""

from galewatch.gate.arbiter.targets import TargetState
from tests.gate.orders.test_returned_services import leave_and_return, vote
from tests.gate.rig import Rig
from tests.known_bugs.staging import given, with_control


@with_control("left_before_the_upgrade", False, True, "2410: nothing says which version was rolled back")
def test_2410_a_resent_notice_repeats_no_earlier_releases_rollback(monkeypatch, left_before_the_upgrade):
    (rig := Rig()).bad_deploy("s4", "v2")
    rig.wait(10)
    given(vote(rig) == ["act"])
    with monkeypatch.context() as patch:
        patch.setattr("galewatch.gate.arbiter.lifecycle._reverted", lambda _: "")
        rig.finish()
        if left_before_the_upgrade:
            patch.setattr(TargetState, "undone_by", lambda *_: "")
        leave_and_return(rig)
    rig.wait(1)
    rig.send("deploy", None, service="s4", text="v2", age_s=13)
    rig.errors("s4")
    assert vote(rig).count("act") == 1
