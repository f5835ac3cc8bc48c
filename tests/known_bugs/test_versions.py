"""What is still wrong in the verdicts on versions."""

import pytest

from tests.evidence.histories import outcome


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


@known("157: merged samples leave a version unknown, so a person is paged in place of the rollback")
def test_157_a_rollback_passes_over_a_version_whose_failure_has_blurred():
    assert outcome(818322) == "right"
