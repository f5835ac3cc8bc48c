"""Histories that the gate and the checker read differently."""

import pytest

from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 620: the checker counts that deploy twice")
def test_620_a_late_notice_dates_a_version_that_the_inventory_told_of():
    assert judge(rehearse(108, rivals=True).record()).violations == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 622: see its entry in the journal")
@pytest.mark.parametrize(("seed", "option"), [(305, "instances"), (304, "blinks")])
def test_622_the_gate_and_the_checker_agree_on_verdicts_and_budgets(seed, option):
    assert judge(rehearse(seed, **{option: True}).record()).violations == []
