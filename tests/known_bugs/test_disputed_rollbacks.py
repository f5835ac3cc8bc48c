"""Rollbacks that the gate takes and the checker forbids. Which of the two is right is not known."""

import pytest

from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 885: the checker finds it no better")
@pytest.mark.parametrize(("seed", "option"), [(300, "instances"), (302, "labels")])
def test_885_no_rollback_goes_to_a_version_that_was_no_better(seed, option):
    assert judge(rehearse(seed, **{option: True}).record()).violations == []
