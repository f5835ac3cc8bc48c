"""Random histories in which the checker requires an action that the gate withholds. Either may be wrong."""

import pytest

from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2439: not traced")
@pytest.mark.parametrize(("seed", "mix"), [(35, "rivals"), (39, "rivals ladders instances blinks")])
def test_2439_the_checker_accepts_the_history(seed, mix):
    assert judge(rehearse(seed, **dict.fromkeys(mix.split(), True)).record()).violations == []
