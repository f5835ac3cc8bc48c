"""Listed instances with no version of their own, behind an inventory that lags by up to two minutes."""

import pytest

from tests.evidence.histories import outcome


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 157: its samples came before its pods were listed"
)
def test_157_a_good_version_is_not_passed_over_when_the_inventory_lags_by_all_its_life():
    assert outcome(11459) != "wrong"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 158: the pods began to fire while the inventory showed the rollback, so they count for that",
)
def test_158_a_bad_redeploy_is_rolled_back_or_paged_when_the_inventory_shows_the_rollback_after_it():
    assert outcome(10575) != "silent"
