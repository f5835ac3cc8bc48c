"""An action with no undo counts in a budget until its symptom has gone, however briefly that showed."""

import pytest

from galewatch_lab.check.judge import judge
from tests.check.rehearsed import rehearse
from tests.gate.rig import Rig

POLICY = """format: 1
unknown_after_s: 3600
signals: {errors: {of: instance}}
conditions: {failing: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}}
actions: {restart: {target: service, when: [{condition: failing, is: firing}]}}
rules: {one: {type: budget, action: restart, per: fleet, share: 0.01, at_least: 1}}
"""


@pytest.mark.parametrize(("healthy_samples", "is_freed"), [(3, True), (2, False)])
def test_a_whole_run_frees_the_budget_though_its_instance_leaves_at_once(healthy_samples, is_freed):
    rig = Rig(POLICY.encode())
    for service in "s1", "s2":
        rig.move(service, "h1")
    rig.send("errors", 1, 1, 1, service="s1", host="h1")
    rig.do("restart", "s1")
    rig.move("s1", "h2")
    rig.wait(30)
    rig.send("errors", *[0] * healthy_samples, service="s1", host="h2")
    rig.move("s1", "h3")
    rig.send("errors", 1, 1, 1, service="s2", host="h1")
    assert ("act" in rig.vote("restart", "s2")) == is_freed


def test_the_checker_agrees_on_a_history_with_a_short_lived_instance():
    assert judge(rehearse(304, blinks=True).record()).violations == []
