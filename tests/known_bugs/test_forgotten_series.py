"""The gate forgets a healthy series that has long been silent, and the checker does not."""

from galewatch_lab.check.api import Event
from galewatch_lab.check.judge import judge
from tests.check.test_stories import Story
from tests.known_bugs.staging import given, with_control


@with_control("has_a_past", False, True, "3981: the checker keeps the gap of a series that was forgotten")
def test_3981_a_late_series_that_returns_waits_only_as_long_as_a_new_one(has_a_past):
    """From seed 4 with `items backlogs`. The checker has it wait as long as it was away, not 15 s."""

    def scrape(times, late_s=22, **disks):
        for _ in range(times):
            ts = story.time - late_s
            story.send(
                [
                    Event(ts, "hw_errors", host="h0", value=value, labels={"disk": disk})
                    for disk, value in disks.items()
                ]
            )
            story.wait(5)

    story = Story()
    for late_s in (25, 22) if has_a_past else ():  # Its sender was gaining when it fell silent.
        scrape(1, late_s, a=0.0, b=0.0)
    scrape(24, a=0.0)
    scrape(6, a=0.0, b=0.0)
    scrape(4, a=0.0, b=20.0)
    given([decision.outcome for decision in story.decisions] == ["act"])
    broken = judge(story.record()).broken
    given(all(check.startswith("ADMISSIBLE") for check in broken))
    assert not broken
