"""What a webhook's 409 leads to in a log that was away, from the bytes of the answer to the gate."""

import pytest

from galewatch.actuators.base import Outcome
from galewatch.gate import records
from tests.actuators.test_webhook import ask, respond
from tests.executor.test_core import Scene, answers
from tests.gate.actions.test_fences import be_away

BUSY = b'{"error": "h5 is busy"}'


def refused(body, settled=Outcome.VOID, was_away=True):
    scene = Scene()
    if was_away:
        be_away(scene.rig)
    return scene.run(answers(ask("execute", respond(409, body))[0], settled), 10)


def what_stops(scene):
    if scene.act.ends_generation is not None:
        return "the cluster"
    return "the target" if scene.rig.gate.memory.controls.placed_on("host", "h5") else "nothing"


@pytest.mark.parametrize(
    ("body", "stopped"),
    [
        (b'{"fenced": true, "error": "too late"}', "the cluster"),
        (b"", "the cluster"),
        (b"{}", "the cluster"),
        (b"409: Conflict", "the cluster"),
        (b'{"detail": "Conflict", "ok": false}', "the cluster"),
        (b"<!doctype html><title>409 Conflict</title><p>A conflict happened.", "the cluster"),
        (b"its fence is below the target's highest, 7", "the cluster"),
        (b'{"error": "stale token"}', "the cluster"),
        (BUSY, "the target"),
        (b"another deploy is in progress", "the target"),
        (b'{"fenced": false, "error": "h5 is busy"}', "nothing"),
    ],
)
def test_only_a_409_that_seems_to_be_for_the_fence_stops_the_cluster(body, stopped):
    assert what_stops(refused(body)) == stopped
    assert what_stops(refused(body, was_away=False)) == "nothing"


@pytest.mark.parametrize("settled", [Outcome.VOID, Outcome.FAILED, Outcome.CANNOT_SETTLE])
def test_a_409_that_may_be_for_the_fence_lets_no_lost_action_be_repeated(settled):
    rig = (scene := refused(BUSY, settled)).rig
    assert scene.act.state == "failed"
    rig.wait(4000)
    assert (rig.request("drain_host", "h5").rule, rig.request("drain_host", "h25").outcome) == ("hold", "act")
    assert rig.record(records.Hold("host", "h5", False, author="ann", prefix=rig.head)).error is None
    assert not rig.gate.memory.controls.holds


def test_a_409_to_a_proxys_second_copy_holds_nothing():
    scene = refused(b"this attempt is known", Outcome.DONE)
    assert (scene.act.state, what_stops(scene)) == ("done", "nothing")


@pytest.mark.parametrize("state", ["void", "failed"])
@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize(("fenced", "stopped"), [("true", "the cluster"), ("false", "nothing")])
def test_whoever_settles_for_a_dead_caller_hears_of_its_low_fence(state, is_held, fenced, stopped):
    be_away((scene := Scene()).rig)
    scene.run(answers(None, None), 2)
    del scene.executors[scene.claimant]
    if is_held:
        scene.rig.record(records.Hold("host", "", True, select=("rack=r0",)))
    body = f'{{"state": "{state}", "fenced": {fenced}}}'.encode()
    assert what_stops(scene.run(answers(Outcome.DONE, ask("settle", respond(200, body))[0]), 20)) == stopped
