"""A change of the inventory's version resets a condition, as any deploy does."""

import pytest

from tests.check.test_stories import with_an_undated_version_after_a_failing_one


@pytest.mark.parametrize("errors", [[0.03], [0.0, 0.1], [0.1, 0.0]])
def test_a_spike_on_an_undated_version_does_not_continue_the_errors_before_it(errors):
    assert with_an_undated_version_after_a_failing_one(*errors).taken() == [("rollback_deploy", "v3")]
