"""An undo that waits for another cause should page, unless that cause has an action or a page of its own."""

from msgspec.structs import replace

from galewatch_lab.check import api
from galewatch_lab.check.policy import REFERENCE, Kind, Premise, Signal
from tests.check.test_stories import Story


def test_a_host_that_is_kept_drained_by_a_kind_which_is_not_needed_pages():
    faulty = REFERENCE.conditions["host_faulty"]
    cooling = {
        "cool": Kind("host", [Premise("hot", "firing"), Premise("busy", "clear")]),
        "uncool": Kind("host", [Premise("hot", "clear")], undoes="cool"),
    }
    story = Story(
        replace(
            REFERENCE,
            signals=REFERENCE.signals | {name: Signal("host") for name in ("hot", "busy")},
            conditions=REFERENCE.conditions
            | {name: replace(faulty, signal=name) for name in ("hot", "busy")},
            actions=REFERENCE.actions | cooling,
        )
    )
    for second in range(200):
        story.wait(1)
        values = {"hw_errors": 20.0 * (second < 10), "hot": 20.0 * (second > 5), "busy": 20.0}
        story.send([api.Event(story.time, name, host="h7", value=value) for name, value in values.items()])
    assert story.taken() == [("drain_host", "h7")]
