"""A retraction can bring a veto back while a deploy's reset makes the symptom read clear."""

import pytest
from msgspec.structs import replace

from galewatch.gate import records
from galewatch_lab.check.policy import REFERENCE, Kind
from tests.check.test_absences import ON_ERRORS
from tests.check.test_stories import Story


@pytest.mark.parametrize("healthy_s", [0, 2, 30])
@pytest.mark.parametrize("is_deployed", [False, True])
def test_only_a_whole_healthy_run_ends_it_again(is_deployed, healthy_s):
    def errors(value, seconds):
        for _ in range(seconds):
            story.errors(value, 1, ["h0"])
            story.wait(0.9)

    recovered = [replace(ON_ERRORS[0], state="clear")]
    actions = {
        "drain_host": Kind("host", ON_ERRORS),
        "undrain_host": Kind("host", recovered, undoes="drain_host"),
    }
    story = Story(replace(REFERENCE, actions=actions, rules={}))
    errors(0.1, 3)
    story.until("drain_host", "done")
    story.request("undrain_host", "h0")
    story.until("undrain_host", "done")
    first = story.position
    errors(0.0, 4)
    if is_deployed:
        story.deploy("v2")
    errors(0.0, 2)
    story.retract("error_rate", {"host": "h0"}, first, story.position)
    errors(0.0, healthy_s)
    errors(0.1, 30)
    assert [kind for kind, _ in story.taken()][2:] == ["drain_host"] * (healthy_s == 30)


@pytest.mark.parametrize("retracts_a_bad_sample", [False, True])
def test_a_veto_stays_ended_if_its_recovery_was_never_retracted(retracts_a_bad_sample):
    """Bug 3240. A person undoes a drain after the host has healed. Only other samples are retracted."""
    story = Story(replace(REFERENCE, rules={}))
    story.order(records.SetMode("undrain_host", "shadow"))
    story.hardware(20, 3)
    story.until("drain_host", "done")
    story.hardware(20, 1)
    if retracts_a_bad_sample:
        story.retract("hw_errors", {"host": "h7"}, 1, story.position)
    story.hardware(0, 8)
    story.order(records.SetMode("undrain_host", "approve", 600))
    story.order(records.Request("undrain_host", "h7", story.position, author="ada"))
    story.wait(5)
    story.order(records.Stop(True))
    story.hardware(20, 8)
    first = story.position
    story.hardware(0, 3)
    story.retract("hw_errors", {"host": "h7"}, first, story.position)
    story.order(records.Stop(False))
    story.hardware(20, 20)
    assert [act.kind for act in story.actions.values() if act.state == "done"].count("drain_host") == 2
