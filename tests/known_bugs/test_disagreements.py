"""Histories that the gate and the checker read differently. No traced one has a wrong action."""

import pytest

from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse


def bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@bug("620: the checker takes an inventory that lagged behind a late notice for a second deploy")
def test_620_a_late_notice_dates_a_version_that_the_inventory_told_of():
    assert judge(rehearse(108, rivals=True).record()).violations == []


@bug(
    "622: the gate counts failing pods that left just before the inventory's change, and the checker does not"
)
def test_622_a_version_that_the_inventory_names_again_is_no_better():
    assert judge(rehearse(108, instances=True, holes=True).record()).violations == []


@bug("700: the gate misses a healthy run on an instance that leaves before its next look, and keeps a budget")
def test_700_a_budget_comes_back_when_a_short_lived_instance_shows_the_symptom_gone():
    assert judge(rehearse(304, blinks=True).record()).violations == []


@bug("830: the gate judges an instance that left on those first heard since, and not those that joined since")
def test_830_an_instance_that_left_is_judged_on_those_that_joined_since():
    assert judge(rehearse(100, items=True, ladders=True, instances=True).record()).violations == []


@bug("896: the checker blames a pod's new version for errors on its old one, if it was silent at the change")
def test_896_a_silent_pod_leaves_its_errors_with_its_old_version():
    assert judge(rehearse(300, instances=True).record()).violations == []


@bug("897: it is not known whether the gate or the checker is wrong")
@pytest.mark.parametrize(
    ("seed", "options"), [(324, ["instances"]), (332, ["labels", "holes"]), (354, ["labels", "holes"])]
)
def test_897_untraced_histories(seed, options):
    assert judge(rehearse(seed, **dict.fromkeys(options, True)).record()).violations == []
