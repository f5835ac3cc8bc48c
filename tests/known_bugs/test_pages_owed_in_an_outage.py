"""The checker demands a page that no machine could have sent."""

from tests.check.scene import MACHINES, Scene
from tests.check.test_checks_can_fail import cut_off, unpaged, waiting_drain
from tests.known_bugs.staging import given, with_control


@with_control("is_paged", True, False, "3845: a page is owed however briefly its action waited")
def test_3845_no_page_is_owed_for_an_approval_that_waited_only_while_nothing_could_be_sent(is_paged):
    scene = Scene()
    drain = waiting_drain(scene)
    cut_off(scene, MACHINES[:3], 3)
    scene.wait(3)
    scene.hardware("h0", 0, 0, 0)
    scene.finish(drain, "cancelled")
    if is_paged:
        scene.paged(f"approve {drain.action.id}")
    unpaged(scene)
    scene.wait(10)
    broken = scene.judge().broken
    given(broken.keys() <= {"APPROVAL_PAGES"})
    assert not broken
