"""How the successor of a failing instance counts in a version's verdict."""

import pytest

from tests.check.test_stories import with_a_host_replaced_on_an_undated_version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 821: the gate finds v3 no better")
def test_821_an_undated_version_is_not_blamed_for_a_host_that_failed_only_before_it():
    assert with_a_host_replaced_on_an_undated_version("h0").taken() == [("rollback_deploy", "v3")]
