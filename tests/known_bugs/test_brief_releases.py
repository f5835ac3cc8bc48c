"""A bad release that another replaces before it has had a whole run of samples."""

import pytest

from tests.gate.deploys.test_version_cohorts import after_a_bad_v2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 453: two bad samples may be a warm-up")
def test_453_a_rollback_passes_over_a_bad_version_that_had_two_samples():
    assert after_a_bad_v2(samples=2)[0] == ("v3", "v1")
