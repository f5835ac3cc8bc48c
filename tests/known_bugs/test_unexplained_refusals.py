"""A log that was put back must stop at a refused fence, but a webhook need not say that it was the fence."""

from tests.actuators.test_webhook import ask, respond
from tests.executor.test_conflicts import refused, what_stops
from tests.executor.test_core import Scene, answers
from tests.gate.actions.test_fences import be_away
from tests.known_bugs.staging import given, with_control


@with_control("state", "void", "failed", "1113: a refused attempt that is settled as `failed` hides the loss")
def test_1113_the_cluster_stops_although_the_caller_died_before_it_read_the_refusal(state):
    be_away((scene := Scene()).rig)
    scene.run(answers(None, None), 2)
    given(scene.calls("execute"))
    del scene.executors[scene.claimant]
    refusal = ask("execute", respond(409, b"its fence is too low"))[0]
    settled = ask("settle", respond(200, f'{{"state": "{state}"}}'.encode()))[0]
    scene.run(answers(refusal, settled), 40)
    given(scene.calls("settle"))
    assert what_stops(scene) == "the cluster"


@with_control("words", "stale", "expired", "632: a fence's refusal in other words holds only its target")
def test_632_the_cluster_stops_however_a_webhook_words_a_low_fence(words):
    scene = refused(f'{{"error": "the token is {words}"}}'.encode())
    given(what_stops(scene) != "nothing")
    assert what_stops(scene) == "the cluster"
