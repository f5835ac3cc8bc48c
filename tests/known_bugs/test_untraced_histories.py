"""Random histories on which the gate and the checker disagree. Nobody has found out which is wrong."""

import pytest

from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2439: not traced")
@pytest.mark.parametrize(
    ("seed", "mix"),
    [
        *((seed, "rivals labels instances") for seed in (33, 39, 48, 49)),
    ],
)
def test_2439_the_checker_accepts_the_history(seed, mix):
    assert judge(rehearse(seed, **dict.fromkeys(mix.split(), True)).record()).violations == []
