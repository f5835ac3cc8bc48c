"""Real executors against a real gate, with a target that the test plays."""

from collections import Counter

import pytest

from galewatch.actuators.base import Outcome
from galewatch.cluster.config import Machine
from galewatch.executor.core import Executor
from galewatch.gate.api import Work
from tests.gate.rig import Rig


def run(answer, seconds=120):
    """`answer(call, now)` gives an outcome, or nothing to keep the call waiting."""
    rig = Rig()
    rig.request("drain_host", "h5")
    act, calls, waiting = rig.last_act(), Counter(), []
    executors = [Executor(Machine(f"n{zone}", "localhost", 1, zone, True), "x") for zone in range(2)]
    heard = None
    for now in (step / 10 for step in range(seconds * 10)):
        news, heard = heard != len(rig.entries), len(rig.entries)
        for executor in executors:
            if news:
                copy = type(act)(**{name: getattr(act, name) for name in act.__struct_fields__})
                executor.see(Work(heard, False, [copy], None, True, [0, 1], 2), now)
            records, started = executor.step(now)
            for record in records:
                rig.record(record)
            calls.update((call.verb, call.attempt.attempt) for call in started)
            waiting += [(executor, call) for call in started]
        for executor, call in list(waiting):
            if outcome := answer(call, now):
                waiting.remove((executor, call))
                executor.learn(call, outcome, now)
    return act, calls


def test_an_unknown_outcome_is_asked_about_rarely():
    act, calls = run(lambda call, _: Outcome.LOST if call.verb == "execute" else Outcome.CANNOT_SETTLE)
    assert (act.state, calls["execute", 1]) == ("unknown", 1)
    assert 2 <= calls["settle", 1] <= 12


def test_a_late_answer_from_a_target_that_cannot_settle_ends_the_action():
    act, calls = run(
        lambda call, now: Outcome.CANNOT_SETTLE if call.verb == "settle" else now > 40 and Outcome.DONE
    )
    assert (act.state, calls["execute", 1]) == ("done", 1)
    assert calls["settle", 1]


@pytest.mark.parametrize("void_answered_at", [0, 30])
def test_a_hanging_call_is_voided_and_tried_again_even_if_it_is_refused_first(void_answered_at):
    def answer(call, now):
        if call.verb == "settle":
            return now > void_answered_at and Outcome.VOID
        return Outcome.DONE if call.attempt.attempt == 2 else now > 20 and Outcome.REFUSED

    act, calls = run(answer)
    assert (act.state, calls["execute", 1], calls["execute", 2]) == ("done", 1, 1)
