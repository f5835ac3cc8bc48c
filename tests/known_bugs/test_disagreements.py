"""Histories that the gate and the checker read differently."""

import pytest

from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse


def bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@bug("1150: the checker misses the recovery of a host that left under a veto and came back")
def test_1150_the_gate_and_the_checker_agree_on_rival_causes():
    assert judge(rehearse(7109, rivals=True).record()).violations == []
