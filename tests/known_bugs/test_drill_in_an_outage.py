"""A drill whose original has two members down gets the same answers as a recovery from those two's disks."""

from tests.executor.test_drills import OldMembers, who_yields
from tests.known_bugs.staging import with_control


@with_control(
    "up", 4, 3, "2445: three members that ran on may be an original, or what a recovery left behind"
)
def test_2445_a_drill_that_is_resumed_on_a_shared_actuator_leaves_its_original_running(up):
    assert who_yields(OldMembers(up, range(2000))) == ["new"]
