"""A notice that repeats a version which was rolled back is a deploy, and no earlier vote outlasts it."""

import pytest

from galewatch.gate import records
from galewatch_lab.check.policy import REFERENCE
from tests.check.scene import edited
from tests.check.test_stories import WEB, Story


def with_votes_for_held_drains(rolled_back):
    story = Story(edited("actions", "drain_host", when=REFERENCE.actions["rollback_deploy"].when))
    story.order(records.Hold("service", "web", not rolled_back))
    story.order(records.SetMode("undrain_host", "shadow"))
    for host in WEB:
        story.order(records.Hold("host", host, True))
    story.deploy("v2")
    story.errors(0.1)
    story.wait(12)
    return story


def calls_behind_the_drain(story):
    """Releases h0, which is drained with no escalation. Returns where its supporters' calls began."""
    story.order(records.Hold("host", "h0", False))
    story.wait(10)
    *_, last = decided = [one for one in story.decisions if (one.kind, one.subject) == ("drain_host", "h0")]
    assert last.outcome == "act" and all(one.outcome != "escalated" for one in decided), decided
    assert ("drain_host", "h0") in story.taken()
    return [voter.reasoned_at for voter in last.supporters]


@pytest.mark.parametrize("notice_is_late", [False, True])
def test_the_replicas_vote_again_after_a_redeploy(notice_is_late):
    """A late notice finds a whole run after its date, so the symptoms are never void."""
    story = with_votes_for_held_drains(rolled_back=True)
    before = story.position
    if notice_is_late:
        story.errors(0.1)
        story.deploy("v2", ago_s=1)
    else:
        story.deploy("v2")
        story.wait(1)
        story.errors(0.1)
    story.order(records.Hold("service", "web", True))
    assert min(calls_behind_the_drain(story)) > before


def test_a_mere_repeat_leaves_the_votes():
    story = with_votes_for_held_drains(rolled_back=False)
    before = story.position
    story.deploy("v2")
    story.errors(0.1)
    assert min(calls_behind_the_drain(story)) < before
