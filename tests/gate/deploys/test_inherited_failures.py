"""How the successor of a failing instance counts in a version's verdict."""

from tests.check.test_stories import with_a_host_replaced_on_an_undated_version


def test_an_undated_version_is_not_blamed_for_a_host_that_failed_only_before_it():
    assert with_a_host_replaced_on_an_undated_version("h0").taken() == [("rollback_deploy", "v3")]
