"""Histories that the gate and the checker read differently."""

import pytest

from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse


def bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@bug("620: the checker takes an inventory that lagged behind a late notice for a second deploy")
def test_620_a_late_notice_dates_a_version_that_the_inventory_told_of():
    assert judge(rehearse(108, rivals=True).record()).violations == []


@bug("700: the gate misses a healthy run on an instance that leaves before its next look, and keeps a budget")
def test_700_a_budget_comes_back_when_a_short_lived_instance_shows_the_symptom_gone():
    assert judge(rehearse(304, blinks=True).record()).violations == []


@bug("620: the checker takes a refused cancellation for a veto, if the gate cancelled at the same position")
def test_620_a_cancellation_that_comes_just_after_the_gates_own_is_no_veto():
    assert judge(rehearse(107, items=True).record()).violations == []
