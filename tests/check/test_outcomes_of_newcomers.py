"""A new instance's healthy samples change no state, so the gate must look for them."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check import api
from galewatch_lab.check.policy import REFERENCE, Kind
from tests.check.test_absences import ON_ERRORS, errors_of_pair, place
from tests.check.test_stories import Story


@pytest.mark.parametrize("away_s", [30, 48, 52, 55])
def test_an_action_has_helped_if_its_hosts_new_instance_is_well_when_it_is_judged(away_s):
    story = Story(replace(REFERENCE, actions={"reboot": Kind("host", ON_ERRORS)}, rules={}))
    story.change(api.Patch(hosts=[api.Host("new", "r0")]))
    place(story, "new")
    errors_of_pair(story, 0.1, "new")
    act = story.until("reboot", "done")
    place(story)
    story.wait(away_s)
    place(story, "new")
    errors_of_pair(story, 0.0, "new")
    story.wait(40)
    assert story.outcomes[act.number] == "helped"
