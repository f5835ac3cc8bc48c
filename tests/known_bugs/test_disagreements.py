"""Histories that the gate and the checker read differently. In none does the gate take a wrong action."""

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
@pytest.mark.parametrize(("seed", "has_holes"), [(305, False), (108, True)])
def test_622_a_version_that_the_inventory_names_again_is_no_better(seed, has_holes):
    assert judge(rehearse(seed, instances=True, holes=has_holes).record()).violations == []


@bug("622: the checker knows a dismissal by its supporters, and one by early votes has none")
def test_622_a_need_that_was_dismissed_as_it_began_waits_for_its_review():
    assert judge(rehearse(422).record()).violations == []


@bug("700: the gate misses a healthy run on an instance that leaves before its next look, and keeps a budget")
def test_700_a_budget_comes_back_when_a_short_lived_instance_shows_the_symptom_gone():
    assert judge(rehearse(304, blinks=True).record()).violations == []
