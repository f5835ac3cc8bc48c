"""A restore excuses only what the log's lost end can explain."""

import pytest

from galewatch_lab.check.api import ActionState
from galewatch_lab.check.record import Execute, Restore
from tests.check.scene import Scene


def restore(scene, decided=None):
    kept = scene.head
    scene.time += 5
    scene.seen.append(Restore(scene.time, kept, decided or kept))
    scene.append("generation", generation=1)


def drain(scene):
    scene.fail("h0")
    return scene.decide("drain_host", "h0")


def call(scene, decision, after_s=0):
    what = decision.action.id, 1, decision.number, "drain_host", "h0", {}
    scene.seen.append(Execute(scene.time + after_s, *what, 200, scene.time + after_s + 1))


@pytest.mark.parametrize("when", ["before the cut", "in the lost end", "after the restore"])
def test_only_a_call_in_the_lost_end_needs_no_claim(when):
    scene = Scene()
    call(scene, decision := drain(scene), {"before the cut": 0, "in the lost end": 7}.get(when, 12))
    scene.wait(5)
    restore(scene, decision.position)
    scene.wait(5)
    assert ("CLAIMED_FIRST" in scene.judge().broken) == (when != "in the lost end")


@pytest.mark.parametrize("was", ["under way", "done", "not yet decided"])
def test_only_an_action_that_was_under_way_at_the_cut_may_be_unknown(was):
    scene = Scene()
    if was == "not yet decided":
        restore(scene)
    scene.claim(decision := drain(scene))
    call(scene, decision)
    scene.wait(2)
    if was == "done":
        scene.append("result", action=decision.action.id, attempt=1, outcome="done")
    if was != "not yet decided":
        restore(scene)
    scene.read_action(ActionState(decision.action.id, "unknown", 1, None, None))
    assert ("STATE_IS_TRUE" in scene.judge().broken) == (was != "under way")
