"""Random histories in which the gate and the checker disagree."""

import pytest

from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2439: not traced")
@pytest.mark.parametrize(("seed", "mix"), [(35, "rivals"), (39, "rivals ladders instances blinks")])
def test_2439_the_checker_accepts_the_history(seed, mix):
    assert judge(rehearse(seed, **dict.fromkeys(mix.split(), True)).record()).violations == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2753: not traced")
@pytest.mark.parametrize(
    ("seed", "mix", "check"),
    [(5005, "rivals items undos", "OUTCOME"), (5030, "rivals holds items labels", "NEED_DECIDED")],
)
def test_2753_the_checker_accepts_an_items_outcome_and_its_need(seed, mix, check):
    assert check not in judge(rehearse(seed, **dict.fromkeys(mix.split(), True)).record()).broken
