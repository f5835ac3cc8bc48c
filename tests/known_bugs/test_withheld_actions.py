"""Stories in which the gate holds back, although the log allows an action or the checker requires one."""

import pytest

from galewatch.gate import records
from galewatch.lab.check import api
from galewatch.lab.check.judge import judge
from galewatch.replica.reasoner import Conclusion
from tests.check.test_stories import Story
from tests.gate.deploys.test_spikes_in_verdicts import outcomes
from tests.known_bugs.test_disagreements import bug


def violations_with_no_action(story):
    story.hardware(5, 25)  # Between the thresholds, so that it only keeps the log going.
    if any(act.state == "done" for act in story.actions.values()):
        pytest.fail("the gate has acted")
    return judge(story.record()).violations


@bug("1140: an instance's samples after the next notice count only once they are two minutes old")
def test_1140_a_later_healthy_sample_ends_an_instances_doubt():
    assert outcomes(0.12, values_of_the_last_pod=[0.12]) == ["act"]


class QuickNoes:
    """Four of the ten replicas say no. The others say yes, and take longer."""

    def think(self, question):
        act = question.replica not in ("g2/r1", "g2/r2", "g2/r3", "g2/r4")
        return 6.0 if act else 4.0, Conclusion(act, question.params, "", [])


@bug("1142: the checker counts the ayes that came after a dismissal")
def test_1142_four_noes_excuse_a_miss_although_more_ayes_follow():
    story = Story()
    story._reasoner = QuickNoes()
    story.wait(1)
    story.send([api.Event(story.time - ago_s, "hw_errors", host="h7", value=20.0) for ago_s in (0.2, 0.1, 0)])
    assert violations_with_no_action(story) == []


@bug("1161: the checker applies a stop before an approval that ran out by the stop's own entry")
def test_1161_an_approval_that_ran_out_just_before_a_stop_is_a_veto(monkeypatch):
    story = Story()
    story.order(records.SetMode("drain_host", "approve", 30))
    story.hardware(20, 3)
    story.until("drain_host", "pending")
    story.wait(29)
    with monkeypatch.context() as outage:
        outage.setattr(story, "_tick", lambda: None)
        story.wait(1.5)
    story.order(records.Stop(stopped=True))
    story.order(records.Stop(stopped=False))
    story.hardware(20, 25)
    assert violations_with_no_action(story) == []
