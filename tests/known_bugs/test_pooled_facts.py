"""What an upgrade from 0.6.0 still gets wrong about plain facts."""

import pytest

from galewatch.evidence.variants import PLAIN
from tests.evidence.test_fact_successors import post
from tests.formats.test_pooled_facts import upgraded


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 382: the hand-over reads labels only as far as the last confirmed entry",
)
def test_382_a_fact_that_was_stored_just_before_the_upgrade_ends_only_under_its_labels():
    stage = upgraded()
    post(stage, 1, [PLAIN], test="memory")  # 0.6.0 stored it, and the new gates are the first to fold it.
    assert post(stage, 0, test="disk")
