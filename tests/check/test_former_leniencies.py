"""Wrong actions that the checker once let pass."""

from unittest import mock

import pytest
from msgspec.structs import replace

from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE, Budget, Kind, Premise, Signal
from tests.check.scene import Scene
from tests.check.test_absences import ON_ERRORS, errors_of_pair, place
from tests.check.test_stories import Story
from tests.check.test_traced_histories import cool


@pytest.mark.parametrize("cleared", [["heat"], ["heat", "hw_errors"]])
def test_a_joint_symptom_that_was_acted_on_lasts_while_any_premise_fires(cleared):
    """A retraction leaves it open whether the symptom came, until the agent acts."""

    def send(host, signal, *values):
        scene.send(*({"host": host, "signal": signal, "value": value} for value in values))

    hot = replace(REFERENCE.conditions["host_faulty"], signal="heat")
    policy = replace(
        REFERENCE,
        signals=REFERENCE.signals | {"heat": Signal("host")},
        conditions=REFERENCE.conditions | {"hot": hot},
        actions={"reboot": Kind("host", [Premise("host_faulty", "firing"), Premise("hot", "firing")])},
        rules={"one": Budget("reboot", "fleet", 0, at_least=1)},
    )
    scene = Scene(policy=policy)
    send("h7", "heat", 20, 20, 20, 20)
    scene.retract("heat", "h7", scene.head)
    scene.fail("h7")
    scene.act("reboot", "h7")
    for signal in cleared:
        send("h7", signal, 0, 0, 0)
    send("h8", "heat", 20, 20, 20)
    scene.fail("h8")
    scene.act("reboot", "h8")
    assert list(scene.judge().broken) == ["COMPATIBLE"] * (len(cleared) == 1)


def emptied_under_two_drains():
    recovered = [replace(ON_ERRORS[0], state="clear")]
    rivals = {"evict": Kind("host", ON_ERRORS), "unevict": Kind("host", recovered, undoes="evict")}
    story = Story(replace(REFERENCE, actions=REFERENCE.actions | rivals, rules={}))
    story.change(api.Patch(hosts=[api.Host("new", "r0")]))
    place(story, "new")
    story.samples("hw_errors", 20, 3, {"host": "new"})
    story.until("drain_host", "done")
    errors_of_pair(story, 0.1, "new")
    story.until("evict", "done")
    place(story)
    return cool(story)


def test_no_undo_follows_the_departure_of_another_drains_last_failing_instance():
    assert emptied_under_two_drains().taken() == [("drain_host", "new"), ("evict", "new")]
    with mock.patch("galewatch.gate.decider.effects.Effects.other_cause", return_value=None):
        assert "OTHER_CAUSE" in judge(emptied_under_two_drains().record()).broken
