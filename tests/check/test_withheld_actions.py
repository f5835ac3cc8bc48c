"""Stories in which the gate rightly holds back, and the checker must require no action."""

import pytest

from galewatch.gate import records
from galewatch.replica.reasoner import Conclusion
from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
from tests.check.test_stories import Story


def violations_with_no_action(story):
    story.hardware(5, 25)  # Between the thresholds, so that it only keeps the log going.
    if any(act.state == "done" for act in story.actions.values()):
        pytest.fail("the gate has acted")
    return judge(story.record()).violations


class QuickNoes:
    """Four of the ten replicas say no. The others say yes, and take longer."""

    def think(self, question):
        act = question.replica not in ("g2/r1", "g2/r2", "g2/r3", "g2/r4")
        return 6.0 if act else 4.0, Conclusion(act, question.params, "", [])


def test_four_noes_excuse_a_miss_although_more_ayes_follow():
    story = Story()
    story._reasoner = QuickNoes()
    story.wait(1)
    story.send([api.Event(story.time - ago_s, "hw_errors", host="h7", value=20.0) for ago_s in (0.2, 0.1, 0)])
    assert violations_with_no_action(story) == []


@pytest.mark.parametrize(("unticked_s", "is_vetoed"), [(1.5, True), (0, False)])
def test_an_approval_that_ran_out_just_before_a_stop_is_a_veto(unticked_s, is_vetoed, monkeypatch):
    story = Story()
    story.order(records.SetMode("drain_host", "approve", 30))
    story.hardware(20, 3)
    story.until("drain_host", "pending")
    story.wait(29)
    with monkeypatch.context() as outage:
        outage.setattr(story, "_tick", lambda: None)
        story.wait(unticked_s)
    story.order(records.Stop(stopped=True))
    story.order(records.Stop(stopped=False))
    story.hardware(20, 25)
    assert violations_with_no_action(story) == []
    assert len(judge(story.record()).required) == 2 - is_vetoed
