"""Bug 2671: an action is judged on what the gate last read, which may be ten seconds old."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check import api
from galewatch_lab.check.policy import REFERENCE, Kind
from tests.check.test_absences import ON_ERRORS, errors_of_pair, place
from tests.check.test_stories import Story


@pytest.mark.parametrize("well_s", [15, 1])
def test_an_action_helped_if_its_instance_is_back_and_well_when_it_is_judged(well_s):
    story = Story(replace(REFERENCE, actions={"reboot": Kind("host", ON_ERRORS, settles_s=60)}, rules={}))
    story.change(api.Patch(hosts=[api.Host("new", "r0")]))
    place(story, "new")
    errors_of_pair(story, 0.1, "new")
    reboot = story.until("reboot", "done")
    place(story)
    place(story, "new")
    story.run_until(reboot.finished + 60 - well_s)
    errors_of_pair(story, 0.0, "new")
    story.wait(30)
    assert story.outcomes[reboot.number] == "helped"
