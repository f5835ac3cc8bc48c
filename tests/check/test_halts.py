"""The checker accepts the gate's halts and waits, and objects when one is taken out of the gate."""

from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from galewatch.gate import records
from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import Budget, Condition, Kind, Policy, Premise, Signal, Threshold
from tests.check.rehearsed import Recorded
from tests.check.scene import INVENTORY
from tests.check.test_runbooks import replaced

POLICY = Policy(
    1,
    {name: Signal("host") for name in ("down", "worn")},
    {name: Condition(name, fires=Threshold(above=1), clears=Threshold(below=1)) for name in ("down", "worn")},
    {
        "drain": Kind("host", [Premise("down", "firing")], settles_s=10),
        "undrain": Kind("host", [Premise("down", "clear")], undoes="drain"),
        "reset": Kind("host", [Premise("down", "firing")], settles_s=2, after="drain"),
        "evacuate": Kind("host", [Premise("worn", "firing")], settles_s=600, verb="drain_host"),
    },
)


class Host(Recorded):
    def __init__(self, *results, policy=POLICY):
        self.results = list(results)
        super().__init__(policy, INVENTORY, Random(1))

    def _outcome(self):
        return self.results.pop(0) if self.results else "done"

    def reads(self, seconds, down=2.0, worn=0.0):
        for _ in range(seconds):
            self.run_until(self.time + 1)
            values = {"down": down, "worn": worn}
            self.send([api.Event(self.time, name, host="h7", value=one) for name, one in values.items()])
        return self

    def until_the_drain_is(self, state):
        assert any([act.state for act in self.reads(1).actions.values()] == [state] for _ in range(20))
        return self


def refused():
    return Host("refused").reads(40)


def undone():
    host = Host().until_the_drain_is("done")
    host.request("undrain", "h7")
    return host.reads(40)


def stopped(result):
    host = Host(result).until_the_drain_is("claimed")
    host.order(records.Stop(stopped=True))
    host.reads(3).lift(records.Stop(stopped=False))
    return host.reads(60)


def evacuated():
    return Host().reads(12, worn=2.0).reads(30, down=0.0, worn=2.0)


def added():
    host, step = Host().reads(40), partial(Kind, "host", [Premise("down", "firing")], settles_s=2)
    more = {
        "save": step(),
        "drain": replace(POLICY.actions["drain"], after="save"),
        "fence": step(after="reset"),
    }
    host.edit(replace(POLICY, actions=POLICY.actions | more))
    host.lift(records.SetMode("fence", "live"))
    return host.reads(30)


@pytest.mark.parametrize(
    ("story", "rule", "answer", "check"),
    [
        (refused, "standings.Standings.halt", "", "IN_TURN"),
        (undone, "standings.Standings.halt", "", "IN_TURN"),
        (partial(stopped, "done"), "endings.Endings._was_only_held", False, "OUTCOME"),
        (partial(stopped, "failed"), "aftermath.ladders.Ladders.why_it_ends", None, "NO_BETTER_PAGES"),
        (added, "standings.Standings._skipped", "", "IN_TURN"),
        (evacuated, "effects.Effects.other_cause", None, "OTHER_CAUSE"),
    ],
)
def test_the_checker_objects_only_once_the_rule_is_gone(story, rule, answer, check):
    assert judge(story().record()).violations == []
    with replaced(rule, answer):
        wrong = story()
    assert check in judge(wrong.record()).broken


def test_the_checker_lets_only_a_person_retry_a_failure_in_its_place_in_a_timed_budget():
    def retried():
        daily = Budget(action="evacuate", per="fleet", share=0, at_least=1, within_s=86400)
        host = Host("failed", policy=replace(POLICY, rules={"daily": daily})).reads(12, 0.0, 2.0)
        for _ in range(2):
            host.request("evacuate", "h7")
            host.reads(12, 0.0, 2.0)
        return host

    right = retried()
    assert [act.state for act in right.actions.values()] == ["failed", "done"]
    assert judge(right.record()).violations == []
    with replaced("proposing.shares.Shares.counted_for_s", None):
        wrong = retried()
    assert "COMPATIBLE" in judge(wrong.record()).broken
