"""A deploy's notices may come in any order, but the gate keeps the reset that the first of them made."""

from msgspec.structs import replace

from galewatch_lab.check.policy import REFERENCE, Kind, Premise
from tests.check.test_stories import Story
from tests.known_bugs.staging import given, with_control


@with_control("earliest_comes_last", False, True, "3290: a notice that redates a deploy recounts no run")
def test_3290_an_action_is_not_undone_while_every_sample_is_bad(earliest_comes_last):
    """Two notices name v2. Three bad samples follow the earlier one, but only one follows the later."""
    actions = {
        "shed": Kind("service", [Premise("service_errors", "firing")]),
        "unshed": Kind("service", [Premise("service_errors", "clear")], undoes="shed"),
    }
    story = Story(replace(REFERENCE, actions=actions, rules={"hold_down": REFERENCE.rules["hold_down"]}))
    story.errors(0.1)
    story.until("shed", "done")
    story.wait(1)
    deployed = story.time
    if not earliest_comes_last:
        story.deploy("v2")
    story.errors(0.1, count=2)
    story.deploy("v2")
    if earliest_comes_last:
        story.deploy("v2", ago_s=story.time - deployed)
    story.errors(0.1, count=1)
    story.wait(60)
    given(story.actions)
    assert [action.kind for action in story.actions.values()] == ["shed"]
