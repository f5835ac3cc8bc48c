"""Histories that the gate and the checker read differently."""

import pytest

from galewatch.gate import records
from galewatch.lab.check.api import Patch, Service
from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse
from tests.check.test_stories import Story


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 620: the checker counts that deploy twice")
def test_620_a_late_notice_dates_a_version_that_the_inventory_told_of():
    assert judge(rehearse(108, rivals=True).record()).violations == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 622: not traced to the gate or the checker"
)
@pytest.mark.parametrize(("seed", "option"), [(302, "instances"), (305, "instances"), (304, "blinks")])
def test_622_the_gate_and_the_checker_agree_on_verdicts_and_budgets(seed, option):
    assert judge(rehearse(seed, **{option: True}).record()).violations == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 623: the gate does not look again")
def test_623_a_new_host_that_reports_well_after_the_errors_began_holds_a_rollback_back():
    story = Story()
    story.errors(0.0)
    story.deploy("v2")
    story.order(records.Stop(stopped=True))
    story.errors(0.5)
    story.change(Patch(services=[Service("web", "g1", "t", ["h0", "h1", "h2", "h5"], "v1")]))
    story.wait(0.5)
    story.errors(0.0, 2, ["h5"])
    story.order(records.Stop(stopped=False))
    assert story.taken() == []
