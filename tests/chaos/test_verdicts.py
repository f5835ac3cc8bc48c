"""What the chaos tests let pass in the verdict of a run."""

import json
from subprocess import CompletedProcess

import pytest

from galewatch_lab.check.promises import Check
from galewatch_lab.check.record import Fault
from tests.chaos.verdicts import kept
from tests.check.scene import MACHINES, Scene


def passes(*checks, restarted=None):
    verdict = {"violations": [{"check": check} for check in checks], "broken": checks}
    try:
        kept(CompletedProcess([], int(bool(checks)), json.dumps(verdict), ""), restarted)
    except AssertionError:
        return False
    return True


def test_any_violation_fails_a_chaos_test():
    assert passes()
    assert [check for check in Check if passes(check.name)] == []


@pytest.mark.parametrize(
    ("fault", "start_s", "decide_s", "acts", "is_excused"),
    [
        ("restart all", 12, 10, True, True),
        ("restart all", 12, 17, True, False),
        ("restart all", 12, 17, False, False),
        ("restart all", 17, 1, True, False),
        ("isolate", 12, 10, True, False),
    ],
)
def test_only_a_slow_start_excuses_a_late_action(fault, start_s, decide_s, acts, is_excused):
    scene = Scene()
    scene.fail("h0")
    scene.seen.append(Fault(fault, scene.time, scene.time + 3, MACHINES))
    scene.time += 3 + start_s
    scene.fail("h0")
    scene.wait(decide_s)
    if acts:
        scene.act("drain_host", "h0")
    assert "NEED_MET" in scene.judge().broken
    assert passes("NEED_MET", restarted=scene.record()) == is_excused
    assert not passes("NEED_MET", "SCRIPTED", restarted=scene.record())
