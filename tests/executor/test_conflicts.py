"""In a log that was away, only `"fenced": false` clears a refusal: from an answer's bytes to the gate."""

import json
import random

import pytest

from galewatch.actuators.base import Outcome
from galewatch.gate import records
from tests.actuators.test_webhook import ask, respond
from tests.executor.test_core import Scene, answers
from tests.gate.actions.test_fences import be_away

CLEARED = b'{"fenced": false, "error": "h5 is busy"}'
WORDS = "busy", "stale", "expired", "fence", "fenced", "false", "Conflict", "another deploy", "<html>", ""


def settlement(**fields):
    return ask("settle", respond(200, json.dumps(fields).encode()))[0]


def refused(body, settled=Outcome.VOID, was_away=True):
    scene = Scene()
    if was_away:
        be_away(scene.rig)
    return scene.run(answers(ask("execute", respond(409, body))[0], settled), 10)


def with_a_dead_caller(was_away=True):
    scene = Scene()
    if was_away:
        be_away(scene.rig)
    scene.run(answers(None, None), 2)
    assert scene.calls("execute")
    del scene.executors[scene.claimant]
    return scene


def stops_the_cluster(scene):
    return scene.act.ends_generation is not None


@pytest.mark.parametrize("seed", range(30))
def test_any_body_without_the_field_stops_the_cluster(seed):
    rng = random.Random(seed)
    words = " ".join(rng.sample(WORDS, rng.randint(0, 3)))
    fields = {rng.choice(["error", "message", "note"]): words}
    fenced = rng.choice([{}, {}, {"fenced": rng.choice([True, None, 0, "false"])}, {"x": {"fenced": False}}])
    body = rng.choice([words, json.dumps(fields | fenced), json.dumps([{"fenced": False}])]).encode()
    assert stops_the_cluster(refused(body))
    assert not stops_the_cluster(refused(body, was_away=False))
    assert not stops_the_cluster(refused(json.dumps(fields | {"fenced": False}).encode()))


@pytest.mark.parametrize("state", ["void", "failed", "unknown"])
def test_a_refusal_that_was_cleared_fails_only_its_action_however_it_is_settled(state):
    scene = refused(CLEARED, settlement(state=state))
    assert (scene.act.state, stops_the_cluster(scene)) == ("failed", False)
    assert not scene.rig.gate.memory.controls.holds


def test_a_409_to_a_proxys_second_copy_stops_nothing():
    scene = refused(CLEARED, Outcome.DONE)
    assert (scene.act.state, stops_the_cluster(scene)) == ("done", False)


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize(
    ("state", "fields", "stops"),
    [
        ("void", {"fenced": True}, True),
        ("void", {"fenced": False}, False),
        ("void", {}, False),
        ("failed", {"fenced": True}, True),
        ("failed", {"fenced": False}, False),
        ("failed", {"fenced": "no"}, True),
        ("failed", {}, True),
    ],
)
def test_whoever_settles_for_a_dead_caller_hears_of_its_low_fence(is_held, state, fields, stops):
    for was_away in True, False:
        scene = with_a_dead_caller(was_away)
        if is_held:
            scene.rig.record(records.Hold("host", "", True, select=("rack=r0",)))
        scene.run(answers(Outcome.DONE, settlement(state=state, **fields)), 20)
        assert stops_the_cluster(scene) == (stops and was_away)


def test_the_attempt_after_a_void_one_gets_the_refusal():
    refusal = ask("execute", respond(409, b"its fence is too low"))[0]
    assert stops_the_cluster(with_a_dead_caller().run(answers(refusal, settlement(state="void")), 40))


def test_an_attempt_that_was_seen_to_start_may_fail():
    be_away((scene := Scene()).rig)
    scene.run(answers(Outcome.RUNNING, settlement(state="failed")), 20)
    assert (scene.act.state, stops_the_cluster(scene)) == ("failed", False)


def test_so_may_one_whose_start_only_its_caller_saw():
    """The call to execute hangs until it is being settled, and then both answers come at once."""
    be_away((scene := Scene()).rig)
    answer = answers(Outcome.RUNNING, settlement(state="failed"))
    scene.run(lambda *asked: scene.calls("settle") and answer(*asked), 60)
    assert (scene.act.state, scene.act.started, stops_the_cluster(scene)) == ("failed", False, False)
