"""The hints to the kernel's scheduler, each in a process of its own."""

import os
import subprocess
import sys

import pytest

pytestmark = pytest.mark.skipif(os.sched_getscheduler(0) != os.SCHED_OTHER, reason="a policy is already set")


def after_hint(role, first="pass"):
    """The policy, and how much the nice value changed."""
    script = f"""
import os
from galewatch.node.scheduling import hint
{first}
nice = os.nice(0)
hint({role!r})
print(os.sched_getscheduler(0), os.nice(0) - nice)
"""
    return tuple(map(int, subprocess.check_output([sys.executable, "-c", script]).split()))


def test_the_gate_gives_way_and_the_log_does_not_and_neither_changes_its_share():
    assert after_hint("gate", "os.nice(3)") == (os.SCHED_BATCH, 0)
    assert after_hint("log", "os.nice(3)") == (os.SCHED_OTHER, 0)


@pytest.mark.parametrize("role", ["gate", "log"])
def test_a_policy_that_the_operator_chose_is_kept(role):
    assert after_hint(role, "os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))") == (
        os.SCHED_IDLE,
        0,
    )
