"""Bug 5484: a page's details are fixed when its source first gives it."""

from tests.gate.incidents.test_severities import POLICY, A, DutyRig
from tests.known_bugs.staging import given, with_control


@with_control(
    "is_standing", False, True, "5484: a source's requests are passed on only when their keys change"
)
def test_5484_a_page_follows_an_edit_that_raises_its_kinds_severity(is_standing):
    rig = DutyRig().await_approval()
    if is_standing:
        rig.fail("info", A[4])
        given(rig.heard("web") == "info")
    given(not rig.configure(POLICY.replace(b"severity: info", b"severity: critical")).error)
    rig.fail("info", A[4])
    rig.pass_time(15)
    assert rig.heard("web") == "critical"
