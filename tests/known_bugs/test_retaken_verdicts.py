"""An open bug of verdicts that are taken again."""

import pytest

from tests.gate.deploys.test_unanimous import verdicts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1002: a merged trace counts as untried")
def test_1002_the_next_versions_samples_do_not_make_a_version_fail():
    """v1's failing host is replaced, and the new one has a whole healthy run. Under v5 its errors flicker."""
    first = [one for one in verdicts(5304) if (one.version, one.end) == ("v1", 1458)]
    assert first and not any(one.failing for one in first)
