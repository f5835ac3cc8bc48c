"""What an action's end records, and when one that does not end is aborted."""

import pytest

from galewatch.gate import records
from galewatch.gate.decider.endings import OVERDUE
from tests.runbooks.test_outcomes import WHEN, rig_with


def claimed():
    rig = rig_with(f"clean: {{{WHEN}, timeout_s: 65}}")
    rig.request("clean", "h2")
    rig.claim(act := rig.last_act())
    return rig, act


@pytest.mark.parametrize("note", ["a pod stays", ""])
def test_a_done_action_has_the_note_that_it_ended_with(note):
    rig, act = claimed()
    rig.record(records.Result(act.id, act.attempt, "e", "started", note="blocked: by a budget"))
    rig.record(records.Result(act.id, act.attempt, "e", "done", note=note))
    assert (act.state, act.note) == ("done", note)


def test_an_unknown_action_is_aborted_at_its_deadline():
    rig, act = claimed()
    rig.result(act, "unknown")
    rig.wait(64)
    assert not act.abort
    rig.wait(2)
    assert act.abort == OVERDUE
